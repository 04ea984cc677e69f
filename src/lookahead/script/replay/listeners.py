"""What the runtime's other parts hear of each step. `Runtime._listen` fills these lists, and states their order."""

from __future__ import annotations

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from typing import Any

    from lookahead.record.trail import Settled, Step

    OfVisit = Callable[[Any], object]  # It is given the `steps.Visit`.


class Listeners:
    """Each list is called from first to last, on the thread that makes the step. Any listener may park the run."""

    def __init__(self) -> None:
        self.arriving: list[OfVisit] = []
        """The script has come to a step, which has not been matched yet."""

        self.matched: list[OfVisit] = []
        """The visit has its record, or is known to have none. Its `step` is still the one that the script asked for."""

        self.past_record: list[Callable[[], object]] = []
        """The main thread of a resumed attempt has come to a new step outside any tool, with all its own replayed."""

        self.new: list[OfVisit] = []
        """The step has no record, and its intent is about to be saved."""

        self.before_intent: list[Callable[[Step], object]] = []
        self.after_intent: list[Callable[[Step], object]] = []
        """These two are called under the journal's lock, so their entries lie right beside the step's own."""

        self.repeating_effect: list[OfVisit] = []
        """An idempotent side effect that was cut short is about to be made again."""

        self.output_may_differ: list[Callable[[Settled | None], object]] = []
        """A step may now end otherwise than on its first try. These get its settlement, if later attempts use that."""

        self.catching_up: list[Callable[[], object]] = []
        """A resumed attempt is about to send its first new thing. Each is called once, while it is still resuming."""

        self.caught_up: list[Callable[[], object]] = []
        """Those have all returned, and the attempt is resuming no longer."""

        self.sending: list[Callable[[], object]] = []
        """These end every call of `Steps.catch_up`, in a first attempt too."""

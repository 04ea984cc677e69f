"""What the run knows of each tool: how its mark fits the settings, and how its calls have gone."""

from __future__ import annotations

from lookahead.core.errors import likeliest, say
from lookahead.core.marks import ANYTHING
from lookahead.core.messages import BILLED
from lookahead.core.quotas import marks_of

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

    from lookahead.core.marks import Tool
    from lookahead.core.settings import Settings

QUICK = 0.01  # The agent hears late of a tool that takes less than this: waking it would cost more than the call.
STREAK = 16  # Quick calls in a row, after which a tool that only computes is run as plain code.


class Habits:
    """What to expect of a tool's next call. A wrong expectation costs time, and never a result."""

    def __init__(self) -> None:
        self.is_surveyed = False
        self.http = self.threads = self.may_stray = False  # It names an HTTP client; threads; some other client.
        self.calls = 0
        self.is_plain_request = False  # It is a read whose last call made a request and changed no data.
        self.has_strayed = False  # A call has sent something that is not recorded.
        self.senders: set[str] = set()  # The packages through which they have.
        self.gives_way = False  # A call has given its slot to a request, or to a call that was waiting.
        self.leaves_threads = False  # A thread has outlasted one of its calls, so later calls do not wait for theirs.
        self.quick = False
        self.streak = 0
        self.awaited = False  # A call has waited for the agent to ask for a snapshot.


class Tools:
    def __init__(self, settings: Settings, is_billed: bool) -> None:
        self.limited = marks_of([*settings.quotas, *settings.rates]) | ({BILLED} if is_billed else set())
        self.slotted = marks_of(settings.quotas)  # Those of `limited` that limit the calls at once.
        self._habits: dict[object, Habits] = {}
        self._latest: tuple[str, object, Habits] = "", self, Habits()
        self._quotas: set[str] = set()
        self._faulty: set[str] = set()

    def habits_of(self, tool: Tool) -> Habits:
        if (latest := self._latest)[0] is tool.name and latest[1] is getattr(tool.function, "__code__", None):
            return latest[2]  # Hashing a code object reads all of it.
        identity = tool.name, getattr(tool.function, "__code__", None)
        if identity not in self._habits:
            self._check_quota(tool)
            self._habits.setdefault(identity, Habits())
        self._latest = *identity, self._habits[identity]
        return self._habits[identity]

    def resources(self, tool: Tool, args: tuple[Any, ...], kwargs: dict[str, Any]) -> tuple[str, ...]:
        """Plain Python never calls a mark's function, so its failure must not reach the script."""
        try:
            return tool.resources(args, kwargs)
        except Exception as error:
            if tool.name not in self._faulty:
                self._faulty.add(tool.name)
                say(
                    f"the function given as {'reads' if tool.prefetch else 'writes'}= for {tool.name} failed "
                    f"({type(error).__name__}: {error}), so the call counts as touching everything. "
                    "It must take the tool's arguments, and return a name or several."
                )
            return ANYTHING

    def _check_quota(self, tool: Tool) -> None:
        if tool.quota is None or tool.quota in self._quotas:
            return
        self._quotas.add(tool.quota)
        unused = () if tool.quota in self.limited else sorted(self.limited - self._quotas - {BILLED})
        if unused and (meant := likeliest(tool.quota, unused)):
            say(
                f"{tool.name} has quota={tool.quota!r}, which has no limit, while {meant!r} has one. "
                "If they are meant to be the same, correct the mark or the --quota flag."
            )

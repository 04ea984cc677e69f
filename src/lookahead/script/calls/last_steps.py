"""The calls that a script makes as an uncaught Ctrl-C unwinds it, as in a `finally` clause.

A resume goes on from before the Ctrl-C. Those calls cannot be taken back, and may have torn down what the rest of the
script needs. So the run parks first, and a settlement as not done takes them out of the record.

Another thread's calls may be its ordinary work, or follow from the Ctrl-C. Replay tells which: the run parks only if
the thread does not come to them by itself, or makes others in their place.
"""

from __future__ import annotations

import sys

from lookahead.process.errors import chain
from lookahead.process.threads import get_ident
from lookahead.record import facts, trail
from lookahead.record.past import A_JOB, A_THREAD, MAINS

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

    from lookahead.record.past import Past
    from lookahead.script.files.tracker import Files
    from lookahead.script.replay.steps import Steps


class LastSteps:
    def __init__(self, steps: Steps, files: Files) -> None:
        self._steps, self._files, self.clean_up = steps, files, files.operations.endings.clean_up
        steps.stop.can_be_resumed = not files.recorder.home.is_fresh
        self._marks: set[tuple[int, bool]] = set()  # The strands that Ctrl-C has diverted: at a step, or only a wait.
        self._has_told = False  # It has set an event.
        self._items: list[object] = []  # It has put these.
        self._tasks: set[int] = set()  # A task's request is made by a thread, which has no exception.
        self._signals, self._went_on = 0, False  # How many have come, and whether an ordinary step has followed.

    def before(self, step: Any) -> None:
        """A thread or task has come to a step."""
        steps = self._steps
        if not self._has_heard():
            return
        strand, is_main = steps.strands.current(), get_ident() == steps.main_thread
        name = steps.scope.get().strand if step.ordered else strand.name
        if not (is_main or strand.is_task):
            if (name, False) in self._marks or not self._went_on:
                self._mark(name, step.shown, A_THREAD if self._is_thread(name) else A_JOB)
        elif not (self._is_unwinding() if is_main else strand.name in self._tasks):
            self._went_on = True
            steps.stop.goes_on()
        else:
            steps.stop.unwinds()
            if step.write or step.kind != trail.CROSSING:
                self._mark(name, step.shown)

    def tells_others(self, *items: object) -> None:
        """The script sets an event or puts an item. If Ctrl-C has made it, what others do may follow from that."""
        if get_ident() == self._steps.main_thread and self._has_heard() and self._is_unwinding():
            self._has_told |= not items
            self._items += items

    def took(self, item: object) -> None:
        if any(item is one for one in self._items):
            self.wait_ended(is_starved=True)
            self._steps.facts.note(facts.LAST_ITEM, self._steps.strands.current().name)

    def wait_ended(self, is_starved: bool) -> None:
        """Call before a timed wait's outcome is recorded. It `is_starved` if no real job came."""
        steps = self._steps
        is_workers = get_ident() != steps.main_thread and steps.scope.get() is steps.root
        if is_workers and self._has_heard() and (is_starved or self._has_told) and not self._went_on:
            self._mark(steps.strands.current().name, "")

    def may_be_stopping(self) -> bool:
        """Whether a signal has come, and the script has not gone on with its work since."""
        return self._has_heard() and not self._went_on

    def is_diverted(self) -> bool:
        """Whether what this thread does now may follow from the signal, as when it has taken a clean-up's item."""
        return (self._steps.strands.current().name, False) in self._marks

    def is_stopping(self) -> bool:
        """Whether this is the main thread, and a signal is unwinding it."""
        return get_ident() == self._steps.main_thread and self.may_be_stopping() and self._is_unwinding()

    def _has_heard(self) -> bool:
        signals = self.clean_up.signals
        if signals != self._signals:
            if self._went_on:
                self._marks, self._has_told, self._items = set(), False, []
            self._signals, self._went_on = signals, False
        return bool(signals) and not self._steps.detached

    def _is_thread(self, strand: int) -> bool:
        """A job whose wait the clean-up has ended counts as one."""
        return (strand, False) in self._marks or strand == self._steps.strands.thread_name()

    def _mark(self, strand: int, shown: str, who: int = MAINS) -> None:
        if (strand, bool(shown)) not in self._marks:
            is_first = not self._marks
            self._marks.add((strand, bool(shown)))
            self._files.recorder.save()
            self._steps.facts.note(facts.UNWINDS, (strand, shown, is_first, who))

    def note_request(self) -> None:
        """A task is about to hand a request to its thread."""
        if self.clean_up.signals:
            task = self._steps.strands.current().name
            if self._is_unwinding():
                self._tasks.add(task)
            else:
                self._tasks.discard(task)

    def _is_unwinding(self) -> bool:
        """`asyncio.run` turns Ctrl-C into a cancellation. A generator that is closed sees nothing of it."""
        error = sys.exception() or getattr(sys, "last_value", None)  # The second, for exit handlers.
        if error and self.clean_up.is_interrupted:
            return True
        kinds = {kind for _, kind in filter(None, chain(error))}
        return bool(kinds & {"KeyboardInterrupt", "CancelledError"})

    def finish(self) -> None:
        """The script has died of Ctrl-C."""
        if self._has_heard() and self._marks:
            self._steps.facts.note(facts.DIED)


def check_old_record(steps: Steps, past: Past) -> None:
    """Park if it may have an outcome that a stop brought about: a worker's, or that of a command which came last."""
    if not (past.lacks.stops and steps.stop.can_be_resumed):
        return
    ended = [one.step for one in past.steps.values() if one.step and one.end]
    for step in reversed(ended):
        is_workers = not step.ordered and (step.kind == trail.CROSSING or (step.kind == trail.TOOL and step.write))
        if is_workers or (step.name == "subprocess" and step.number == past.last_step):
            steps.park_unless_allowed(
                "an earlier release began this run, and did not note whether a signal or an exception stopped it. If "
                f"one did, it may have cut short {step.shown} or another thread's call, whose outcome replay would "
                "keep. If the run was killed, or those outcomes are right, settle this as not done.",
                step.line,
                "old stop",
            )


def park(steps: Steps, key: str, first: str) -> None:
    steps.park(
        f"the script made calls as Ctrl-C stopped it, beginning with {first}, and they cannot be taken back. Its last "
        "changes to files may stay too. If it can go on in spite of that, settle it as not done. It will make those "
        "calls again when it comes to them.",
        "",
        key,
    )

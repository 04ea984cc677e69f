"""The real thread's part in a marked command, MCP call or gRPC call: it takes the early outcome, or gives its own."""

from __future__ import annotations

import pickle
from time import monotonic
from typing import TYPE_CHECKING, Any

from lookahead.core.messages import Began, Call, Wrote
from lookahead.process import forks, origin
from lookahead.process.threads import get_ident
from lookahead.script.calls.slot import Slot
from lookahead.script.calls.tools import Habits
from lookahead.shadow.errands.orders import LARGEST, QUICK

if TYPE_CHECKING:
    from collections.abc import Iterator

    from lookahead.script.boundary.parts import Crossings
    from lookahead.script.replay.steps import Steps
    from lookahead.shadow.errands.orders import Errand

_QUICK_SECONDS = 0.03  # About the CPU that it takes to make an errand early.
_habits: dict[str, Habits] = {}  # By mark.


def are_covered(steps: Steps) -> bool:
    """Tell whether marks cover what this thread calls now, in the script or in a shadow. In a tool they do not."""
    if forks.is_shadow:
        from lookahead.shadow.errands import foresight

        return foresight.applies()
    return not (steps.is_inside() or steps.bodies() or steps.employers(steps.scope.get()))


class Claim:
    """One live errand. Sit out `begin`. Unless it then has an `outcome`, make the call. Either way, call `end`."""

    def __init__(self, parts: Crossings, errand: Errand, is_async: bool = False) -> None:
        self._parts, self._errand, self._is_async = parts, errand, is_async
        self._call = Call(errand.mark.name, errand.mark.quota, origin.line())
        self._habits = _habits.setdefault(errand.mark.name, Habits())
        self._slot = Slot(parts.liaison, self._call, self._habits, is_async)
        self._key, self._began = "", 0.0
        self.outcome: bytes | None = None

    def arrive(self) -> None:
        """Account for what the script has done since its last step. This is for a call that is no step itself."""
        self._parts.waits.entered_call()
        self._parts.writes.before_step(self._errand.named_reads)
        self._parts.liaison.tell_settled_writes()

    def begin(self) -> Iterator[Any]:
        """Yield until the early outcome is here, or the call may be made."""
        liaison, link, habits = self._parts.liaison, self._parts.liaison.link, self._habits
        with liaison.steps.journal.lock:
            key = self._key = self._parts.waits.next_key(self._errand.asked, self._errand.reads, self._call)
        if not liaison.settings.sequential:
            is_main = get_ident() == liaison.steps.main_thread
            awaits = is_main and not (liaison.shadowed or habits.awaited)  # The call itself leaves no time to fork.
            liaison.tell(Began(self._call, False, key, awaits), late=habits.quick and not awaits)
            link.poll()
            if awaits:
                habits.awaited = True
                liaison.await_agent()
            if is_main:
                liaison.serve_snapshot(key)
        # An offer may be on its way. To ask would cost a quick call too much.
        if self._call.quota or key in link.offered or (liaison.shadowed and not habits.quick):
            link.offered.discard(key)
            yield from self._ask(key)
            self.outcome = self._slot.take_answer()
        self._began = 0.0 if self.outcome else monotonic()

    def decline(self) -> Iterator[Any]:
        """Yield until the call may be made after all, since the early outcome no longer holds."""
        self.outcome = None
        if self._call.quota:
            yield from self._ask(f"slot.{self._key.replace('.', '-')}")

    def end(self, outcome: bytes | None) -> None:
        """Free the slot, and tell the shadow of the script's own outcome, if it has one."""
        if self._began:
            self._note_speed(monotonic() - self._began < _QUICK_SECONDS)
            if outcome and len(outcome) <= LARGEST and (self._slot.key or self._parts.liaison.shadowed):
                self._slot.hand_in(self._key, outcome, self._habits.quick)
        self._slot.release()
        self._parts.waits.left_call()

    def _note_speed(self, is_quick: bool) -> None:
        if is_quick != self._habits.quick:
            self._habits.quick = is_quick
            self._parts.liaison.wrote(Wrote(0, QUICK + self._call.tool, 0, pickle.dumps(True) if is_quick else None))

    def _ask(self, key: str) -> Iterator[Any]:
        self._slot.ask(key)
        try:
            if self._is_async:
                yield from self._slot.await_grant()
            self._slot.wait(self._key)
        except BaseException:
            self._slot.release()
            raise

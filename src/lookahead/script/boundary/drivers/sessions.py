"""Brings a new connection to the state that the server had kept for the one that died."""

from __future__ import annotations

from collections.abc import Callable
from contextlib import suppress
from typing import NamedTuple

from lookahead.script.boundary.drivers import values
from lookahead.script.boundary.drivers.port import Call, Outcome, Port


class Owed(NamedTuple):
    """A call that was replayed, and that the new connection has yet to make."""

    call: Call
    gave: bytes
    number: int  # Of its step.
    may_differ: Callable[[], bool] = lambda: False
    prepare: Callable[[], None] = lambda: None  # It may park the run.

    @classmethod
    def of(cls, call: Call, outcome: Outcome, may_differ: Callable[[], bool] = lambda: False) -> Owed:
        return cls(call, _summary(outcome), outcome.number, may_differ)


def _summary(outcome: Outcome) -> bytes:
    """An error is told by its class alone, since its text may name the connection."""
    value = outcome.value
    if type(value) in (set, dict):  # Redis gives these in any order.
        value = sorted(value.items() if type(value) is dict else value, key=repr)
    return values.digest(type(outcome.error).__name__ if outcome.error else (value,))


class Session:
    """It hangs on its connection, so one that the script has dropped is collected, and never restored."""

    def __init__(self, port: Port) -> None:
        self.port = port
        self.owed: list[Owed] = []
        self.lost: dict[str, int] = {}  # What cannot be restored, and the last step that has to do with it.

    def owe(self, owed: Owed) -> Owed:
        self.owed.append(owed)
        self.port.fence.behind.add(self)
        return owed

    def lose(self, what: str, number: int) -> None:
        self.lost[what] = max(number, self.lost.get(what, 0))
        self.port.fence.behind.add(self)

    def on_caught_up(self) -> None:
        """Replay has ended. The script may count on a lock that this session held, even before it uses it again."""
        self.restore()

    def restore(self) -> None:
        """Call this before anything is done live."""
        self.check_lost()
        owed, self.owed = self.owed, []
        self.redo(owed)

    def check_lost(self) -> None:
        if self.lost:
            latest = sorted(self.lost, key=self.lost.__getitem__, reverse=True)
            what = "; ".join(latest[:3]) + "; and more" * (len(latest) > 3)
            self.doubt(
                f"a {self.port.library} session was lost with the crash, and with it {what}. If the script can go on "
                "without that, settle it as not done.",
                f"session.{self.lost[latest[0]]}",
            )
            self.lost = {}

    def doubt(self, reason: str, key: str) -> None:
        """Park, unless the operator has answered this very doubt."""
        if not self.port.steps.settled.is_allowed(key):
            self._park(reason, key)

    def redo(self, calls: list[Owed]) -> None:
        for owed in calls:
            owed.prepare()
            with self.port.aside():
                outcome = owed.call.make()
                if _summary(outcome) == owed.gave or (not outcome.error and owed.may_differ()):
                    continue
            got = f"raised {type(outcome.error).__name__}" if outcome.error else "gave another result"
            reason = (
                f"a {self.port.library} connection was lost with the crash in the middle of its work, which its server "
                f"has undone. That work was tried again, but {owed.call.shown} {got}, so it has been undone again. To "
                "avoid this, commit and unlock before the next slow call. Resume once the server is as it was"
            )
            if outcome.error:  # The transaction may have failed, and its commit would then save nothing.
                self._park(*self.after_failure(reason, calls[-1].number))
            self.doubt(
                f"{reason}, or settle it as not done to let the script go on with the results that it had. That "
                "is right if only its own later writes have changed them.",
                f"redo.{calls[-1].number}",
            )

    def after_failure(self, reason: str, last: int) -> tuple[str, str | None]:
        """The message and any key of the park for a call that now raises, among those up to this step."""
        return f"{reason}.", None

    def _park(self, reason: str, key: str | None = None) -> None:
        with self.port.aside(), suppress(Exception):
            self.abandon()
        self.port.park(reason, key)

    def abandon(self) -> None:
        """Undo what `redo` has done, at once."""

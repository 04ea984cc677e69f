"""SQLite's wait for a lock is a timer too. Another run may hold that lock only because the cluster has stalled."""

from __future__ import annotations

import sqlite3
from contextlib import nullcontext
from time import monotonic

from lookahead.process import origin
from lookahead.script.boundary import stalls

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable

    from lookahead.script.files.databases.statements import Statements
    from lookahead.script.files.recorder import Recorder

_KIND_OF_ERROR = 0xFF
_SHORTEST_WAIT = 0.1  # A refusal that comes sooner did not wait for the lock.


def outwait(
    statements: Statements, act: Callable[[], object], prepare_again: Callable[[], bool] = lambda: True
) -> None:
    """Run a statement, and again whenever it has timed out during a stall. `prepare_again` tells whether it may be."""
    recorder = statements.database.recorder
    while True:
        began = monotonic()
        try:
            # A commit to several files makes a journal with a new name, which the fence would take for a stray file.
            with recorder.parts.fence.permit if statements.attached else nullcontext():
                act()
            return
        except sqlite3.OperationalError as error:
            is_busy = getattr(error, "sqlite_errorcode", 0) & _KIND_OF_ERROR == sqlite3.SQLITE_BUSY
            if not (is_busy and _has_stalled(recorder, monotonic() - began)):
                raise
        if not prepare_again():
            recorder.hand_over()
            recorder.steps.park(
                "a SQLite database was locked while the cluster stalled, and this statement may be partly done, so it "
                "cannot simply be tried again. Resume the run.",
                origin.line(),
                None,
            )


def _has_stalled(recorder: Recorder, seconds: float) -> bool:
    if recorder.home.is_local or recorder.steps.detached or seconds < _SHORTEST_WAIT:
        return False
    question = stalls.Question(stalls.Gateway(recorder.steps, recorder.home, recorder.parts.link), seconds)
    try:
        recorder.parts.link.wait(question.is_answered)
    finally:
        owed = question.close()
    return owed > 0

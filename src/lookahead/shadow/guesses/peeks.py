"""Reads that go early for the shadow alone, under a mark with the word `peek`.

The script still makes its own read in its turn, as if there were no mark. If that gives something else, its next
request differs from the early one, which goes unused. So a stale copy costs a call, and never changes a result.
"""

from __future__ import annotations

from lookahead.core.messages import Call, Part, Request
from lookahead.shadow.occurrences import want
from lookahead.shadow.processes.protocol import Recipe
from lookahead.shadow.state import S
from lookahead.shadow.values import Blocked

SQL_REMEDY = "if its query only reads, run with --prefetch 'sql peek'"
at_sql = False
"""Whether the run has that mark."""


def peek(asked: str, name: str, recipe: Request | bytes, has_room: bool = True) -> tuple[Part, ...] | None:
    """Return the answer to a copy of a read, or raise `Blocked` until it has come. None if no copy may be made.

    A read that the script repeats is there to see what has changed. One that it paces would be one too many.
    """
    is_repeated, S.last_reads[asked] = asked in S.last_reads, ("", S.ledger.writes)
    S.unrepeatable, S.oldest_change = S.unrepeatable + 1, -1
    S.callbacks += 1  # With those, no later pass skips the function or the library call that reads.
    if is_repeated or S.replaying or S.throttles or S.has_slept or any(seconds for _, seconds, _ in S.waits):
        return None
    S.note_call()
    S.calls += 1
    if S.calls > S.window:
        S.finish(True)
    S.check_time()
    if parts := S.facts.results.get(key := f"{asked}.0.0.early"):
        return parts
    if has_room and S.stand_ins is None:  # A trial's made-up values go into no read.
        S.send(Recipe(asked, None, recipe) if isinstance(recipe, bytes) else Recipe(asked, recipe, None))
        want(key, Call(name, None, S.line()), S.odds())
    S.wakes.add(deps := S.pending(key))
    raise Blocked(deps)

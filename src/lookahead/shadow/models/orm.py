"""A session of SQLAlchemy's keeps its objects when a pass comes to its commit.

The commit itself cannot be made here. If it were tried, the session would roll back, and expire every object that the
rest of the loop reads. So it stops before it has touched any, and so does a query that would first flush the changes.
"""

from __future__ import annotations

import sys
import traceback
from typing import Any

from lookahead.shadow.heap import spoil
from lookahead.shadow.state import S
from lookahead.shadow.values import NEVER, Blocked


def model_sessions(orm: Any) -> None:
    orm.Session.commit, orm.Session.flush = _commit, _flush


def _commit(session: Any) -> None:
    S.is_last, S.oldest_change = True, -1  # The session's notes of what has changed cannot be undone.
    for added in session.new:  # The database would give it a key, and its defaults.
        spoil(added, NEVER, done=False)
    raise Blocked(NEVER)


def _flush(session: Any, *objects: Any) -> None:
    """A row that is loaded by its key is not among those with changes, so that needs no flush."""
    if session.new or session.deleted or session.dirty:
        callers = (frame.f_code.co_name for frame, _ in traceback.walk_stack(sys._getframe()))
        if not any(name.endswith("load_on_pk_identity") for name in callers):
            _commit(session)

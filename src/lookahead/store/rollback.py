"""What becomes of runs when the store has gone back in time. Any of them may have gone further than its record."""

from __future__ import annotations

from lookahead.core.errors import PARKED
from lookahead.core.messages import Park
from lookahead.core.wire import pack
from lookahead.store.base import Ending


def _ending(reason: str) -> str:
    return f"decode('{pack(Ending(PARKED, Park(reason, ''), {})).hex()}', 'hex')"


def park_unfinished(cause: str) -> str:
    """A statement that parks every run that could be resumed. `cause` completes "the store"."""
    reason = f"the store {cause}. Whatever this run did after that is not in its record, and a resume would do it again"
    return (
        f"UPDATE runs SET state = 'parked', ended = now(), doubt = NULL, ending = {_ending(reason)} "
        "WHERE state <> 'finished'"
    )


def remember_lost(cause: str, ids: str) -> str:
    """A statement that notes which ids, of those that the query `ids` gives, the store no longer has."""
    reason = f"the store {cause}, and lost an earlier run with this id. A resume would do again whatever that run did"
    return (
        f"INSERT INTO forgotten SELECT id, {_ending(reason)} FROM ({ids}) known (id) "
        "WHERE NOT EXISTS (SELECT FROM runs WHERE runs.id = known.id) ON CONFLICT DO NOTHING"
    )

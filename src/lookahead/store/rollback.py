"""What becomes of runs when the store has gone back in time. Any of them may have gone further than its record.

Such a run gets a `lost_record`. The store then answers any resume by parking it, until an operator has settled it.
"""

from __future__ import annotations

from lookahead.core.errors import PARKED
from lookahead.core.limits import PASSED
from lookahead.core.messages import Park
from lookahead.core.parking import LOST_RECORD
from lookahead.core.wire import pack
from lookahead.store.base import Ending

# A run that passed a limit counts as finished, but a submit with a higher one continues it.
PASSED_LIMIT = f"coalesce(position(decode('{pack(PASSED).hex()}', 'hex') IN ending) > 0, false)"
MAY_GO_ON = f"(state <> 'finished' OR {PASSED_LIMIT})"
_MAY_REPEAT = "Whatever this run did after that is not in its record, and going on would do it again"


def _literal(ending: Ending) -> str:
    return f"decode('{pack(ending).hex()}', 'hex')"


def _ending(reason: str, key: str | None = None) -> str:
    return _literal(Ending(PARKED, Park(reason, "", key), {}))


def _doubt(reason: str) -> str:
    return _ending(f"{reason}. [lost-record]", LOST_RECORD)


def fail_unfinished(cause: str, until: float) -> str:
    """Like `park_unfinished`, while gateways run: a failed run's owner cannot write, where a parked run's can.

    A run that has changed since the Unix time `until` has been dealt with, or is new.
    """
    reason = f"the store {cause}. {_MAY_REPEAT}"
    ending = _literal(Ending(1, None, {"error": f"{reason}. To go on all the same, resume it and then settle it"}))
    return (
        f"UPDATE runs SET {_stop_as('failed', ending)}, "
        f"lost_record = {_doubt(reason)} WHERE {MAY_GO_ON} AND lost_record IS NULL "
        f"AND greatest((changes -> -1 -> 0)::numeric, extract(epoch FROM greatest(submitted, ended))) <= {until}"
    )


def park_unfinished(cause: str) -> str:
    """A statement that parks every active run, and any other once it is resumed. `cause` completes "the store"."""
    ending = _doubt(f"the store {cause}. {_MAY_REPEAT}")
    return f"UPDATE runs SET {_stop_as('parked', ending)}, lost_record = {ending} WHERE {MAY_GO_ON}"


def doubt_finished(cause: str) -> str:
    """A statement for runs that may have been retried, with no trace left. A new retry parks before it acts."""
    ending = _doubt(f"the store {cause}. {_MAY_REPEAT}")
    return f"UPDATE runs SET lost_record = {ending} WHERE lost_record IS NULL"


def _stop_as(state: str, ending: str) -> str:
    """Assignments that stop a run. One that was cancelled, has failed or has passed a limit still says so."""
    values = {"state": f"'{state}'", "ended": "now()", "doubt": "NULL", "ending": ending}
    choice = "{0} = CASE WHEN state IN ('queued', 'running', 'parked') THEN {1} ELSE {0} END"
    return ", ".join(choice.format(column, value) for column, value in values.items())


def stop_batches(cause: str) -> str:
    """A statement that stops every batch that could start a row, since one that seems to be waiting may have run.

    A batch that seems cancelled stays so, but it may have been resumed.
    """
    reason = f"the store {cause}, so rows that seem not to have started may have run".replace("'", "''")
    return f"""
        UPDATE batches SET state = CASE state WHEN 'cancelled' THEN state ELSE 'stopped' END, reason = '{reason}',
            ended = now(), has_gone_back = true
        WHERE state = 'running' OR state IN ('stopped', 'cancelled')
            AND EXISTS (SELECT FROM batch_rows WHERE batch = name AND state = 'waiting')
    """


def doubt_waiting_rows(cause: str) -> str:
    """A statement for when nothing can tell which rows of those batches have run. Each will park as it is started."""
    reason = f"the store {cause}, and a gateway's disk was lost, so this row may have run. Going on would run it again"
    return f"""
        INSERT INTO forgotten SELECT batch || '.' || number, {_doubt(reason)} FROM batch_rows
        WHERE run IS NULL AND batch IN (SELECT name FROM batches WHERE has_gone_back) ON CONFLICT DO NOTHING
    """


def remember_lost(cause: str, runs: str) -> str:
    """A statement that notes which runs the store no longer has. The query `runs` gives the id and base of each.

    If it has an older run under such an id, that one is parked, or its answer would pass for the lost one's.
    """
    lost = f"the store {cause}, and lost an earlier run with this id. Going on would do again whatever that run did"
    older = f"the store {cause}, and lost a later run with this id. Resume this older one, or delete it to use its id"
    return f"""
        WITH known (id, base) AS ({runs}), older AS (
            UPDATE runs SET state = 'parked', ended = now(), doubt = NULL, ending = {_ending(older)}
            FROM known WHERE runs.id = known.id AND runs.base < known.base AND state = 'finished'
        )
        INSERT INTO forgotten SELECT id, {_doubt(lost)} FROM known
        WHERE NOT EXISTS (SELECT FROM runs WHERE runs.id = known.id) ON CONFLICT DO NOTHING
    """

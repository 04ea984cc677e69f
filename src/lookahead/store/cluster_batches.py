"""A cluster's batches in the store.

    incomplete ──last row──> running ──> finished | stopped | cancelled ──> deleting
                                ^─────────────────────┘ resume

A row is `waiting` until `start` queues a run for it. From then on a trigger keeps the row's state equal to its run's,
but for `ended`, which `judge` turns into `succeeded`, `errored` or `failed`. Every statement may run twice, and at two
gateways at once. A client's request may come late, so it names the batch by its ticket, and a change by its turn.
"""

from __future__ import annotations

import asyncio
import os
from collections import Counter
from collections.abc import Awaitable, Callable, Mapping, Sequence
from typing import Any, NamedTuple

import psycopg

from lookahead.core.api import Conflict, NoBundle
from lookahead.core.job import Job
from lookahead.core.limits import PASSED, is_raised
from lookahead.store import batches, endings, spares
from lookahead.store.base import Run
from lookahead.store.batches import BatchStatus, Input
from lookahead.store.postgres import RUN_COLUMNS, PostgresStore, run_of
from lookahead.store.primary import Lane
from lookahead.store.queue import Queue, allows_more, essence
from lookahead.store.rollback import PASSED_LIMIT
from lookahead.store.teams import is_of

_JUDGED_AT_ONCE, _EXPIRY_PAGE = 500, 50
_OWN = "name = %(name)s AND ticket = %(ticket)b"
_COUNT = "(SELECT count(*) FROM batch_rows WHERE batch = name AND state IN ({}))"
# For EXISTS, the planner expects an early match, and scans all the rows of other batches.
_ANY = "((SELECT state FROM batch_rows WHERE batch = name AND state = ANY (ARRAY[{}]) ORDER BY 1 LIMIT 1) NOTNULL)"
_STATUS = """
    SELECT name, ticket, turn, plan, state, reason, size, loaded, submitter, max_live, max_failures,
        extract(epoch FROM submitted)::float8, extract(epoch FROM ended)::float8,
        (SELECT jsonb_object_agg(state, rows) FROM (
            SELECT state, count(*) AS rows FROM batch_rows WHERE batch = name GROUP BY state
        ) counted)
    FROM batches
"""
_RUNNING = f"""
    SELECT name, ticket, turn, max_live, max_failures, {_COUNT.format("'queued'")},
        CASE WHEN max_live IS NOT NULL THEN {_COUNT.format("'running', 'ended'")} ELSE 0 END,
        CASE WHEN max_failures IS NOT NULL THEN {_COUNT.format("'errored', 'failed', 'parked'")} - forgiven ELSE 0 END,
        {_ANY.format("'waiting'")}
    FROM batches WHERE state = 'running'
"""
_FINISH = f"""
    UPDATE batches SET state = 'finished', ended = now()
    WHERE {_OWN} AND turn = %(turn)s AND state = 'running'
        AND NOT {_ANY.format("'waiting', 'queued', 'running', 'ended'")}
"""
_PAST_LIMITS = f"""
    SELECT own.* FROM batch_rows r, LATERAL (
        SELECT job, {RUN_COLUMNS} FROM runs WHERE id = r.run AND state = 'finished' AND {PASSED_LIMIT} OFFSET 0
    ) own WHERE r.batch = %(name)s AND r.state IN ('ended', 'errored')
"""
_OLD = "now() - make_interval(secs => %(seconds)s)"
_EXPIRE_RUNS = f"""
    DELETE FROM runs WHERE id = ANY (ARRAY(
        SELECT id FROM batches, LATERAL (
            SELECT run FROM batch_rows WHERE batch = name AND state IN ('succeeded', 'errored') OFFSET 0
        ) rows, LATERAL (
            SELECT id FROM runs WHERE id = run AND state = 'finished' AND ended < {_OLD} AND NOT {PASSED_LIMIT}
            FOR UPDATE SKIP LOCKED
        ) due WHERE batches.ended < {_OLD} AND name NOT IN (SELECT name FROM batches_going_on) LIMIT {_EXPIRY_PAGE}
    )) RETURNING id
"""
_EXPIRE_BATCHES = f"""
    DELETE FROM batches WHERE (state = 'incomplete' AND submitted < {_OLD}) OR (ended < {_OLD} AND NOT {
    _ANY.format("'waiting', 'queued', 'running', 'ended', 'succeeded', 'errored', 'failed', 'parked', 'cancelled'")
})
"""


class Plan(NamedTuple):
    """What all the runs of a batch have in common."""

    job: Job
    digest: str  # Of its rows.
    env: dict[str, str]
    first_env: dict[str, str] | None = None  # As it was submitted, once a retry has changed it.

    def env_for_repeat(self, asked: dict[str, str]) -> dict[str, str]:
        """A repeated submit may give each variable as it is now, or as it was submitted."""
        first = self.env if self.first_env is None else self.first_env
        now = {name: value for name, value in self.env.items() if name in asked or name in first}
        return now | dict(first.items() & asked.items())


class Going(NamedTuple):
    """What decides whether a running batch starts more rows. Counts that it has no limit on are 0."""

    name: str
    ticket: bytes
    turn: int
    max_live: int | None
    max_failures: int | None
    queued: int
    running: int  # With those that have yet to be judged, since they may be the failures that stop the batch.
    failures: int
    has_waiting: bool


def row_name(batch: str, number: int) -> str:
    """What a row is encrypted under. No run has such an id."""
    return f"\0row {number} {batch}"


def shown_outcome(row_state: str, batch_state: str) -> str:
    if row_state == "waiting":
        return "queued" if batch_state in ("running", "incomplete") else "cancelled"
    return "running" if row_state == "ended" else row_state


def _plan_name(batch: str) -> str:
    return f"\0batch {batch}"


def _raised(job: Job, asked: Job) -> Job:
    """Return a job with those limits of another that are higher."""
    return job._replace(
        time_limit=(asked if is_raised(asked.time_limit, job.time_limit) else job).time_limit,
        memory_limit=(asked if is_raised(asked.memory_limit, job.memory_limit) else job).memory_limit,
    )


def _named(batch: BatchStatus | Going) -> dict[str, Any]:
    return {"name": batch.name, "ticket": batch.ticket, "turn": batch.turn}


class ClusterBatches:
    def __init__(self, store: PostgresStore, queue: Queue) -> None:
        self._cipher, self._queue = store.cipher, queue
        self._lane = Lane(store.primary, 2)
        self._feeding = Lane(store.primary, pool=store.primary.for_runs)  # No client holds up the feeding.
        self.check_repeat: Callable[..., Awaitable[None]] | None = None  # As in `Queue`.

    async def open(
        self, name: str, plan: Plan, size: int, max_live: int | None, max_failures: int | None
    ) -> tuple[bytes, int]:
        """Make a batch with no rows, unless it is there. Returns its ticket, and how many rows it has."""
        values = {"name": name, "size": size, "live": max_live, "most": max_failures}
        taken = await self._lane.run(
            "SELECT id FROM runs WHERE id > %(name)s || '.' AND id < %(name)s || '/' AND batch IS NULL "
            "AND substr(id, length(%(name)s) + 2) ~ '^[1-9][0-9]*$' "
            "AND NOT EXISTS (SELECT FROM batches WHERE name = %(name)s) LIMIT 1",
            values,
            barrier=False,
        )
        if taken:
            raise batches.id_is_taken(name, taken[0][0])
        values |= {"ticket": os.urandom(16), "plan": self._cipher.pack(_plan_name(name), tuple(plan))}
        values["callback"] = self._cipher.close_callback(plan.job.callback)
        try:
            [(ticket, stored, state, loaded)] = await self._lane.run(
                """
                INSERT INTO batches (name, ticket, plan, bundle, submitter, state, size, max_live, max_failures,
                    callback)
                VALUES (%(name)s, %(ticket)b, %(plan)b, %(bundle)s, %(who)s, 'incomplete', %(size)s, %(live)s,
                    %(most)s, %(callback)b)
                ON CONFLICT (name) DO UPDATE SET ticket = batches.ticket RETURNING ticket, plan, state, loaded
                """,
                values | {"bundle": plan.job.bundle, "who": plan.job.submitter},
            )
        except psycopg.errors.ForeignKeyViolation:
            raise NoBundle(f"the store has no folder with hash {plan.job.bundle}: upload it first") from None
        if state == "deleting":
            raise Conflict(f"batch {name} is partly deleted: finish that with `lookahead delete --batch`")
        before = self._open_plan(name, stored)
        if before is None or (essence(_raised(before.job, plan.job)), before.digest) != (
            essence(plan.job),
            plan.digest,
        ):
            raise batches.differs(name)
        if ticket != values["ticket"]:
            if self.check_repeat:
                await self.check_repeat(name, (before.job, before.env_for_repeat(plan.env)), (plan.job, plan.env))
            await self._lane.run(
                "UPDATE batches SET max_live = coalesce(%(live)s, max_live), "
                f"max_failures = coalesce(%(most)s, max_failures) WHERE {_OWN}",
                values | {"ticket": ticket},
            )
            await self._raise_limits(values | {"ticket": ticket, "stored": stored}, before, plan.job)
        return ticket, loaded

    async def _raise_limits(self, values: dict[str, Any], plan: Plan, asked: Job) -> None:
        """Give a batch the limits of a repeat, and let the rows that had passed lower ones wait for their turn."""
        if (job := _raised(plan.job, asked)) != plan.job:
            await self._lane.run(
                "UPDATE batches SET plan = %(plan)b, turn = turn + (state = 'running')::int "
                f"WHERE {_OWN} AND plan = %(stored)b",
                values | {"plan": self._cipher.pack(_plan_name(values["name"]), tuple(plan._replace(job=job)))},
            )
        for stored, *columns in await self._lane.run(_PAST_LIMITS, values, barrier=False):
            run = run_of(columns, self._cipher)
            job = _raised(before := self._cipher.unpack(run.id, stored), asked)
            if run.ending and allows_more(job, before, run.ending.notes.get(PASSED)):
                own = {"run": run.id, "job": self._cipher.pack(run.id, job), "before": stored}
                await self._lane.run("SELECT raise_limits(%(run)s, %(before)b, %(job)b)", own, barrier=False)

    async def add(self, name: str, ticket: bytes, loaded: int, rows: Sequence[Input]) -> int:
        """Add the rows that follow the first `loaded`, and return how many it has now. The last one starts it."""
        datas = [self._cipher.pack(row_name(name, number), tuple(row)) for number, row in enumerate(rows, loaded + 1)]
        values = {"name": name, "ticket": ticket, "loaded": loaded, "total": loaded + len(rows), "datas": datas}
        await self._lane.run(
            f"""
            WITH grown AS (
                UPDATE batches SET loaded = %(total)s, state = CASE WHEN size = %(total)s THEN 'running' ELSE state END
                WHERE {_OWN} AND state = 'incomplete' AND loaded = %(loaded)s AND size >= %(total)s RETURNING name
            ) INSERT INTO batch_rows (batch, number, data)
            SELECT name, %(loaded)s + place, data FROM grown, unnest(%(datas)b::bytea[]) WITH ORDINALITY r (data, place)
            """,
            values,
            barrier=False,
        )
        found = await self._lane.run(f"SELECT loaded FROM batches WHERE {_OWN} AND state <> 'deleting'", values)
        if not found:
            raise batches.unknown(name)
        return int(found[0][0])

    async def first_rows(self, name: str, most: int) -> list[tuple[Input, str | None]]:
        """Each comes with its run, if it has one. Deleted rows are left out."""
        found = await self._lane.run(
            "SELECT number, data, run FROM batch_rows WHERE batch = %s AND number <= %s AND state <> 'deleted' "
            "ORDER BY number",
            [name, most],
            barrier=False,
        )
        rows = ((Input(*self._cipher.unpack(row_name(name, number), data)), run) for number, data, run in found)
        return await asyncio.to_thread(list, rows)

    async def plan(self, name: str, ticket: bytes) -> Plan | None:
        """None if the batch is gone, or was encrypted under another secret."""
        values = {"name": name, "ticket": ticket}
        found = await self._feeding.run(f"SELECT plan FROM batches WHERE {_OWN}", values, barrier=False)
        return self._open_plan(name, found[0][0]) if found else None

    def _open_plan(self, name: str, stored: bytes) -> Plan | None:
        fields = self._cipher.unpack(_plan_name(name), stored)
        return Plan(*fields[: len(Plan._fields)]) if fields else None

    async def status(self, name: str) -> BatchStatus:
        if found := await spares.find(self._lane, "batches", 1, f"{_STATUS} WHERE name = %s", [name]):
            return await self._status(found[0])
        raise batches.unknown(name)

    async def newest(self, limit: int, team: str | None = None) -> list[BatchStatus]:
        found = await self._lane.run(f"{_STATUS} WHERE {is_of(team)} ORDER BY submitted DESC LIMIT %s", [limit])
        return [await self._status(row) for row in found]

    async def _status(self, row: Sequence[Any]) -> BatchStatus:
        name, ticket, turn, stored, state, reason, size, loaded, submitter, live, failures, began, ended, rows = row
        counts: Counter[str] = Counter()
        for row_state, count in (rows or {}).items():
            counts[shown_outcome(row_state, state)] += count
        if counts.total() < loaded:
            await self.await_whole(name)
            return await self.status(name)
        plan = self._open_plan(name, stored)
        title = (plan.job.script, plan.job.args) if plan else ("(encrypted)", ())
        state = batches.shown_state(state, counts)
        details = began, ended, submitter, live, failures, reason, ticket, turn
        return BatchStatus(name, *title, state, size, dict(counts), *details)

    async def await_whole(self, name: str) -> None:
        """Waits for another primary if this one's disk has lost rows of the batch."""
        await self._lane.run("SELECT has_rows(%s)", [name], barrier=False)

    # Feeding.

    async def going(self, team: str | None = None) -> list[Going]:
        statement = f"{_RUNNING} AND {is_of(team)} ORDER BY submitted"
        return [Going(*row) for row in await self._feeding.run(statement, barrier=False)]

    async def start(self, batch: Going, job: Job, env: Mapping[str, str], most: int) -> None:
        """Queue runs for the first rows that are waiting."""
        waiting = await self._feeding.run(
            # As a range, the state keeps PostgreSQL from going through the rows that have begun, by the primary key.
            "SELECT number, data FROM batch_rows WHERE state BETWEEN 'waiting' AND 'waiting' AND batch = %(name)s "
            "AND (state, batch) >= ('waiting', %(name)s) ORDER BY state, batch, number LIMIT %(most)s",
            {"name": batch.name, "most": most},
            barrier=False,
        )
        if self._queue.before_submit:
            await self._queue.before_submit()
        runs = [
            self._queue.columns(
                batches.run_id(batch.name, number),
                job._replace(args=Input(*self._cipher.unpack(row_name(batch.name, number), data)).fill(job.args)),
                env,
            )
            for number, data in waiting
        ]
        values = {f"{column}s": [run[column] for run in runs] for column in ("run", "title", "job", "env")}
        values |= {"numbers": [number for number, _ in waiting], "texts": [" ".join(run["words"]) for run in runs]}
        made = await self._feeding.run(
            # A job from an earlier turn may have the code that a retry has replaced.
            f"SELECT made.* FROM (SELECT name FROM batches WHERE {_OWN} AND turn = %(turn)s FOR NO KEY UPDATE) own, "
            "start_rows(%(ticket)b, own.name, %(priority)s, %(program)s, %(numbers)b::int[], %(runs)b::text[], "
            "%(titles)b::bytea[], %(jobs)b::bytea[], %(envs)b::bytea[], %(texts)b::text[]) made",
            _named(batch) | values | {"priority": job.priority, "program": job.program},
            barrier=False,
        )
        for run, base in made:
            self._queue.on_submitted(run, base)

    async def judge(self) -> list[tuple[str, Run]]:
        """Give some of the rows whose runs have ended their outcome. Returns each one's batch and run."""
        found = await self._feeding.run(
            f"""
            SELECT r.batch, r.number, own.* FROM batch_rows r,
                LATERAL (SELECT {RUN_COLUMNS} FROM runs WHERE id = r.run OFFSET 0) own
            WHERE r.state = 'ended' LIMIT {_JUDGED_AT_ONCE}
            """,
            barrier=False,
        )
        runs = [run_of(row[2:], self._cipher) for row in found]
        if runs:  # A run that has been resumed since it was read has another turn, and is left for the next time.
            await self._feeding.run(
                """
                UPDATE batch_rows r SET state = judged.outcome FROM (
                    SELECT batch, batch_row, id, outcome
                    FROM unnest(%b::text[], %b::text[], %b::text[], %b::text[]) j (id, turn, was, outcome)
                    JOIN runs USING (id) WHERE encode(coalesce(opening, ticket), 'hex') = turn AND state = was
                    FOR SHARE OF runs SKIP LOCKED
                ) judged WHERE (r.batch, r.number, r.run, r.state) = (judged.batch, batch_row, id, 'ended')
                """,
                [
                    *map(
                        list,
                        zip(*((run.id, run.turn, run.state, endings.outcome_of(run)) for run in runs), strict=True),
                    )
                ],
                barrier=False,
            )
        return [(row[0], run) for row, run in zip(found, runs, strict=True)]

    async def finish(self, batch: Going) -> None:
        """Does nothing while any row has yet to end."""
        await self._feeding.run(_FINISH, _named(batch), barrier=False)

    # Operators' requests.

    async def stop(self, batch: BatchStatus | Going, state: str, reason: str = "") -> list[str]:
        """Leave a batch `stopped`, with its begun runs going on, or `cancelled`. Returns the runs that it cancelled."""
        found = await self._lane.run(
            "SELECT * FROM stop_batch(%(ticket)b, %(name)s, %(turn)s, %(state)s, %(reason)s)",
            _named(batch) | {"state": state, "reason": reason},
        )
        return [run for (run,) in found]

    async def resume(self, batch: BatchStatus) -> None:
        """Let the rows that were cancelled, or whose runs have failed, wait for their turn again."""
        await self._lane.run(
            f"""
            WITH resumed AS (
                UPDATE batches SET state = 'running', reason = '', ended = NULL, turn = turn + 1,
                    forgiven = {_COUNT.format("'errored', 'parked'")}
                WHERE {_OWN} AND turn = %(turn)s AND state NOT IN ('incomplete', 'deleting') RETURNING name
            ) UPDATE batch_rows SET state = 'waiting' FROM resumed
            WHERE batch = name AND state IN ('cancelled', 'failed')
            """,
            _named(batch),
        )

    async def replace_plan(self, batch: BatchStatus, plan: Plan) -> None:
        """Rows get it once the batch has been resumed."""
        values = {"plan": self._cipher.pack(_plan_name(batch.name), tuple(plan)), "bundle": plan.job.bundle}
        try:
            await self._lane.run(
                f"UPDATE batches SET plan = %(plan)b, bundle = %(bundle)s WHERE {_OWN} AND turn = %(turn)s",
                _named(batch) | values,
            )
        except psycopg.errors.ForeignKeyViolation:
            raise NoBundle(f"the store has no folder with hash {plan.job.bundle}: upload it first") from None

    async def begin_deleting(self, batch: BatchStatus) -> bool:
        """Whether the batch is now closed to all but `remove`. It is not if it has been resumed, or is active."""
        is_idle = (
            f"""NOT {_ANY.format("'queued', 'running'")} AND (state <> 'running' OR NOT {_ANY.format("'waiting'")})"""
        )
        found = await self._lane.run(
            f"UPDATE batches SET state = 'deleting' WHERE {_OWN} AND turn = %(turn)s AND {is_idle} RETURNING 1",
            _named(batch),
        )
        return bool(found)

    async def runs_in(self, batch: BatchStatus, *states: str) -> list[str]:
        found = await self._lane.run(
            "SELECT run FROM batch_rows WHERE batch = %s AND state = ANY (%s) AND run IS NOT NULL",
            [batch.name, list(states)],
            barrier=False,
        )
        return [run for (run,) in found]

    async def runs_after(self, batch: BatchStatus, number: int, most: int) -> list[tuple[int, str]]:
        """The number and run of the next rows that have one."""
        return await self._lane.run(
            f"SELECT number, run FROM batch_rows WHERE batch = (SELECT name FROM batches WHERE {_OWN}) "
            "AND number > %(number)s AND run IS NOT NULL AND state <> 'deleted' ORDER BY number LIMIT %(most)s",
            _named(batch) | {"number": number, "most": most},
            barrier=False,
        )

    async def remove(self, batch: BatchStatus) -> None:
        """Call once its runs have been deleted."""
        await self._lane.run(f"DELETE FROM batches WHERE {_OWN} AND state = 'deleting'", _named(batch))

    async def expire(self, seconds: float) -> bool:
        """Delete some finished runs of batches that ended this long ago, and batches that have nothing left.

        Returns whether there may be more.
        """
        values = {"seconds": min(seconds, 1e10)}
        if len(await self._lane.run(_EXPIRE_RUNS, values, barrier=False)) == _EXPIRY_PAGE:
            return True
        await self._lane.run(_EXPIRE_BATCHES, values, barrier=False)
        return False

"""The life of a run in the store: submitted, claimed by one gateway at a time, and handed back.

    queued ──claim──> running ──> finished | parked | failed | cancelled
       ^─────────────────┘                     └─────────┴─────────┴──> queued

Only `submit`, `claim` and `advance` make a gateway the owner, and each raises the epoch. A run under a deleted
run's id goes on from that run's last epoch, so no write of the one can pass for the other's.

A client's request may reach the store late, through a gateway that the client has given up on. So each names the run as
the client saw it, by its `base` or its `turn`, and changes nothing else.
"""

from __future__ import annotations

import os
from collections.abc import Awaitable, Callable, Mapping, Sequence
from typing import Any, NamedTuple

import psycopg

from lookahead.core import fixed_models
from lookahead.core.api import Conflict, NoBundle
from lookahead.core.job import Job
from lookahead.core.limits import PASSED, is_raised
from lookahead.core.sealing import Seal
from lookahead.core.wire import pack, record, unpack
from lookahead.store.base import UNFENCED, Ending, Kind, Row, Run
from lookahead.store.cipher import UNREADABLE, Cipher
from lookahead.store.lines import read_lines
from lookahead.store.postgres import TURN
from lookahead.store.primary import Primary, SharingLane
from lookahead.store.search import words_of
from lookahead.store.teams import is_of
from lookahead.store.turns import Line, Turns, place

_LIVE = "EXISTS (SELECT FROM gateways WHERE boot = %(me)s AND state = 'live')"
# Saves lock their runs in this order. Any other could meet one in a deadlock, which takes a second to be found.
_LOCKED_IN_ORDER = """
    id = ANY (ARRAY(SELECT id FROM runs WHERE id = ANY (%(runs)b::text[]) ORDER BY id FOR NO KEY UPDATE))
"""
_TAKE = "state = 'running', admitted = true, epoch = epoch + 1, owners = owners || %(me)s::text"
_QUEUED_AT = "coalesce((changes -> -2 -> 0)::numeric, extract(epoch FROM submitted))"  # The last change is the claim.
_CLAIMED = f"submitted, id, epoch, job, env, crashes, base, (extract(epoch FROM now()) - {_QUEUED_AT})::float8"
_REOPEN = "state = 'queued', admitted = false, crashes = NULL, ending = NULL, ended = NULL"
_OPEN = f"{_REOPEN}, opening = %(ticket)b, opened = now()"
_IN_TURN = f"{TURN} = coalesce(%(turn)s, {TURN})"
_CANCEL = "UPDATE runs SET state = 'cancelled', ending = NULL, ended = now()"
_STOPPABLE = ["queued", "running", "parked"]
_NO_JOB = Job("", "")  # For one that was encrypted under another secret, as its environment then was.
_CANCEL_PAGE = 2000
_COUNTED = 2000  # A claim counts so many runs of a line, as a heartbeat does of the whole queue.
_OUTCOME_KINDS = ", ".join(str(int(kind)) for kind in sorted(UNFENCED))


@record
class Crashes(NamedTuple):
    """How a run's earlier attempts died."""

    strikes: int = 0  # Against those since it last got further.
    progress: int = 0  # How far it had got when the last one began.
    total: int = 0
    reason: str = ""
    suspicions: int = 0  # Runners that died with it at one point, while it waited for no call: see `runs.witness`.
    reads: int = 0  # That point, as a count of calls.
    steps: int = 0  # How far its record went when the last of those runners died.


class Claim(NamedTuple):
    run: str
    epoch: int
    job: Job
    env: dict[str, str] | None  # None if it was encrypted under another secret.
    crashes: Crashes
    base: int = 0  # As in `Run`.


class Superseded(Exception):
    """A submit has named another base than its id now has."""

    def __init__(self, base: int) -> None:
        self.base = base


def essence(job: Job) -> Job:
    """What has to be equal in two tries at one submit. `check_repeat` sees to the folder's other files."""
    return job._replace(
        bundle="" if job.code else job.bundle,
        line_buffered=False,
        submitter="",
        priority=0,
        imports=(),
        routes=fixed_models.split(job.routes)[1],
        project="",
        search_path=(),
        left_out=(),
    )


def allows_more(job: Job, before: Job, limit: str | None) -> bool:
    """Whether `job` is the same but for its limits, and has raised the one that was passed."""
    if essence(job._replace(time_limit=before.time_limit, memory_limit=before.memory_limit)) != essence(before):
        return False
    now, was = (job.time_limit, before.time_limit) if limit == "time" else (job.memory_limit, before.memory_limit)
    return bool(limit) and is_raised(now, was)


class Queue:
    """One gateway's side. A statement may run twice, so a claim can be made and its answer lost: see `owned`."""

    def __init__(self, primary: Primary, boot: str, environments: Seal, cipher: Cipher) -> None:
        self._lane = SharingLane(primary, 2)
        self._submits = SharingLane(primary, 2)  # So a flood of submits holds up no takeover.
        self._boot, self._seal, self._cipher = boot, environments, cipher
        self.waited = 0.0  # Seconds that the runs which this gateway has claimed had spent in the queue.
        self.before_submit: Callable[[], Awaitable[None]] | None = None
        self.check_repeat: Callable[..., Awaitable[None]] | None = None  # Gets a run, and both jobs and environments.
        self.on_submitted: Callable[[str, int], None] = lambda run, base: None

    def columns(self, run: str, job: Job, env: Mapping[str, str]) -> dict[str, Any]:
        """What the store keeps of a new run, with its words for search."""
        return {
            "run": run,
            "job": self._cipher.pack(run, job),
            "title": self._cipher.pack(run, (job.script, job.args)),
            "env": self._seal.close(run, pack(dict(env))),
            "bundle": job.bundle,
            "submitter": job.submitter,
            "priority": job.priority,
            "program": job.program,
            "words": words_of(run, job.script, job.args, job.submitter, self._cipher),
        }

    async def submit(
        self, run: str, job: Job, env: Mapping[str, str], take: bool, base: int | None = None
    ) -> tuple[bool, Claim | None]:
        """Whether the run is new, and with `take`, perhaps its first claim. Raises `Superseded` for a wrong `base`."""
        if self.before_submit:
            await self.before_submit()
        ticket = os.urandom(16)
        values = self.columns(run, job, env) | {"ticket": ticket, "me": self._boot, "take": take, "base": base}
        values["callback"] = self._cipher.close_callback(job.callback)
        try:
            [(base, made_by, other, state, epoch, ending, sealed)] = await self._submits.run(
                f"""
                WITH place AS MATERIALIZED (SELECT base_of(%(run)s) AS base FROM barrier()), made AS (INSERT INTO runs (
                    id, ticket, title, job, env, bundle, submitter, priority, program, callback, admitted,
                    state, base, epoch, owners
                )
                SELECT %(run)s, %(ticket)b, %(title)b, %(job)b, %(env)b, %(bundle)s,
                    %(submitter)s, %(priority)s, %(program)s, %(callback)b, take,
                    CASE WHEN take THEN 'running' ELSE 'queued' END, base, base + take::int,
                    array_fill(''::text, ARRAY[sign(base)::int], ARRAY[base])
                        || CASE WHEN take THEN ARRAY[%(me)s::text] ELSE '{{}}' END
                FROM (SELECT %(take)s AND {_LIVE} AS take) choice, place WHERE base = coalesce(%(base)s, base)
                ON CONFLICT (id) DO UPDATE SET ticket = runs.ticket
                RETURNING ticket, nullif(job, %(job)b), state, CASE WHEN owners[base + 1] = %(me)s THEN epoch END,
                    ending, env),
                indexed AS (
                    INSERT INTO words SELECT %(run)s, array_to_tsvector(%(words)b::text[]) FROM made
                    ON CONFLICT DO NOTHING
                )
                SELECT base, made.* FROM place LEFT JOIN made ON true
                """,
                values,
                barrier=False,
            )
        except psycopg.errors.ForeignKeyViolation:
            raise NoBundle(f"the store has no folder with hash {job.bundle}: upload it, then submit again") from None
        if made_by is None:
            raise Superseded(base)
        limit = self._cipher.unpack(run, ending, UNREADABLE).notes.get(PASSED) if state == "finished" else None
        before = job if other is None else self._cipher.unpack(run, other, _NO_JOB)
        goes_on = allows_more(job, before, limit)
        if self.check_repeat and made_by != ticket and (goes_on or essence(before) == essence(job)):
            await self.check_repeat(run, (before, self._unseal(run, sealed) or {}), (job, env))
        if goes_on:
            raised = before._replace(time_limit=job.time_limit, memory_limit=job.memory_limit)
            await self._submits.run(
                f"UPDATE runs SET {_OPEN}, job = %(job)b "
                "WHERE id = %(run)s AND base = %(base)s AND state = 'finished' AND job = %(before)b",
                {"run": run, "base": base, "ticket": ticket, "job": self._cipher.pack(run, raised), "before": other},
            )
            return await self.submit(run, job, env, False, base)
        if essence(before) != essence(job):
            raise Conflict(
                f"run {run} was submitted before with other code, arguments or settings: "
                "choose another --run-id, or submit exactly the same again to follow that run"
            )
        new = made_by == ticket
        self.on_submitted(run, base)
        taken = new and take and (state, epoch) == ("running", base + 1)
        return new, Claim(run, epoch, job, dict(env), Crashes(), base) if taken else None

    async def retry(
        self,
        earlier: Run,
        warning: Row | None,
        run: str,
        job: Job,
        env: Mapping[str, str],
        rows: Sequence[Row],
        waits: bool,
    ) -> None:
        """Make a run whose record begins with `rows`, unless its id is taken or `earlier` has changed meanwhile.

        It takes the place of `earlier` in its batch. One that `waits` is left cancelled.
        `earlier` gets the `warning` in its trail, and is cancelled if it is parked.
        """
        if self.before_submit:
            await self.before_submit()
        values = self.columns(run, job, env) | {"ticket": os.urandom(16), "state": "cancelled" if waits else "queued"}
        values |= {"earlier": earlier.id, "turn": earlier.turn, "epoch": earlier.epoch}
        values |= {"place": warning and warning.number}
        values |= {"warning": warning and self._cipher.close_row(earlier.id, warning).data}
        values |= {"kinds": [int(row.kind) for row in rows], "keys": [row.key for row in rows]}
        values |= {
            "numbers": [row.number for row in rows],
            "datas": [self._cipher.close_row(run, row).data for row in rows],
        }
        try:
            made = await self._submits.run(
                "SELECT * FROM retry_run(%(earlier)s, %(turn)s, %(epoch)s, %(run)s, %(ticket)b, %(state)s, %(title)b, "
                "%(job)b, %(env)b, %(bundle)s, %(program)s, %(words)b::text[], %(kinds)b::smallint[], "
                "%(keys)b::text[], %(numbers)b::bigint[], %(datas)b::bytea[], %(place)b::bigint, %(warning)b::bytea)",
                values,
                barrier=False,
            )
        except psycopg.errors.ForeignKeyViolation:
            raise NoBundle(f"the store has no folder with hash {job.bundle}: upload it, then retry again") from None
        for (base,) in made:
            self.on_submitted(run, base)

    async def add_to_stopped(self, run: Run, row: Row) -> None:
        """Add a row to the record of a stopped run, unless that has been resumed since it was read."""
        await self._submits.run(
            "INSERT INTO records SELECT id, %(kind)s, %(key)s, %(number)s, %(data)b FROM runs "
            f"WHERE id = %(run)s AND state NOT IN ('queued', 'running') AND {_IN_TURN} FOR NO KEY UPDATE "
            "ON CONFLICT DO NOTHING",
            self._cipher.close_row(run.id, row)._asdict() | {"kind": int(row.kind), "run": run.id, "turn": run.turn},
        )

    async def skip_first_attempt(self, run: Run) -> int:
        """Let a stopped run that was never claimed have a record, which no first attempt reads. Returns its epoch."""
        await self._submits.run(
            "UPDATE runs SET epoch = epoch + 1, owners = owners || ''::text "
            f"WHERE id = %(run)s AND epoch = base AND state NOT IN ('queued', 'running') AND {_IN_TURN}",
            {"run": run.id, "turn": run.turn},
        )
        return run.base + 1

    async def env(self, run: str) -> dict[str, str] | None:
        found = await self._lane.run("SELECT env FROM runs WHERE id = %s", [run], barrier=False)
        return self._unseal(run, found[0][0]) if found else None

    async def lines(self, enough: int | None = None) -> list[Line]:
        return await read_lines(self._lane, enough)

    async def place(self, run: str) -> int | None:
        """About how far a queued run is from the front, counted from 1."""
        found = await self._submits.run(
            """
            SELECT priority, submitter, program, (
                SELECT count(*) FROM runs other
                WHERE (state, priority, submitter, program) = ('queued', own.priority, own.submitter, own.program)
                    AND (NOT admitted, submitted) < (NOT own.admitted, own.submitted)
            ) FROM runs own WHERE id = %s AND state = 'queued'
            """,
            [run],
            barrier=False,
        )
        return place(await self.lines(), found[0][:3], found[0][3]) if found else None

    async def claim(
        self, most: int, deal: Callable[[Sequence[Line], int], Mapping[Line, int]] | None = None
    ) -> list[Claim]:
        """`deal` says how many to take from each line. By default it is by turns alone."""
        if not (dealt := (deal or Turns().deal)(await self.lines(max(most, _COUNTED)), most)):
            return []
        priorities, submitters, programs = ([line[field] for line in dealt] for field in range(3))
        found = await self._lane.run(
            f"""
            UPDATE runs SET {_TAKE} WHERE id = ANY (ARRAY(
                SELECT id FROM unnest(
                    %(priorities)b::int[], %(submitters)b::text[], %(programs)b::text[], %(counts)b::int[]
                ) line (priority, submitter, program, most), LATERAL (
                    SELECT id FROM runs
                    WHERE state = 'queued' AND priority = line.priority AND submitter = line.submitter
                        AND program = line.program
                    ORDER BY admitted DESC, submitted LIMIT most FOR NO KEY UPDATE SKIP LOCKED
                ) front WHERE {_LIVE}
            )) RETURNING {_CLAIMED}
            """,
            {"me": self._boot, "priorities": priorities, "submitters": submitters, "programs": programs}
            | {"counts": list(dealt.values())},
        )
        return self._claims(found)

    async def claim_these(self, runs: Sequence[str]) -> list[Claim]:
        found = await self._lane.run(
            f"""
            UPDATE runs SET {_TAKE} WHERE id = ANY (ARRAY(
                SELECT id FROM runs WHERE id = ANY (%(runs)b) AND state = 'queued' AND {_LIVE}
                FOR NO KEY UPDATE SKIP LOCKED
            )) RETURNING {_CLAIMED}
            """,
            {"me": self._boot, "runs": list(runs)},
        )
        return self._claims(found)

    def _claims(self, found: Sequence[tuple[Any, ...]]) -> list[Claim]:
        self.waited += sum(max(0.0, row[-1]) for row in found)
        return [
            Claim(
                run,
                epoch,
                self._cipher.unpack(run, job, _NO_JOB),
                self._unseal(run, env),
                unpack(crashes) if crashes else Crashes(),
                base,
            )
            for _, run, epoch, job, env, crashes, base, _ in sorted(found)
        ]

    async def advance(self, claims: Sequence[Claim]) -> set[str]:
        """Raise the epoch of runs that are still this gateway's, and note their crashes. Returns those runs."""
        runs, epochs = [claim.run for claim in claims], [claim.epoch for claim in claims]
        await self._lane.run(
            f"""
            UPDATE runs SET {_TAKE}, crashes = c.crashes
            FROM unnest(%(runs)b::text[], %(epochs)b::int[], %(crashes)b::bytea[]) c (run, at, crashes)
            WHERE id = c.run AND epoch = c.at AND state = 'running' AND {_LOCKED_IN_ORDER}
            """,
            {"me": self._boot, "runs": runs, "epochs": epochs, "crashes": [pack(claim.crashes) for claim in claims]},
        )
        now = await self.owned(runs)
        return {claim.run for claim in claims if now.get(claim.run) == claim.epoch + 1}

    async def release(self, attempts: Sequence[tuple[str, int]]) -> None:
        """Queue these runs again. One whose script has not begun goes back to its own place."""
        await self._lane.run(
            f"""
            UPDATE runs SET state = 'queued',
                admitted = (SELECT true FROM records r WHERE r.run = id AND kind = {Kind.TRAIL} LIMIT 1) NOTNULL
            FROM unnest(%(runs)b::text[], %(epochs)b::int[]) c (run, at)
            WHERE id = c.run AND epoch = c.at AND state = 'running' AND {_LOCKED_IN_ORDER}
            """,
            {"runs": [run for run, _ in attempts], "epochs": [epoch for _, epoch in attempts]},
        )

    async def fail(self, run: str, epoch: int, reason: str) -> None:
        await self._lane.run(
            "UPDATE runs SET state = 'failed', ending = %b, ended = now() "
            "WHERE id = %s AND epoch = %s AND state = 'running'",
            [self._cipher.pack(run, Ending(1, None, {"error": reason})), run, epoch],
        )

    async def owned(self, among: Sequence[str] | None = None) -> dict[str, int]:
        """The epoch of each run that the store says is this gateway's."""
        found = await self._lane.run(
            "SELECT id, epoch FROM runs WHERE state = 'running' AND owners[epoch] = %(me)s "
            "AND ((SELECT term FROM gateways WHERE boot = %(me)s) > owner_term) IS NOT TRUE"
            + ("" if among is None else " AND id = ANY (%(among)b)"),
            {"me": self._boot, "among": among},
        )
        return dict(found)

    async def sweep(self) -> None:
        """Queue any run whose owner was deposed while it claimed, or that was locked when its owner was deposed."""
        await self._lane.run("SELECT sweep()")

    async def owner(self, run: str, epoch: int) -> str | None:
        found = await self._lane.run("SELECT owners[%s] FROM runs WHERE id = %s", [epoch, run], barrier=False)
        return found[0][0] if found else None

    async def job(self, run: str) -> Job | None:
        found = await self._lane.run("SELECT job FROM runs WHERE id = %s", [run], barrier=False)
        return self._cipher.unpack(run, found[0][0]) if found else None

    async def cancel(self, run: str, turn: str | None = None) -> None:
        """A resumed batch's row waits for its turn with its run still cancelled. That row is taken back first."""
        await self._lane.run(
            "UPDATE batch_rows SET state = 'cancelled' WHERE state = 'waiting' AND (batch, number, run) = ("
            f"SELECT batch, batch_row, id FROM runs WHERE id = %(run)s AND state = 'cancelled' AND {_IN_TURN})",
            {"run": run, "turn": turn},
        )
        await self._lane.run(
            f"{_CANCEL} WHERE id = %(run)s AND state = ANY (%(states)s) AND {_IN_TURN} "
            "RETURNING pg_notify('lookahead', 'runs')",
            {"run": run, "states": _STOPPABLE, "turn": turn},
        )

    async def cancel_all(
        self,
        state: str | None,
        submitter: str | None,
        script: str | None,
        asked: float | None = None,
        team: str | None = None,
    ) -> list[str]:
        """The queued, running and parked runs that match whatever is given. Returns their ids.

        Those that were submitted or resumed after it was `asked`, by the store's clock, are left alone. A time that is
        still to come is from before a failover, by a clock that was ahead.
        """
        states = [each for each in _STOPPABLE if state in (None, each)]
        chosen, cancelled = await self.matching(states, submitter, script, team), []
        for start in range(0, len(chosen), _CANCEL_PAGE):
            cancelled += await self._submits.run(
                f"""
                {_CANCEL} WHERE id = ANY (ARRAY(
                    SELECT id FROM runs WHERE id = ANY (%b) AND state = ANY (%s)
                        AND coalesce(opened, submitted)
                            NOT BETWEEN coalesce(to_timestamp(%s), 'infinity') + '1 microsecond' AND clock_timestamp()
                    ORDER BY id FOR NO KEY UPDATE
                )) RETURNING id, pg_notify('lookahead', 'runs')
                """,
                [chosen[start : start + _CANCEL_PAGE], states, asked],
            )
        return [run for run, *_ in cancelled]

    async def matching(
        self, states: list[str], submitter: str | None, script: str | None, team: str | None
    ) -> list[str]:
        """The running ones come last, or else queued runs would start in the room that cancelling them makes."""
        found = await self._submits.run(
            "SELECT id, title FROM runs WHERE state = ANY (%(states)s) AND submitter = coalesce(%(name)s, submitter) "
            f"AND {is_of(team)} ORDER BY state = 'running', submitted",
            {"states": states, "name": submitter},
            barrier=False,
        )
        return [run for run, title in found if script in (None, os.path.basename(self._cipher.title(run, title)[0]))]

    async def reopen(
        self,
        run: str,
        epoch: int,
        row: Row | None = None,
        turn: str | None = None,
        ticket: bytes | None = None,
    ) -> None:
        """If the run is still at this epoch and turn, and stopped short of its end, queue it with `row` added.

        `ticket` becomes its turn.
        """
        statement = f"""
            UPDATE runs SET {_OPEN} WHERE id = %(run)s AND epoch = %(epoch)s AND state = ANY (%(states)s) AND {_IN_TURN}
        """
        states = ["parked"] if row else ["parked", "cancelled", "failed"]
        values: dict[str, Any] = {"run": run, "epoch": epoch, "states": states, "turn": turn}
        values["ticket"] = ticket or os.urandom(16)
        if row is not None:
            statement = f"""
                WITH reopened AS ({statement} RETURNING id)
                INSERT INTO records SELECT id, %(kind)s, %(key)s, %(number)s, %(data)b FROM reopened
                UNION ALL SELECT id, {int(Kind.SETTLED)}, '', %(epoch)s, ''::bytea FROM reopened
                ON CONFLICT DO NOTHING
            """
            values |= row._asdict() | {"kind": int(row.kind)}
        await self._lane.run(statement, values)

    async def accept_lost_record(self, run: str, epoch: int, turn: str | None, ticket: bytes | None) -> None:
        """As `reopen`, for a run that an operator has settled though the store may have lost the end of its record."""
        await self._lane.run(
            f"UPDATE runs SET {_OPEN}, lost_record = NULL "
            f"WHERE id = %(run)s AND epoch = %(epoch)s AND state = 'parked' AND {_IN_TURN}",
            {"run": run, "epoch": epoch, "turn": turn, "ticket": ticket or os.urandom(16)},
        )

    async def doubts(self) -> list[tuple[str, int, str, int]]:
        """The id, epoch, key and count of rows for each parked run whose side effect has rows not yet looked at."""
        return await self._lane.run(
            f"""
            SELECT id, epoch, doubt, seen FROM runs, LATERAL (
                SELECT count(*) AS seen FROM records WHERE run = id AND kind IN ({_OUTCOME_KINDS}) AND key = doubt
            ) outcome WHERE state = 'parked' AND seen > doubt_rows
            """,
            barrier=False,
        )

    async def judge_doubt(self, run: str, epoch: int, rows: int, resolved: bool) -> None:
        await self._lane.run(
            f"UPDATE runs SET doubt_rows = %s{', ' + _REOPEN if resolved else ''} "
            "WHERE id = %s AND epoch = %s AND state = 'parked'",
            [rows, run, epoch],
        )

    def _unseal(self, run: str, sealed: bytes) -> dict[str, str] | None:
        packed = self._seal.open(run, sealed)
        return None if packed is None else dict(unpack(packed))

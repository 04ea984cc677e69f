"""Makes the retry of a cluster's run: a new run whose record begins with what `record.bequest` takes from the old."""

from __future__ import annotations

import asyncio
from collections.abc import Mapping, Sequence

from lookahead.core import job
from lookahead.core.api import Conflict
from lookahead.core.identity import digest
from lookahead.core.job import Job
from lookahead.core.messages import Trail
from lookahead.core.wire import pack
from lookahead.gateway.front.follow import unknown
from lookahead.gateway.members.actors import Actors
from lookahead.gateway.runs.host import Host
from lookahead.record import bequest, lineage
from lookahead.store.base import Kind
from lookahead.store.folders import with_folder
from lookahead.store.postgres import PostgresStore
from lookahead.store.queue import Queue
from lookahead.store.record import Record, trail_row

_KINDS = Kind.TRAIL, Kind.RESULT, Kind.INTENT, Kind.OUTCOME, Kind.UNSENT
_ENTRIES_A_ROW = 64


class Reruns:
    def __init__(self, store: PostgresStore, queue: Queue, host: Host, actors: Actors) -> None:
        self._store, self._queue, self._host, self._actors = store, queue, host, actors

    async def retry(self, run: str, code: Job | None, env: Mapping[str, str], may_repeat: bool, waits: bool) -> str:
        """Return the id of the run's retry with this code, which is made unless it is there.

        Only the folder and script of `code` are used. `env` is added to the run's own. A retry that `waits` is left
        cancelled, for its batch to resume.
        """
        code_name = code and (code.script, code.code)
        program = digest(pack((code_name, sorted(env.items()), may_repeat)))
        request = f"{program} {code.content}" if code and code.content else program
        for earlier in bequest.ids_before(run) if bequest.heading_of(await self._trail(run) or ()) else ():
            await self._refuse_stale(earlier, run)
        while True:
            if await self._store.run(new := bequest.next_id(run)) or (new := await self._later(run)):
                await self._refuse_stale(run, new)
            else:
                await self._make(run, new := bequest.next_id(run), code, env, request, may_repeat, waits)
            if (entries := await self._trail(new)) is None:
                raise Conflict(f"run {run} was not retried, since another command changed it first")
            heading = bequest.heading_after(run, await self._trail(run), new, entries)
            if heading.request == request:
                return new
            if may_repeat and heading.request.partition(" ")[0] == program:  # A log in the folder may have grown.
                raise Conflict(
                    f"run {run} has been retried as {new}, with this code but other files beside it: "
                    f"follow that run, or retry {new} to make its side effects once more"
                )
            run = new

    async def warn_others(self, run: str, saved: Sequence[bytes], settlement: bytes) -> None:
        """Call before a settlement is added to the trail that a run has `saved`."""
        if not await asyncio.to_thread(lineage.lets_go_on, saved, settlement):
            return
        for name in (line := lineage.Line(run, saved)):
            other = await self._store.run(name)
            if not (other and line.has(entries := await self._trail(name) or [])):
                continue
            if warning := await asyncio.to_thread(lineage.warning_of, run, other, entries):
                await self._queue.add_to_stopped(other, trail_row(Trail(len(entries), (warning,))))
                if warning not in (await self._trail(name) or [])[len(entries) :]:
                    raise Conflict(f"run {run} was not settled, since another command changed {name} first")

    async def _later(self, run: str) -> str:
        """The next run of its line that has not been deleted, if any. A new retry has to follow that one."""
        for name in (line := lineage.Line(run, await self._trail(run) or ())).later():
            if line.has(await self._trail(name)):
                return name
        return ""

    async def _refuse_stale(self, run: str, retry: str) -> None:
        if entries := await self._trail(retry):
            await asyncio.to_thread(lineage.refuse_stale, run, await self._trail(run), entries)

    async def _trail(self, run: str) -> list[bytes] | None:
        return Record(await self._store.rows(run, [Kind.TRAIL])).trail if await self._store.run(run) else None

    async def _make(
        self, run: str, new: str, code: Job | None, env: Mapping[str, str], request: str, may_repeat: bool, waits: bool
    ) -> None:
        found, asked, given = await self._store.run(run), await self._queue.job(run), await self._queue.env(run)
        if found is None:
            raise unknown(run)
        bequest.refuse_active(found)
        if asked is None or given is None:
            raise Conflict(f"run {run} was encrypted under another secret: restore that secret, and retry it")
        changed = [name for name, value in env.items() if given.get(name, value) != value]
        asked, given = self._host.with_imports(job.with_code(asked, code))._replace(is_retry=True), {**given, **env}
        job.check(new, asked, given)
        await self._actors.require_none(run, "retried")
        if not found.own_epochs:
            found = found._replace(epoch=await self._queue.skip_first_attempt(found))
        record = await asyncio.to_thread(Record, await self._store.rows(run, _KINDS))
        entries, rows = await asyncio.to_thread(bequest.make, found, record, request, may_repeat, changed)
        for first in range(0, len(entries), _ENTRIES_A_ROW):
            rows.append(trail_row(Trail(first, tuple(entries[first : first + _ENTRIES_A_ROW]))))
        warning, start = lineage.warning(found, record.trail), entries[:1] * (not record.trail)
        last_row = trail_row(Trail(len(record.trail), (*start, warning))) if warning else None
        await with_folder(
            self._store,
            asked.bundle,
            lambda: self._queue.retry(found, last_row, new, asked, given, rows, waits),
            can_upload=code is not None,
        )

"""What a gateway remembers of the store on its own disk, so that it notices when the store has gone back in time.

That happens when two replicas get old disks back, and at a restore. The replicas cannot tell. So a gateway leaves a
mark in the store twice a second, keeps a copy, and compares them before it uses a primary. It also keeps the ids that
it has accepted. If its own disk is lost or full, it goes on without.

After either, any gateway may know of an id that the store has lost. So none takes a submit until all have been here.
"""

from __future__ import annotations

import asyncio
import json
import logging
import secrets
import time
from collections.abc import Collection
from contextlib import suppress
from pathlib import Path

from lookahead.core import disk
from lookahead.core.api import Refused
from lookahead.store import rollback
from lookahead.store.postgres import PostgresStore
from lookahead.store.primary import Execute, SharingLane

log = logging.getLogger(__name__)

_MARK_SECONDS = 0.5
_PATIENCE_SECONDS = 30.0  # For which a submit waits for the other gateways.
_LONGEST_LIST = 32 << 20  # Bytes, for about 500,000 ids. The list before it is kept too.
_LAG = 30_000_000  # Microseconds by which a live gateway's mark, or its disk, may be behind.
_WENT_BACK = "went back in time, as after a restore or the return of old disks"
_MARK = """
    INSERT INTO marks SELECT %(name)s, %(boot)s, greatest(extract(epoch FROM now()) * 1e6, %(last)s + 1) FROM barrier()
    ON CONFLICT (gateway) DO UPDATE SET boot = excluded.boot, at = greatest(excluded.at, marks.at + 1)
    RETURNING at, ARRAY(SELECT gateway FROM marks WHERE boot = '' AND gateway <> %(name)s)
"""
_AWAIT = """
    INSERT INTO marks SELECT unnest(%s::text[]), '', 0
    ON CONFLICT (gateway) DO UPDATE SET boot = '' WHERE marks.at <= %s RETURNING gateway
"""


def new_boot(gateway: str) -> str:
    """Name one life of a gateway, and its sessions."""
    return f"{gateway}/t{secrets.token_hex(8)[1:]}"


def await_gateways(names: Collection[str]) -> str:
    """A statement for a restore. A mark with no boot is that of a gateway which has not been here since."""
    rows = ", ".join(f"(convert_from(decode('{name.encode().hex()}', 'hex'), 'UTF8'), '', 0)" for name in names)
    named = f"INSERT INTO marks VALUES {rows} ON CONFLICT (gateway) DO UPDATE SET boot = ''" if rows else ""
    return f"UPDATE marks SET boot = '' WHERE at > (SELECT max(at) FROM marks) - {_LAG}; {named}"


def last_mark(folder: str) -> int:
    """Read the last mark that the gateway with this folder left in the store. It is 0 if that is not known."""
    with suppress(OSError, ValueError):
        return int(Path(folder, "mark").read_text())
    return 0


class Memory:
    def __init__(self, store: PostgresStore, folder: str, boot: str, gateways: Collection[str] = ()) -> None:
        self._store, self._lane = store, SharingLane(store.primary)
        self._names = {"name": boot.partition("/")[0], "boot": boot}
        self._mark, self._ids, self._older_ids = (Path(folder, name) for name in ("mark", "runs", "runs.1"))
        self._first = Path(folder, "first-mark")  # The lists have every id since then.
        self._gateways, self._awaited = set(gateways), set[str]()
        self._last = last_mark(folder)

    async def begin(self) -> None:
        """Call once the store has its tables, and before anything else uses it."""
        self._store.primary.on_found = self._compare
        await self._compare(self._lane.run)
        gone = "SELECT 1 FROM marks WHERE boot = '' AND gateway <> ALL (%s)"
        if await self._lane.run(gone, [[*self._gateways, self._names["name"]]]):  # They will never say what they know.
            await self._lane.run(rollback.doubt_waiting_rows(_WENT_BACK), None)
        is_new = not self._last
        await self._leave_mark()
        if is_new:
            with suppress(OSError):
                self._first.write_text(str(self._last))

    async def keep(self) -> None:
        syncing = None
        while True:
            await asyncio.sleep(_MARK_SECONDS)
            await self._leave_mark()
            if not syncing or syncing.done():  # A slow disk holds up no mark.
                syncing = asyncio.get_running_loop().run_in_executor(None, self._sync)

    async def await_others(self) -> None:
        """Call before a submit."""
        began = time.monotonic()
        while self._awaited:
            if time.monotonic() - began > _PATIENCE_SECONDS:
                raise Refused(
                    f"the store was restored, and {' and '.join(sorted(self._awaited))} may know that this id has run "
                    "since that copy: start every gateway once, on an empty disk if its own is lost, and submit "
                    "again. Or delete it from cluster.toml, and restart the other gateways"
                )
            await asyncio.sleep(_MARK_SECONDS / 5)

    def note(self, run: str, base: int) -> None:
        """The store has confirmed this run."""
        with suppress(OSError), self._ids.open("a") as ids:
            ids.write(f"\n{json.dumps([self._last, run, base])}")
            if ids.tell() > _LONGEST_LIST:
                if self._older_ids.exists():
                    self._first.write_text(str(self._older_ids.stat().st_mtime_ns // 1000))
                self._ids.replace(self._older_ids)

    async def _leave_mark(self) -> None:
        [(self._last, awaited)] = await self._lane.run(_MARK, self._names | {"last": self._last}, barrier=False)
        self._awaited = self._gateways.intersection(awaited)
        with suppress(OSError):
            await asyncio.to_thread(self._save, self._last)

    def _save(self, mark: int) -> None:
        self._mark.touch(0o600)
        with self._mark.open("r+") as file:  # In place, so that no crash leaves it empty.
            file.write(f"{mark:20}")

    def _sync(self) -> None:
        for path in self._older_ids, self._ids, self._first, self._mark, self._mark.parent:
            with suppress(OSError):
                disk.sync(path)

    async def _compare(self, execute: Execute) -> None:
        last = self._last
        [(kept, is_restored)] = await execute(
            "SELECT coalesce(max(at), 0), bool_or(boot = '') FROM marks WHERE gateway = %(name)s", self._names
        )
        if kept >= last and not is_restored:  # A restore may have the last mark, and lack a submit that followed it.
            return
        bases = await asyncio.to_thread(self._accepted_since, kept)
        known, values = "SELECT * FROM unnest(%s::text[], %s::int[])", [list(bases), list(bases.values())]
        await execute(rollback.remember_lost(_WENT_BACK, known), values)
        if kept < last:
            log.warning("the store %s: unfinished runs are stopped, and lost ids will park", _WENT_BACK)
            await execute(rollback.stop_batches(_WENT_BACK), None)
            await execute(rollback.fail_unfinished(_WENT_BACK, last / 1e6 + _MARK_SECONDS), None)
            others = [name for name in self._gateways if name != self._names["name"]]
            self._awaited |= {name for (name,) in await execute(_AWAIT, [others, last + _MARK_SECONDS * 1e6])}
        if not self._knows_all_since(kept):
            await execute(rollback.doubt_waiting_rows(_WENT_BACK), None)
        if kept < last:
            await execute(_MARK, self._names | {"last": last})

    def _knows_all_since(self, mark: int) -> bool:
        """Tell whether this disk was here at the time of a mark, and is no copy from before it."""
        first = 0
        with suppress(OSError, ValueError):
            first = int(self._first.read_text())
        return self._last > 0 and first <= mark <= self._last + _LAG

    def _accepted_since(self, mark: int) -> dict[str, int]:
        bases: dict[str, int] = {}
        for path in self._older_ids, self._ids:
            with suppress(OSError), path.open("rb") as lines:
                for line in lines:
                    with suppress(ValueError, TypeError):
                        last, run, *base = json.loads(line)
                        bases |= {run: sum(base)} if last >= mark else {}
        return bases

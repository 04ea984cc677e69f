"""An archive node: streams the primary's log to its own disk, so that a restore loses nothing after its backup.

No commit waits for it, and the primary keeps no log for its sake beyond what it keeps for a standby. Whenever it
connects, it looks for the newest of its files that the primary has too, byte for byte, and goes on from there. If there
is none, it was away for too long or this is another database, and it begins a new chain. It also begins one when a
chain's log has outgrown its copy, which bounds the disk that it takes and the time of a restore, or when its own
check finds the chain damaged.
"""

from __future__ import annotations

import asyncio
import hashlib
import os
import shutil
import sys
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any

import psycopg
from msgspec.structs import replace
from psycopg.conninfo import conninfo_to_dict, make_conninfo

from lookahead.cluster import archive_copy, chain_check, programs, scrub
from lookahead.cluster.chains import Chain, Chains
from lookahead.cluster.health import Health
from lookahead.cluster.log_files import PARTIAL, place_of
from lookahead.cluster.peers import Supervisor, ask, log
from lookahead.core.config import Config, Node
from lookahead.core.waiting import wait_for
from lookahead.store.conninfo import Server
from lookahead.store.primary import Lane, Primary, Rows

LONGEST_LOG_BYTES = 4 << 30  # For a small store. A copy forces a checkpoint, which is due by then anyway.
_FREE_SHARE = 10  # On a small disk, a chain's log takes no more than a tenth of the room that is left.
_MOST_OVERGROWTH = 4  # If copies keep failing, a log stops at so many times its limit.
_QUERY_SECONDS = 5.0
_COMPARED_FILES = 64  # A failover drops only commits that no standby had, which is far less.
_FAILED_STREAMS = 3
_RETRY_COPY_SECONDS = (1.0, 300.0)  # The first wait and the longest. Each try costs the primary a checkpoint.
_REPAIR_SECONDS = (5.0, 3600.0)  # The first wait after a report of damage, and the longest between tries.
_CHECK_SECONDS = 6 * 3600.0
_STREAM = """
    SELECT (pg_current_wal_lsn() - '0/0')::bigint, (
        SELECT max(flush_lsn - '0/0')::bigint FROM pg_stat_replication
        WHERE application_name = %s AND state = 'streaming'
    )
"""
_CONFIRMED = """
    SELECT file_name, file_offset FROM pg_walfile_name_offset((
        SELECT least(max(flush_lsn), '0/0'::pg_lsn + %s::numeric) - 1 FROM pg_stat_replication
        WHERE sync_state = 'quorum' HAVING max(flush_lsn) IS NOT NULL
    )) WHERE file_offset > 0
"""
_DIGEST = "SELECT sha256(pg_read_binary_file('pg_wal/' || %s::text, 0, %s::bigint, true))"


class ArchiveNode(Supervisor[Health]):
    def __init__(self, config: Config, node: Node) -> None:
        super().__init__(config, node, Health)
        self.peers = []  # Each archive node works alone.
        self._chains = Chains(node)
        self._primary = Primary(config.conninfo(), f"{node.name}/queries")
        self._lane = Lane(self._primary, seconds=_QUERY_SECONDS)
        self._source: Server | None = None  # The primary that the two programs below read from.
        self._receiver: asyncio.subprocess.Process | None = None
        self._copier: asyncio.subprocess.Process | None = None
        self._failed_streams = 0
        self._copy_at, self._copy_wait = 0.0, 0.0
        self._seen: tuple[int, str, bool] | None = None  # A position of the log, and two fields of `About` by then.
        self._repairer: asyncio.subprocess.Process | None = None
        self._repair_at, self._repair_wait = 0.0, 0.0
        self._check_at, self._damaged = 0.0, set[Chain]()
        self._uploading: asyncio.Task[None] | None = None
        os.environ["PGPASSWORD"] = str(conninfo_to_dict(config.conninfo())["password"])  # A command line is public.

    def write_credentials(self) -> None:
        """No program here needs a certificate. But runners hide a node's folder from scripts if it has `settings`."""
        self.authority.parent.mkdir(exist_ok=True)

    async def status(self) -> Health:
        return Health(self.state, ready=self.state == "archiving" and programs.is_running(self._receiver))

    async def step(self) -> bool:
        if self.config.object_store and self._uploading is None:
            self._uploading = self._primary.spawn(archive_copy.Uploader(self.config, self._chains).keep_up())
        try:
            [(_, archived)] = await self._query(_STREAM, self.node.name)
            if self._primary.address is None:  # Another statement has just failed.
                return False
            if self._primary.address != self._source:
                await self._turn_to(self._primary.address)
            if self._copier is not None and not programs.is_running(self._copier):
                await self._finish_copy()
            elif not programs.is_running(self._receiver):
                await self._connect()
            elif archived is not None:
                self._failed_streams = 0
                self.say("archiving")
                await self._keep_house(archived)
                return True
        except TimeoutError:
            self.say("waiting for the store's primary")
        except psycopg.Error as error:
            self.say(f"held up: {error}")
        return False

    async def stop(self) -> None:
        await self._stop_programs()
        await programs.kill(self._repairer)
        await self._primary.close()

    async def _turn_to(self, primary: Server) -> None:
        """Damage brings failovers. A repair that one has cut short is no reason to wait longer for the next."""
        await self._stop_programs()
        await programs.kill(self._repairer)
        self._source, self._failed_streams, self._repair_at, self._repair_wait = primary, 0, 0.0, 0.0

    async def _stop_programs(self) -> None:
        await programs.kill(self._receiver)
        await programs.kill(self._copier)
        self._copier = self._seen = None
        self._chains.discard_draft()

    async def _query(self, query: str, *values: Any) -> Rows:
        return await wait_for(self._lane.run(query, values, barrier=False), _QUERY_SECONDS)

    async def _start(self, program: str, *options: str | Path) -> asyncio.subprocess.Process:
        assert self._source is not None
        login = conninfo_to_dict(self.config.conninfo()) | {"host": self._source.host, "port": self._source.port}
        del login["password"]
        name = self.node.name if program == "pg_receivewal" else program
        server = make_conninfo("", **login, application_name=name, connect_timeout=2, keepalives_idle=5)
        command = programs.postgres_folder(*programs.store_disks(self.config)) / program
        return await asyncio.create_subprocess_exec(command, *options, "--no-password", f"--dbname={server}")

    # The stream.

    async def _connect(self) -> None:
        """Stream into the newest chain if the primary's log continues it, and otherwise begin a copy."""
        if self._copier is not None:
            return self.say("copying the store")
        chain = await self._chain_to_continue() if self._failed_streams < _FAILED_STREAMS else None
        if chain is None:
            return await self._begin_copy()
        self.say("catching up")
        self._failed_streams += 1  # Until it is seen to stream.
        self._receiver = await self._start("pg_receivewal", "--synchronous", "--no-loop", f"--directory={chain.log}")

    async def _chain_to_continue(self) -> Chain | None:
        if not (chains := self._chains.newest_first()):
            return None
        chain, is_newest = chains[0], True
        needs = chain.about().needs
        for segment in reversed(chain.segments()[-_COMPARED_FILES:]):
            if not needs or place_of(segment) < place_of(needs):
                break
            content = segment.read_bytes().rstrip(b"\0")
            if not content and segment.suffix == PARTIAL:
                segment.unlink()
            elif await self._primary_has(segment.stem, content):
                return chain if is_newest else await self._succeed(partial(self._chains.fork, chain, segment))
            else:
                is_newest = False
        return None

    async def _primary_has(self, name: str, content: bytes) -> bool:
        """Tell whether this file of the primary's log begins so."""
        return await self._query(_DIGEST, name, len(content)) == [(hashlib.sha256(content).digest(),)]

    async def _is_continued(self, chain: Chain) -> bool:
        """Tell whether the store still has what a chain had confirmed. A failover drops only what no standby had."""
        name, length = chain.about().confirmed or ("", 0)
        for suffix in (PARTIAL, "") if name else ():
            with suppress(FileNotFoundError):
                return await self._primary_has(name, (chain.log / (name + suffix)).read_bytes()[:length])
        return False

    async def _succeed(self, publish: Callable[[], Chain]) -> Chain:
        """Publish a new chain. The one before it counts as continued only once that has caught up."""
        for chain in self._chains.newest_first()[:1]:
            if not await self._is_continued(chain):
                chain.describe(replace(chain.about(), fate="lost"))
        self._check_at = 0.0  # A fork shares any damage.
        return await asyncio.to_thread(publish)

    # A new chain.

    async def _begin_copy(self) -> None:
        if time.monotonic() < self._copy_at:
            return
        self._copy_wait = _doubled(self._copy_wait, *_RETRY_COPY_SECONDS)  # Until a new chain is seen to grow.
        self._copy_at = time.monotonic() + self._copy_wait
        options = ["--format=tar", "--wal-method=stream", "--checkpoint=fast", "--no-manifest", "--no-estimate-size"]
        self._copier = await self._start("pg_basebackup", *options, f"--pgdata={self._chains.begin_draft()}")

    async def _finish_copy(self) -> None:
        """The old chain has gone on growing during the copy, and ends here."""
        assert self._copier is not None
        failed, self._copier = bool(self._copier.returncode), None
        [(position, _)] = await self._query(_STREAM, self.node.name)
        if not failed and (
            path := await asyncio.to_thread(scrub.false_header_in_tar, self._chains.draft.base, position)
        ):
            log.warning("the copy has a damaged page in %s", path)
            failed = True
        if failed:
            self._chains.discard_draft()
            for node in self.config.of_role("store"):
                if (node.host, str(node.ports["sql"])) == (self._source and (self._source.host, self._source.port)):
                    await ask(self.session, node, "suspect", Health)  # It then checks its disk.
            return self.say("cannot copy the store: see the log")
        chain = await self._succeed(self._chains.adopt_draft)
        log.info("began the chain %s", chain.folder)
        await self._stop_programs()
        self._failed_streams = 0
        await self._connect()

    async def _keep_house(self, archived: int) -> None:
        chain, *older = self._chains.newest_first()
        if self._seen is not None and self._seen[0] <= archived and self._copier is None:
            about = replace(chain.about(), lineage=self._seen[1], has_runs=self._seen[2])
            for confirmed in await self._query(_CONFIRMED, archived):
                about = replace(about, confirmed=confirmed)
            if about != chain.about():
                await asyncio.to_thread(chain.describe, about)
            for each in older:
                if (past := each.about()).confirmed and not past.fate:
                    each.describe(replace(past, fate="continued"))
            await asyncio.to_thread(self._chains.prune)
            self._seen = None
            longest = min(LONGEST_LOG_BYTES, shutil.disk_usage(chain.folder).free // _FREE_SHARE)
            overgrowth = await asyncio.to_thread(chain.log_bytes) / max(longest, chain.base.stat().st_size)
            if overgrowth > _MOST_OVERGROWTH:
                self.say("stopped until the store can be copied")
                self._failed_streams = _FAILED_STREAMS
                await programs.kill(self._receiver)
            elif overgrowth > 1 or chain in self._damaged:
                await self._begin_copy()
            else:
                self._copy_at = self._copy_wait = 0.0
        if self._seen is None:
            self._seen = await self._look_at_store()
        if time.monotonic() > self._check_at:
            self._check_at = time.monotonic() + _CHECK_SECONDS
            self._primary.spawn(self._check(chain))
        await self._repair_if_damaged()

    async def _check(self, chain: Chain) -> None:
        if not await chain_check.is_sound(chain, programs.postgres_folder(*programs.store_disks(self.config))):
            log.warning("the chain %s is damaged, so another is begun", chain.folder)
            self._damaged.add(chain)

    async def _look_at_store(self) -> tuple[int, str, bool]:
        """Each statement reads one table, so that it cannot deadlock with a restore or a migration."""
        lineage, has_runs = "", False
        if await self._query("SELECT 1 WHERE to_regclass('lookahead.runs') IS NOT NULL"):
            [(lineage,)] = await self._query("SELECT coalesce(max(to_jsonb(v) ->> 'lineage'), '') FROM version v")
            [(has_runs,)] = await self._query("SELECT EXISTS (SELECT FROM runs)")
        [(position, _)] = await self._query(_STREAM, self.node.name)
        return position, lineage, has_runs

    async def _repair_if_damaged(self) -> None:
        """Run `cluster repair` while gateways report damage, more and more seldom if that does not end it."""
        if programs.is_running(self._repairer):
            return
        if self._repairer is not None and self._repairer.returncode == 0:
            self._repairer, self._repair_wait = None, 0.0
        if not await self._query(f"SELECT 1 FROM {scrub.REPORTS}") or time.monotonic() < self._repair_at:
            return
        if self._repair_wait:  # The first report is left to the store nodes, which mend all that one disk has lost.
            command = "-P", "-m", "lookahead", "cluster", "repair", "--dir", self.config.path
            self._repairer = await asyncio.create_subprocess_exec(sys.executable, *command)
        self._repair_wait = _doubled(self._repair_wait, *_REPAIR_SECONDS)
        self._repair_at = time.monotonic() + self._repair_wait


def _doubled(wait: float, shortest: float, longest: float) -> float:
    return min(max(2 * wait, shortest), longest)

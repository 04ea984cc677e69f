"""One replica's disk and server: creating, copying, starting as a standby, stopping, and reading its position."""

from __future__ import annotations

import asyncio
import contextlib
import os
import shutil
import signal
from pathlib import Path
from typing import Any

import psutil
import psycopg
from psycopg.conninfo import conninfo_to_dict, make_conninfo

from lookahead.cluster import programs, room, scrub, settings, slots
from lookahead.cluster.leader_key import SCOPE
from lookahead.cluster.peers import SILENCE, log, write_if_changed
from lookahead.cluster.rules import Position, Replica
from lookahead.core import disk
from lookahead.core.config import Config, Node

_SKIPPED = "# This timeline was promised in an election that did not finish.\n"
_NO_SYNC = "--no-sync"  # PostgreSQL's programs sync their thousand files one at a time. `disk.sync_tree` follows.
_STATE = f"""
select not pg_is_in_recovery(),
       (select wait_event from pg_stat_activity where backend_type = 'startup'),
       current_setting('primary_conninfo'),
       (select format('host=%L port=%L', sender_host, sender_port) from pg_stat_wal_receiver),
       (select status from pg_stat_wal_receiver),
       (select extract(epoch from clock_timestamp() - last_msg_receipt_time)::float8 from pg_stat_wal_receiver),
       exists (select from pg_stat_database where checksum_failures > 0)
           or exists (select from {scrub.REPORTS}),
       exists (select from pg_stat_activity where wait_event_type = 'IO' and wait_event ~* '^wal(write|sync|init)'),
       array(select application_name from pg_stat_replication)
"""
UNKNOWN_SOURCE = -1


class Postgres:
    def __init__(self, config: Config, node: Node, credentials: Path) -> None:
        self.pgdata = Path(node.data, "postgres")
        self._config, self._node, self._credentials = config, node, credentials
        self._fresh = Path(node.data, "postgres.new")
        self._promise = Path(node.data, "promised-timeline")
        self._server: asyncio.subprocess.Process | None = None
        self._connection: psycopg.AsyncConnection[Any] | None = None
        self._written = self._pages = 0  # By the server's recovery.
        self._one_query = asyncio.Lock()
        self._password = str(conninfo_to_dict(config.conninfo(node))["password"])
        self._passfile = credentials.with_name("passfile")
        saved = self._promise.read_bytes() if self._promise.exists() else b""
        self.promised = int(saved) if saved.isdigit() else 0  # The gate makes up for a disk that forgot.
        # A command line is public. PGPASSWORD would show, masked, in a standby's account of its connection, which
        # Patroni takes for a changed setting: it would reload the server at every loop.
        os.environ["PGPASSFILE"] = str(self._passfile)

    @property
    def _programs(self) -> Path:
        return programs.postgres_folder(self.pgdata, *programs.store_disks(self._config))

    @property
    def empty(self) -> bool:
        return not (self.pgdata / "PG_VERSION").exists()

    @property
    def started(self) -> bool:
        """Whether the server that `start` began is still running."""
        return programs.is_running(self._server)

    @property
    def has_crashed(self) -> bool:
        """Whether that server has ended without being told to."""
        return self._server is not None and bool(self._server.returncode)

    async def until_ended(self) -> None:
        if self._server is not None:
            await self._server.wait()

    def write_passfile(self) -> None:
        write_if_changed(self._passfile, f"*:*:*:*:{self._password}\n")

    def promise(self, timeline: int) -> None:
        """It is written over the last one, within one sector, so a full disk can vote too."""
        if timeline > self.promised:
            with open(os.open(self._promise, os.O_WRONLY | os.O_CREAT, 0o600), "w") as file:
                file.write(str(timeline))
                file.truncate()
            disk.sync(self._promise)
            disk.sync(self._promise.parent)
            self.promised = timeline

    def skip_to(self, timeline: int, current: int) -> None:
        """Make the next promotion take `timeline`: PostgreSQL takes the first one that has no history file."""
        for skipped in range(current + 1, timeline):
            if not self._history_file(skipped).exists():
                self._history_file(skipped).write_text(_SKIPPED)

    async def create(self) -> None:
        shutil.rmtree(self._fresh, ignore_errors=True)
        password_file = self._credentials.with_name("password")
        password_file.write_text(self._password)
        options = ["--data-checksums", "--auth=scram-sha-256", "--encoding=UTF8", "--locale=C", "--username=lookahead"]
        options += [f"--wal-segsize={settings.LOG_FILE_MEGABYTES}", _NO_SYNC]
        if await programs.succeeds(self._programs / "initdb", *options, "--pwfile", password_file, self._fresh):
            await asyncio.to_thread(disk.sync_tree, self._fresh)
            self._adopt_fresh()

    async def copy(self, source: Node) -> bool:
        """Replace the disk with a copy of another replica's. The old one stays until the copy is whole and checked."""
        shutil.rmtree(self._fresh, ignore_errors=True)
        options = [
            "--checkpoint=fast",
            "--wal-method=stream",
            "--no-manifest",
            _NO_SYNC,
            "--dbname",
            self._login(source),
        ]
        try:
            if not await programs.succeeds(self._programs / "pg_basebackup", *options, "--pgdata", self._fresh):
                return False
            await asyncio.to_thread(disk.sync_tree, self._fresh)
            position = await scrub.position_of(self._login(source))
            if path := await asyncio.to_thread(scrub.false_header_in_copy, self._fresh, position):
                log.warning("the copy has a damaged page in %s", path)
                return False
            self._adopt_fresh()
            return True
        except psycopg.Error as error:
            log.warning("cannot check the copy: %s", error)
            return False
        finally:
            shutil.rmtree(self._fresh, ignore_errors=True)

    async def could_start_a_sound_disk(self) -> bool:
        """Try whether a server finds the room, memory and libraries that it needs here, on files of its own."""
        shutil.rmtree(self._fresh, ignore_errors=True)
        try:
            for name in "", "pg_dynshmem", "pg_notify":
                (self._fresh / name).mkdir(0o700)
            (self._fresh / "PG_VERSION").write_text(f"{programs.major_version(self._programs)}\n")
            parameters = settings.postgres_parameters(self._config, self._credentials)
            (self._fresh / "postgresql.conf").write_text(settings.as_file(parameters))
            with (self._fresh / "room").open("wb") as file:
                os.posix_fallocate(file.fileno(), 0, room.TO_START_BYTES)
            return await programs.succeeds(self._programs / "postgres", "--check", "-D", self._fresh)
        except OSError:
            return False
        finally:
            shutil.rmtree(self._fresh, ignore_errors=True)

    async def rewind(self, primary: Node) -> None:
        """Cut off the end of the log that the primary lacks. If that fails or is interrupted, the disk is empty."""
        shutil.rmtree(self._fresh, ignore_errors=True)
        pg_rewind = self._programs / "pg_rewind"  # While the disk is there to choose the version.
        _put_in_place(self.pgdata, self._fresh)
        with contextlib.suppress(psycopg.Error):  # Until a checkpoint, pg_rewind sees the primary's old timeline.
            async with await psycopg.AsyncConnection.connect(self._login(primary), autocommit=True) as connection:
                await connection.execute("checkpoint")
        options = ["--no-ensure-shutdown", f"--source-server={self._login(primary)}", f"--target-pgdata={self._fresh}"]
        if await programs.succeeds(pg_rewind, *options):
            self._adopt_fresh()

    def discard(self) -> None:
        shutil.rmtree(self._fresh, ignore_errors=True)
        if self.pgdata.exists():
            _put_in_place(self.pgdata, self._fresh)  # First, so that half a database is never taken for one.
            shutil.rmtree(self._fresh)

    def _adopt_fresh(self) -> None:
        old = Path(self._node.data, "postgres.old")
        shutil.rmtree(old, ignore_errors=True)
        if self.pgdata.exists():
            self.pgdata.rename(old)
        _put_in_place(self._fresh, self.pgdata)
        shutil.rmtree(old, ignore_errors=True)

    async def start(self, primary: Node | None) -> None:
        """Always as a standby: crash recovery as a primary would append to a log that may be an old copy."""
        await self.stop()
        self.pgdata.chmod(0o700)
        (self.pgdata / "postmaster.pid").unlink(missing_ok=True)
        (self.pgdata / "standby.signal").touch()
        # PostgreSQL refuses to start if the newest timeline that it has heard of does not continue its own log.
        segments = [path.name[:8] for path in self.pgdata.glob("pg_wal/" + "[0-9A-F]" * 24)]
        for history in self.pgdata.glob("pg_wal/*.history"):
            if segments and history.stem > max(segments):
                history.unlink()
        self._configure(primary)
        self._server = await asyncio.create_subprocess_exec(self._programs / "postgres", "-D", self.pgdata)

    def correct_start_time(self) -> None:
        """Patroni disowns a server whose pid file is 3 s off the kernel's start time, as after a slow start or a step
        of the clock. It then tries for ever to start another."""
        assert self._server is not None
        with contextlib.suppress(psutil.NoSuchProcess), (self.pgdata / "postmaster.pid").open("r+b") as file:
            lines = file.readlines()
            lines[2] = b"%d\n" % psutil.Process(self._server.pid).create_time()
            file.seek(0)
            file.writelines(lines)

    def follow(self, primary: Node | None) -> None:
        if self._configure(primary) and self._server is not None and self.started:
            self._server.send_signal(signal.SIGHUP)

    def _configure(self, primary: Node | None) -> bool:
        parameters = settings.postgres_parameters(self._config, self._credentials) | {
            "cluster_name": SCOPE,  # Patroni would restart the server to set it.
            "listen_addresses": self._node.listen,
            "port": self._node.ports["sql"],
            "primary_conninfo": make_conninfo(self._login(primary), application_name=self._node.name)
            if primary
            else "",
        }
        write_if_changed(self.pgdata / "pg_hba.conf", "\n".join(settings.access_rules(self._config)) + "\n")
        return write_if_changed(self.pgdata / "postgresql.conf", settings.as_file(parameters))

    async def stop(self, patience: float = 0.0) -> None:
        """Stop every PostgreSQL process on this disk, whoever started it. Cleanly, if that takes under `patience`."""
        processes = self._processes()
        if patience:
            pids = {process.pid for process in processes}
            for process in processes:
                with contextlib.suppress(psutil.Error):
                    if process.ppid() not in pids:
                        process.send_signal(signal.SIGINT)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(patience):
                    while any(map(_is_alive, processes)):
                        await asyncio.sleep(0.02)
        while processes := self._processes():
            for process in processes:
                with contextlib.suppress(psutil.NoSuchProcess):
                    process.kill()
            await asyncio.sleep(0.02)
        await programs.kill(self._server)
        self._server = None

    async def inspect(self, others: list[Node], timeline: int, gently: bool) -> str | None:
        """Read the whole disk, and say what is wrong with it."""
        try:
            if path := await scrub.false_header(self.pgdata, self._login(self._node)):
                return f"has a page with a wrong header in {path}"
        except OSError as error:
            if error.errno not in scrub.UNREADABLE:
                raise
            return f"has a part that cannot be read: {error}"
        if await scrub.has_changed_page(self._programs, self._login(self._node), gently):
            return "has a page with a wrong checksum"
        path = await scrub.lost_page(self.pgdata, self._login(self._node), [*map(self._login, others)], timeline)
        return path and f"has lost a page of {path}"

    async def keep_log_for(self, positions: dict[str, int]) -> None:
        try:
            await slots.keep_log(self._login(self._node), positions, shutil.disk_usage(self.pgdata).free)
        except (psycopg.Error, OSError) as error:
            log.warning("cannot move the other replicas' slots on: %s", error)

    async def announce_shortage(self, seconds: float) -> None:
        """Tell the gateways to save no large files here for so long. See `store.packs`."""
        try:
            async with await psycopg.AsyncConnection.connect(self._login(self._node), autocommit=True) as own:
                await own.execute("SET synchronous_commit = local; SET lock_timeout = '2s'")
                await own.execute(
                    "UPDATE lookahead.version SET short_of_room_until = now() + %s * interval '1 second'", [seconds]
                )
        except psycopg.Error as error:
            log.warning("cannot tell the gateways that a disk is nearly full: %s", error)

    async def rebuild_indexes(self) -> None:
        try:
            await scrub.rebuild_indexes(self._login(self._node))
        except psycopg.Error as error:
            log.warning("cannot rebuild the indexes: %s", error)

    def recovery_progress(self) -> tuple[object, ...]:
        """Changes for as long as a server that does not answer yet is syncing its files or getting through its log.

        One that waits for more log says so again and again, so only whole pages count among what it writes.
        """
        with contextlib.suppress(psutil.Error):
            for child in psutil.Process(self._server.pid).children() if self._server else []:
                if "startup" in (title := " ".join(child.cmdline())):
                    before, self._written = self._written, child.io_counters().write_chars
                    self._pages += (self._written - before) // scrub.PAGE
                    return title, self._pages, {file.path for file in child.open_files()}
        return ()

    def waits_for_disk(self) -> bool:
        """Whether any process of the server is waiting for its device just now."""
        with contextlib.suppress(psutil.Error):
            server = psutil.Process(self._server.pid) if self._server else None
            for process in (server, *server.children()) if server else ():
                with contextlib.suppress(psutil.Error):
                    if process.status() == psutil.STATUS_DISK_SLEEP:
                        return True
        return False

    def _processes(self) -> list[psutil.Process]:
        here = str(self.pgdata.resolve())
        found = []
        for process in psutil.process_iter():
            with contextlib.suppress(psutil.Error):
                if process.name() == "postgres" and process.cwd().removesuffix(" (deleted)") == here:
                    found.append(process)
        return found

    async def read(self) -> Replica:
        """The part of a replica's status that only the server knows."""
        reading = asyncio.ensure_future(self._read_in_turn())
        done, _ = await asyncio.wait([reading], timeout=SILENCE * 0.75)
        if done:
            return reading.result()
        if self._connection is not None:
            self._connection.pgconn.finish()  # Or psycopg would wait for the server to confirm a cancel.
        reading.cancel()
        return Replica(self._node.name)

    async def _read_in_turn(self) -> Replica:
        async with self._one_query:
            try:
                return await self._read()
            except (psycopg.Error, OSError) as error:
                if not isinstance(error, psycopg.OperationalError):
                    log.warning("cannot read the replica's position: %s", error)
                if self._connection is not None:
                    await self._connection.close()
                return Replica(self._node.name)

    async def _read(self) -> Replica:
        if self._connection is None or self._connection.closed:
            self._connection = await psycopg.AsyncConnection.connect(
                self._login(self._node), replication="database", autocommit=True, prepare_threshold=None
            )
        # In this order, a promotion between the two cannot show a primary on its old timeline.
        primary, waits_for, wanted, receiving, link, quiet, damaged, writing, readers = (await self._rows(_STATE))[0]
        # Read any earlier, this could be from before the replay ran out of log.
        [(replayed,)] = await self._rows("select pg_last_wal_replay_lsn()::text")
        system, timeline, flushed, _ = (await self._rows("IDENTIFY_SYSTEM"))[0]
        sources = {self._place(conninfo) for conninfo in (wanted or None, receiving) if conninfo is not None}
        return Replica(
            self._node.name,
            position=Position(int(timeline), _lsn(flushed if primary else replayed)),
            # The server asks for a stream, or sleeps between tries, only after the log on its own disk has run out.
            settled=waits_for == "RecoveryRetrieveRetryInterval"
            or (link == "streaming" and waits_for == "RecoveryWalStream"),
            primary=primary,
            damaged=damaged,
            writing=writing,
            readers=tuple(readers),
            quiet=quiet if link == "streaming" else None,
            history=self._history(int(timeline)) if primary else {},
            system=int(system),
            source=None if primary or not sources else sources.pop() if len(sources) == 1 else UNKNOWN_SOURCE,
        )

    async def _rows(self, query: str) -> list[Any]:
        assert self._connection is not None
        return await (await self._connection.execute(query.encode())).fetchall()

    def _place(self, conninfo: str) -> int:
        login = conninfo_to_dict(conninfo)
        addresses = [(node.host, str(node.ports["sql"])) for node in self._config.of_role("store")]
        address = (str(login.get("host")), str(login.get("port")))
        return addresses.index(address) if address in addresses else UNKNOWN_SOURCE

    def _history(self, timeline: int) -> dict[int, int]:
        lines = self._history_file(timeline).read_text().splitlines() if timeline > 1 else []
        return {int(line.split()[0]): _lsn(line.split()[1]) for line in lines if line[:1].isdigit()}

    def _history_file(self, timeline: int) -> Path:
        return self.pgdata / "pg_wal" / f"{timeline:08X}.history"

    def _login(self, node: Node) -> str:
        login = conninfo_to_dict(self._config.conninfo(node))
        del login["password"]
        return make_conninfo("", **login, connect_timeout=2, tcp_user_timeout=10000, keepalives_idle=5)


def _lsn(text: str) -> int:
    high, low = text.split("/")
    return int(high, 16) << 32 | int(low, 16)


def _is_alive(process: psutil.Process) -> bool:
    try:
        return bool(process.status() != psutil.STATUS_ZOMBIE)
    except psutil.NoSuchProcess:
        return False


def _put_in_place(source: Path, target: Path) -> None:
    """Rename, so that it survives a power loss."""
    disk.sync(source)
    source.replace(target)
    disk.sync(target.parent)

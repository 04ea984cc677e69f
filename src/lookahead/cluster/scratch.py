"""A private PostgreSQL server that replays a chain of the archive, so that the store's past can be read."""

from __future__ import annotations

import os
import shutil
import signal
import subprocess
import tarfile
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any, NamedTuple

import psycopg
from psycopg.conninfo import make_conninfo

from lookahead.cluster import layout, log_files, programs, settings
from lookahead.cluster.chains import Chain
from lookahead.cluster.log_files import PARTIAL, place_of
from lookahead.core import disk
from lookahead.core.errors import UsageError

START = 0
"""The position that stands for the earliest state of a chain."""

_POLL_SECONDS = 0.05
_PAST_THE_END = "recovery ended before configured recovery target was reached"
# Runs a server that quits when its input ends, which it does however this process dies.
_UNTIL_INPUT_ENDS = "/bin/sh", "-c", 'exec 3<&0; (read -r _ <&3; kill -s QUIT 0) & exec "$@" 3<&-', "sh"


class PastTheEnd(Exception):
    """The chain has no record at or after the position that was asked for."""


class Scratch(NamedTuple):
    socket_folder: str

    def conninfo(self, database: str = "postgres") -> str:
        return make_conninfo("", host=self.socket_folder, port=5432, user="lookahead", dbname=database)

    def connect(self, database: str = "postgres") -> psycopg.Connection[Any]:
        return psycopg.connect(self.conninfo(database), autocommit=True)


@contextmanager
def replayed(chain: Chain, until: int | None = None, name: str = "scratch") -> Iterator[Scratch]:
    """Serve the store as it was just before a position of its log, or by default at the chain's end.

    The server can be written to. It has no port, and its disk, which lies beside the chain, is deleted afterwards.
    Servers with one `name` take turns.
    """
    beside, prefix = chain.folder.parent, f".lookahead-{name}-"  # That folder may be the operator's own.
    with layout.locked(beside / f".lookahead-{name}.lock"):
        disk.clear_leftovers(beside, prefix)
        pgdata = Path(tempfile.mkdtemp(prefix=prefix, dir=beside))
        folder = os.open(pgdata, os.O_RDONLY)  # A socket's path must be short, which this makes it.
        try:
            goal = log_files.last_whole_record(chain.log).lsn if until is None else START
            _unpack(chain, pgdata, until)
            with _serving(chain, pgdata, Scratch(f"/proc/{os.getpid()}/fd/{folder}")) as scratch:
                _check_reached(chain, scratch, goal)
                yield scratch
        finally:
            os.close(folder)
            shutil.rmtree(pgdata, ignore_errors=True)


def _check_reached(chain: Chain, scratch: Scratch, goal: int) -> None:
    with scratch.connect() as past:
        [(reached, size)] = past.execute(
            "SELECT (pg_last_wal_replay_lsn() - '0/0')::bigint, bytes_per_wal_segment FROM pg_control_init()"
        )
    if reached < goal:
        raise UsageError(
            f"{chain.log} goes on after its file *{reached >> 32:08X}{(reached & 0xFFFFFFFF) // size:08X}, where it is "
            "damaged or has a gap. To use what comes before, delete that file and all later ones in a copy of the chain"
        )


def _unpack(chain: Chain, pgdata: Path, until: int | None) -> None:
    try:
        with tarfile.open(chain.base) as files:
            for member in files:
                target = pgdata / member.name
                if not target.resolve().is_relative_to(pgdata.resolve()):
                    raise tarfile.TarError(f"it names the file {member.name}")
                if member.isdir():
                    target.mkdir(parents=True, exist_ok=True)
                elif member.isfile() and (source := files.extractfile(member)):
                    with target.open("wb") as copy:
                        shutil.copyfileobj(source, copy)
    except (tarfile.TarError, OSError) as error:
        raise UsageError(f"cannot unpack {chain.base} into {pgdata}: {error}") from None
    log = f"../{chain.folder.name}/log".replace("%", "%%").replace("'", "'\\''")
    parameters: dict[str, str | int] = {
        "listen_addresses": "",
        "unix_socket_directories": ".",
        "dynamic_shared_memory_type": "mmap",
        "fsync": "off",
        "autovacuum": "off",
        "hot_standby": "off",  # So the server lets nobody in until it has got to its target.
        "search_path": "lookahead",
        "log_error_verbosity": "terse",
        # The newest file loses its suffix when it is full, which may happen between two of these.
        "restore_command": " || ".join(f"cp '{log}'/%f{suffix} %p 2>/dev/null" for suffix in ("", PARTIAL, "")),
        # "latest" would stop at a timeline that an election skipped.
        "recovery_target_timeline": max((place_of(segment)[1] for segment in chain.segments()), default=1),
        "recovery_target_inclusive": "off",
        "recovery_target_action": "promote",
    }
    if until == START:
        parameters["recovery_target"] = "immediate"
    elif until is not None:
        parameters["recovery_target_lsn"] = f"{until >> 32:X}/{until & 0xFFFFFFFF:X}"
    (pgdata / "postgresql.conf").write_text(settings.as_file(parameters))
    (pgdata / "pg_hba.conf").write_text("local all all trust\n")  # Only its owner can enter the socket's folder.
    (pgdata / "recovery.signal").touch()
    for name in "standby.signal", "postgresql.auto.conf":
        (pgdata / name).unlink(missing_ok=True)


@contextmanager
def _serving(chain: Chain, pgdata: Path, scratch: Scratch) -> Iterator[Scratch]:
    said = pgdata / "server.log"
    with said.open("wb") as log:
        postgres = str(programs.postgres_folder(pgdata) / "postgres")
        command = [*programs.leave_root(pgdata), *_UNTIL_INPUT_ENDS, postgres, "-D", str(pgdata.resolve())]
        server = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=log, stderr=log, cwd="/", process_group=0)
    try:
        while not _answers(scratch):
            if server.poll() is not None:
                lines = [line for line in said.read_text(errors="replace").splitlines() if "system is" not in line]
                if any(_PAST_THE_END in line for line in lines):
                    raise PastTheEnd
                raise UsageError("\n".join([f"cannot replay {chain.folder}:", *lines[-8:]]))
            time.sleep(_POLL_SECONDS)
        yield scratch
    finally:
        server.send_signal(signal.SIGQUIT)
        server.communicate()


def _answers(scratch: Scratch) -> bool:
    with suppress(psycopg.OperationalError), scratch.connect():
        return True
    return False

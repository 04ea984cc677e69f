"""Looks for damage in a replica's tables, which the position of its log says nothing about.

PostgreSQL's checksums find a changed page, once something reads it. A backup skips those whose header says that they
are unused or newer than itself, so such headers are checked here. A page of zeros passes for an unused one, and a file
that is cut short for a short table. The list of commits has no checksums at all. So those are compared with another
replica's.
"""

from __future__ import annotations

import asyncio
import errno
import os
import re
import struct
import tarfile
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any

import psycopg

from lookahead.cluster import programs
from lookahead.store.primary import DAMAGE_LOCK

REPORTS = f"pg_locks WHERE locktype = 'advisory' AND classid = 0 AND objid = {DAMAGE_LOCK}"
"""The sessions of gateways that have met damage."""

PAGE = 8192
UNREADABLE = errno.EIO, errno.EBADMSG, errno.EUCLEAN  # File systems with checksums give the last two.
_HEAD = struct.Struct("=II6xH")  # The position of a page's last change, and where its rows begin.
_BLANK = bytes(PAGE)
_TABLE_FILE = re.compile(r"\d+(\.\d+)?")  # Not the maps of free space and of visibility, which are made again.
_COMMITS_A_FILE = 1 << 20
_CHECKPOINT = """
    SELECT (redo_lsn - '0/0')::bigint,
        coalesce(nullif(oldest_active_xid::text, '0'), split_part(next_xid, ':', 2))::bigint
    FROM pg_control_checkpoint()
"""
_POSITION = """
    SELECT (CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn() ELSE pg_current_wal_flush_lsn() END
        - '0/0')::bigint
"""
_TABLES = "SELECT pg_relation_filepath(oid) FROM pg_class WHERE relpersistence = 'p' AND relkind IN ('r', 'i', 't')"
_HEADS = """
    SELECT path, pg_read_binary_file(path, start, 8, true) FROM unnest(%s::text[], %s::bigint[]) page (path, start)
"""


async def has_changed_page(folder: Path, login: str, gently: bool) -> bool:
    """A backup to nowhere checks every checksum. It may also fail for a passing reason. `folder` has the programs."""
    pace = ["--checkpoint=spread", "--max-rate=32M"] if gently else ["--checkpoint=fast"]
    options = ["--target=blackhole", "--wal-method=none", "--no-manifest", "--no-estimate-size", *pace]
    command = [str(folder / "pg_basebackup"), *options, "--dbname", login]
    process = await asyncio.create_subprocess_exec(
        *command, env=os.environ | {"LC_ALL": "C"}, stderr=asyncio.subprocess.PIPE
    )
    try:
        return b"checksum error occurred" in (await process.communicate())[1]
    finally:
        await programs.kill(process)


async def false_header(pgdata: Path, login: str) -> str | None:
    """A file with a page that `has_changed_page` wrongly skips. It raises `OSError` if any file cannot be read."""
    paths = await asyncio.to_thread(_files, pgdata)
    async with await psycopg.AsyncConnection.connect(login, autocommit=True) as own:
        [(position,)] = await _rows(own, _POSITION)
        odd = await asyncio.to_thread(lambda: set(_odd_pages(paths, position)))
        await asyncio.sleep(0.2 * bool(odd))  # The server may have been writing them.
        [(position,)] = await _rows(own, _POSITION)
        odd &= await asyncio.to_thread(lambda: set(_odd_pages({path for path, _, _ in odd}, position)))
    return str(min(odd)[0].relative_to(pgdata)) if odd else None


def false_header_in_copy(pgdata: Path, position: int) -> Path | None:
    """The same for a copy that no server runs on, whose source has got no further than `position`. It blocks."""
    return next((path for path, _, _ in _odd_pages(_files(pgdata), position)), None)


def false_header_in_tar(base: Path, position: int) -> str | None:
    with tarfile.open(base) as files:
        for member in files:
            if _is_table(Path(member.name)) and (file := files.extractfile(member)):
                while len(page := file.read(PAGE)) == PAGE:
                    if _is_odd(page, position):
                        return member.name
    return None


async def position_of(login: str) -> int:
    async with await psycopg.AsyncConnection.connect(login, autocommit=True) as server:
        return int((await _rows(server, _POSITION))[0][0])


def _files(pgdata: Path) -> list[Path]:
    return [
        path for files in ("base/[0-9]*/*", "global/*", "pg_xact/*", "pg_multixact/*/*") for path in pgdata.glob(files)
    ]


def _odd_pages(paths: Iterable[Path], position: int) -> Iterator[tuple[Path, int, bytes]]:
    """Yield the place and header of each page that `_is_odd`."""
    for path in paths:
        is_table = _is_table(path)
        for start, page in _pages(path):
            if is_table and _is_odd(page, position):
                yield path, start, page[: _HEAD.size]


def _is_table(path: Path) -> bool:
    return bool(_TABLE_FILE.fullmatch(path.name)) and (path.match("base/*/*") or path.match("global/*"))


def _is_odd(page: bytes, position: int) -> bool:
    """Tell whether a page has content, yet says that it is unused or newer than `position`."""
    high, low, rows_start = _HEAD.unpack_from(page)
    return bool(high << 32 | low > position) if rows_start else page != _BLANK


def _pages(path: Path) -> Iterator[tuple[int, bytes]]:
    with suppress(FileNotFoundError), path.open("rb", buffering=1 << 20) as file:
        start = 0
        while len(page := file.read(PAGE)) == PAGE:
            yield start, page
            start += PAGE


async def rebuild_indexes(login: str) -> None:
    """A primary marks the index entries of rows that it has lost as dead, and its log takes that to the others."""
    async with await psycopg.AsyncConnection.connect(login, autocommit=True) as own:
        await own.execute("REINDEX SCHEMA CONCURRENTLY lookahead")
        await own.execute(f"SELECT pg_terminate_backend(pid, 5000) FROM {REPORTS}")


async def lost_page(pgdata: Path, login: str, others: Sequence[str], timeline: int) -> str | None:
    """A file that lacks something which another replica has, as it was before this one's last checkpoint."""
    async with await psycopg.AsyncConnection.connect(login, autocommit=True) as own:
        [(checkpoint, undecided)] = await _rows(own, _CHECKPOINT)
        tables = {path for (path,) in await _rows(own, _TABLES) if path}  # One that is dropped meanwhile has none.
        blanks = await asyncio.to_thread(_blank_pages, pgdata, tables)
        dropped = tables - {path for (path,) in await _rows(own, _TABLES)}
        [(position,)] = await _rows(own, _POSITION)
    for other in others:
        with suppress(psycopg.OperationalError, TimeoutError):
            async with asyncio.timeout(30), await psycopg.AsyncConnection.connect(other, autocommit=True) as peer:
                if path := await _lost_commit(pgdata, peer, undecided):
                    return path
                [(reached,)] = await _rows(peer, _POSITION)
                lost: list[str] = []
                for path, head in await _rows(peer, _HEADS, [path for path, _ in blanks], [at for _, at in blanks]):
                    high, low = memoryview(head).cast("I") if head else (0, 0)
                    lost += [path] if 0 < high << 32 | low <= checkpoint else []
                if lost and (shortened := await _shortened(pgdata, timeline, reached, position)) is not None:
                    for path in lost:
                        if path.partition(".")[0] not in shortened | dropped:
                            return path
    return None


async def _rows(connection: psycopg.AsyncConnection[Any], query: str, *values: object) -> list[Any]:
    return await (await connection.execute(query, values)).fetchall()


async def _shortened(pgdata: Path, timeline: int, start: int, end: int) -> set[str] | None:
    """The tables that vacuum cut short in this part of the log, whose old pages a replica that is behind still has.

    None if the log no longer goes back that far.
    """
    if start >= end:
        return set()
    span = [f"--{name}={at >> 32:X}/{at & 0xFFFFFFFF:X}" for name, at in (("start", start), ("end", end))]
    options = ["--rmgr=Storage", f"--timeline={timeline}", f"--path={pgdata}", *span]
    process = await asyncio.create_subprocess_exec(
        programs.postgres_folder(pgdata) / "pg_waldump", *options, stdout=asyncio.subprocess.PIPE
    )
    try:
        records = (await process.communicate())[0].decode()
        return None if process.returncode else set(re.findall(r"TRUNCATE (\S+)", records))
    finally:
        await programs.kill(process)


async def _lost_commit(pgdata: Path, peer: psycopg.AsyncConnection[Any], undecided: int) -> str | None:
    """A file that says which transactions have committed, and lacks one. The checkpoint wrote all below `undecided`."""
    for file in pgdata.glob("pg_xact/[0-9A-F]*"):
        if (count := (undecided - int(file.name, 16) * _COMMITS_A_FILE) % (1 << 32)) < 1 << 31:
            [(theirs,)] = await _rows(
                peer,
                "SELECT pg_read_binary_file(%s, 0, %s, true)",
                path := f"pg_xact/{file.name}",
                _COMMITS_A_FILE // 4,
            )
            with suppress(FileNotFoundError):
                if _committed(theirs or b"", count) & ~_committed(file.read_bytes(), count):
                    return path
    return None


def _committed(states: bytes, count: int) -> int:
    """A bit for each of the first transactions whose state, of two bits, is 1."""
    bits, lower = int.from_bytes(states, "little"), (1 << 2 * min(count, _COMMITS_A_FILE)) // 3
    return bits & ~(bits >> 1) & lower


def _blank_pages(pgdata: Path, tables: set[str]) -> list[tuple[str, int]]:
    """The page after a file's last counts as blank. A file may be empty or missing only if it is not of `tables`."""
    found = {str(path.relative_to(pgdata)) for path in (*pgdata.glob("base/[0-9]*/*"), *pgdata.glob("global/*"))}
    blanks = []
    for path in found | tables:
        if _TABLE_FILE.fullmatch(os.path.basename(path)):
            end = 0
            for start, page in _pages(pgdata / path):
                blanks += [(path, start)] if page == _BLANK else []
                end = start + PAGE
            blanks += [(path, end)] if end or path.partition(".")[0] in tables else []
    return blanks

"""Looks for damage in a replica's tables, which the position of its log says nothing about.

PostgreSQL's checksums find a changed page, once something reads it. They take a page of zeros for an unused one, and a
file that is cut short for a short table. So those are compared with another replica's.
"""

from __future__ import annotations

import asyncio
import os
import re
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

import psycopg

from lookahead.cluster import programs
from lookahead.store.primary import DAMAGE_LOCK

REPORTS = f"pg_locks WHERE locktype = 'advisory' AND classid = 0 AND objid = {DAMAGE_LOCK}"
"""The sessions of gateways that have met damage."""

_PAGE = 8192
_BLANK = bytes(_PAGE)
_TABLE_FILE = re.compile(r"\d+(\.\d+)?")  # Not the maps of free space and of visibility, which are made again.
_CHECKPOINT = "SELECT (redo_lsn - '0/0')::bigint FROM pg_control_checkpoint()"
_HEADS = """
    SELECT path, pg_read_binary_file(path, start, 8, true) FROM unnest(%s::text[], %s::bigint[]) page (path, start)
"""


async def has_changed_page(login: str, gently: bool) -> bool:
    """A backup to nowhere checks every checksum. It may also fail for a passing reason."""
    pace = ["--checkpoint=spread", "--max-rate=32M"] if gently else ["--checkpoint=fast"]
    options = ["--target=blackhole", "--wal-method=none", "--no-manifest", "--no-estimate-size", *pace]
    command = [str(programs.postgres_folder() / "pg_basebackup"), *options, "--dbname", login]
    process = await asyncio.create_subprocess_exec(
        *command, env=os.environ | {"LC_ALL": "C"}, stderr=asyncio.subprocess.PIPE
    )
    try:
        return b"checksum error occurred" in (await process.communicate())[1]
    finally:
        await programs.kill(process)


async def rebuild_indexes(login: str) -> None:
    """A primary marks the index entries of rows that it has lost as dead, and its log takes that to the others."""
    async with await psycopg.AsyncConnection.connect(login, autocommit=True) as own:
        await own.execute("REINDEX SCHEMA CONCURRENTLY lookahead")
        await own.execute(f"SELECT pg_terminate_backend(pid, 5000) FROM {REPORTS}")


async def lost_page(pgdata: Path, login: str, others: Sequence[str]) -> str | None:
    """A file with a blank page that another replica has, as it was before this one's last checkpoint."""
    async with await psycopg.AsyncConnection.connect(login, autocommit=True) as own:
        [(checkpoint,)] = await (await own.execute(_CHECKPOINT)).fetchall()
    paths, starts = await asyncio.to_thread(_blank_pages, pgdata)
    for other in others:
        with suppress(psycopg.OperationalError, TimeoutError):
            async with asyncio.timeout(10), await psycopg.AsyncConnection.connect(other, autocommit=True) as peer:
                for path, head in await (await peer.execute(_HEADS, [paths, starts])).fetchall():
                    high, low = memoryview(head).cast("I") if head else (0, 0)
                    if 0 < high << 32 | low <= checkpoint:
                        return str(path)
    return None


def _blank_pages(pgdata: Path) -> tuple[list[str], list[int]]:
    """The page after a file's last counts as blank, unless the file is empty, as that of a dropped table is."""
    paths, starts = [], []
    for path in (*pgdata.glob("base/[0-9]*/*"), *pgdata.glob("global/*")):
        if _TABLE_FILE.fullmatch(path.name):
            with suppress(FileNotFoundError), path.open("rb", buffering=1 << 20) as file:
                start, blank = 0, []
                while len(page := file.read(_PAGE)) == _PAGE:
                    blank += [start] if page == _BLANK else []
                    start += _PAGE
                blank += [start] if start else []
                paths += [str(path.relative_to(pgdata))] * len(blank)
                starts += blank
    return paths, starts

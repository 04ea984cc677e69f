"""Finds and runs the server programs that the store needs."""

from __future__ import annotations

import asyncio
import os
import shutil
import sys
from pathlib import Path

from lookahead.core.errors import UsageError

_OLDEST_POSTGRES = 15
_CONDA = "`micromamba install -c conda-forge postgresql etcd`, and put its bin folder on PATH"


def postgres_folder() -> Path:
    """The folder of PostgreSQL's server programs: the one on PATH, else Debian's newest."""
    debian = sorted(Path("/usr/lib/postgresql").glob("[0-9][0-9]/bin"), reverse=True)
    debian = [folder for folder in debian if int(folder.parent.name) >= _OLDEST_POSTGRES]
    found = shutil.which("initdb", path=os.pathsep.join([_search_path(), *map(str, debian)]))
    if found is None:
        raise UsageError(
            f"the store needs PostgreSQL {_OLDEST_POSTGRES} or later, which is not installed: "
            f"run `sudo apt-get install postgresql`, or {_CONDA}"
        )
    return Path(found).resolve().parent


def etcd_program() -> str:
    found = shutil.which("etcd", path=_search_path())
    if found is None:
        raise UsageError(
            f"the store needs etcd, which is not installed: run `sudo apt-get install etcd-server`, or {_CONDA}"
        )
    return found


def _search_path() -> str:
    return os.pathsep.join([os.environ.get("PATH", os.defpath), os.path.dirname(sys.executable)])


def forget_outside_settings(keep_proxies: bool = False) -> None:
    """Drop variables that would point libpq, Patroni or etcd at another installation, or through a proxy."""
    for name in list(os.environ):
        if name.startswith(("PG", "PATRONI", "ETCD")) or (name.lower().endswith("_proxy") and not keep_proxies):
            del os.environ[name]


def is_running(process: asyncio.subprocess.Process | None) -> bool:
    return process is not None and process.returncode is None


async def kill(process: asyncio.subprocess.Process | None) -> None:
    if process is not None and process.returncode is None:
        process.kill()
        await process.wait()


async def succeeds(*command: str | Path) -> bool:
    """Run a program to its end, with its errors going to the node's log."""
    process = await asyncio.create_subprocess_exec(*command, stdout=asyncio.subprocess.DEVNULL)
    try:
        return await process.wait() == 0
    finally:
        await kill(process)

"""Finds and runs the server programs that the store needs."""

from __future__ import annotations

import asyncio
import functools
import os
import pwd
import re
import shutil
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

from lookahead.core.config import Config
from lookahead.core.errors import UsageError

_OLDEST_POSTGRES = 15
_DEBIAN = Path("/usr/lib/postgresql")
_CAP_DAC_READ_SEARCH = 1 << 2
_CONDA = "`micromamba install -c conda-forge postgresql etcd`, and put its bin folder on PATH"


def postgres_folder(*disks: Path) -> Path:
    """Find the folder of PostgreSQL's server programs: the first on PATH, else Debian's newest.

    Only the major version that made a disk can open it. So the first of `disks` that is not empty chooses the version.
    """
    for pgdata in disks:
        try:
            major = int((pgdata / "PG_VERSION").read_text())
        except (OSError, ValueError):
            continue
        if found := postgres_of_version(major):
            return found
        raise UsageError(
            f"{pgdata} was made by PostgreSQL {major}, which is not installed: run `sudo apt-get install "
            f"postgresql-{major}`, or put the bin folder of conda-forge's postgresql={major} on PATH"
        )
    if found := next(_installed(), None):
        return found
    raise UsageError(
        f"the store needs PostgreSQL {_OLDEST_POSTGRES} or later, which is not installed: "
        f"run `sudo apt-get install postgresql`, or {_CONDA}"
    )


def postgres_of_version(major: int) -> Path | None:
    return next((folder for folder in _installed() if major_version(folder) == major), None)


def store_disks(config: Config) -> list[Path]:
    """List the places of the replicas' disks. Those of other machines do not exist here."""
    return [Path(node.data, "postgres") for node in config.of_role("store")]


def _installed() -> Iterator[Path]:
    debian = sorted(_DEBIAN.glob("[0-9][0-9]/bin"), reverse=True)
    debian = [folder for folder in debian if int(folder.parent.name) >= _OLDEST_POSTGRES]
    for folder in [*_search_path().split(os.pathsep), *map(str, debian)]:
        if found := shutil.which("initdb", path=folder):
            yield Path(found).resolve().parent


@functools.cache
def major_version(folder: Path) -> int:
    said = subprocess.run([folder / "initdb", "--version"], capture_output=True, text=True).stdout
    return int(found[1]) if (found := re.search(r"\(PostgreSQL\) (\d+)", said)) else 0


def stand_in_for_root() -> pwd.struct_passwd:
    users = {user.pw_name: user for user in pwd.getpwall()}
    return users.get("postgres") or users["nobody"]


def leave_root(folder: str | Path) -> list[str]:
    """Return the start of a command that runs a program as an ordinary user, who is given `folder`.

    PostgreSQL refuses to run as root. That user may still read what lies in root's folders.
    """
    if os.geteuid() != 0:
        return []
    if shutil.which("setpriv") is None:
        raise UsageError("PostgreSQL needs setpriv to give up root: install util-linux, or start it as another user")
    user = stand_in_for_root()
    subprocess.run(["chown", "-R", f"{user.pw_uid}:{user.pw_gid}", folder], check=True)
    status = dict(line.split(":", 1) for line in Path("/proc/self/status").read_text().splitlines())
    # Containers withhold the narrower capability.
    capability = "+dac_read_search" if int(status["CapEff"], 16) & _CAP_DAC_READ_SEARCH else "+dac_override"
    identity = [f"--reuid={user.pw_uid}", f"--regid={user.pw_gid}", "--clear-groups"]
    # Without no_setuid_fixup, access(2) ignores the capability, and PostgreSQL cannot find its own programs.
    rights = [f"--inh-caps={capability}", f"--ambient-caps={capability}", "--securebits=+no_setuid_fixup"]
    return ["setpriv", *identity, *rights]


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

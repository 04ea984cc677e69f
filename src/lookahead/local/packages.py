"""`lookahead run --install`: a script gets its PEP 723 dependencies as it would on a runner."""

from __future__ import annotations

import os
import sys
from contextlib import suppress

from lookahead.core import wire
from lookahead.core.errors import UsageError, say
from lookahead.core.settings import state_folder


def install(script: str) -> dict[str, str]:
    """The changes to the environment. A child does the work, so that the script finds none of its imports."""
    reading, writing = os.pipe()
    if (child := os.fork()) == 0:
        try:
            os.write(writing, wire.pack(_install(script)))
        finally:
            os._exit(0)
    os.close(writing)
    with open(reading, "rb") as pipe:
        data = pipe.read()
    with suppress(ChildProcessError):  # SIGCHLD is being ignored.
        os.waitpid(child, 0)
    answer = wire.unpack(data) if data else "the installer was stopped: try again"
    if isinstance(answer, str):
        raise UsageError(answer)
    return dict(answer)


def use(changes: dict[str, str]) -> None:
    """For this process and its children: after the user's PYTHONPATH, and before what is installed."""
    if changes:
        *own, packages = map(os.path.abspath, changes["PYTHONPATH"].split(os.pathsep))
        first = int(not sys.flags.safe_path)  # Before that comes the script's folder.
        sys.path.insert(next(n for n, entry in enumerate(sys.path) if n >= first and entry not in own), packages)
        os.environ.update(changes)
        for name in list(sys.modules):  # The runtime has what it needs of these, and the script gets its own versions.
            if name.partition(".")[0] in ("cryptography", "_cffi_backend") and os.path.isdir(f"{packages}/cffi"):
                del sys.modules[name]


def suggest(script: str) -> None:
    """An import has failed."""
    with suppress(OSError), open(script, "rb") as file:
        if b"# /// script" in file.read():
            say("the script declares its dependencies: `lookahead run --install` installs them")


def _install(script: str) -> dict[str, str] | str:
    """Text says what went wrong."""
    import asyncio
    from pathlib import Path

    from lookahead.core.job import CannotInstall
    from lookahead.runner.dependencies import Installer, declared, environment, prune

    env = dict(os.environ)
    try:
        if not (requirements := os.path.isfile(script) and declared(Path(script).read_bytes())):
            return {}
        os.makedirs(state_folder(), 0o700, exist_ok=True)
        installer = Installer(installs := Path(state_folder(), "packages"), env)
        packages = asyncio.run(installer.install(requirements, env))
        prune(installs)
    except ModuleNotFoundError:
        return "--install needs two more packages: run `pip install uv packaging`"
    except (CannotInstall, OSError) as error:
        return str(error)
    return environment(packages, env) if packages else {}

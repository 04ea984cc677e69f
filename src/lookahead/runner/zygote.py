"""A warm interpreter: it imports once, and then forks a keeper and a script for each attempt.

    runner ── zygote ── keeper ── script ── its children
                           └───── its shadows, and children that lost their parent

Each keeper and each script has its own process group. The zygote never sees a run's arguments, trail or secrets: the
keeper reads them after the fork. It exits when the runner closes its socket, and the scripts forked from it go on.
"""

from __future__ import annotations

import gc
import importlib
import os
import signal
import socket
import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from typing import Any, NoReturn

from lookahead import dialects, transport
from lookahead.core import wire
from lookahead.runner import family, hiding, keeper, rehearsal, walls
from lookahead.runner.launch import Descriptors, Launch, Warmed, search_path
from lookahead.runner.sightings import Sightings
from lookahead.script import boot
from lookahead.script.files import stand_ins


def main(at_start: set[str]) -> NoReturn:
    """Takes the socket's descriptor and the modules to import from `sys.argv`. Python itself loaded `at_start`.

    A module whose name follows a "?" may be missing.
    """
    runner = socket.socket(fileno=int(sys.argv[1]))
    for number in keeper.GROUP_SIGNALS:
        signal.signal(number, signal.SIG_IGN)
    runner.send(wire.pack(_warm(sys.argv[2:], at_start)))
    signal.signal(signal.SIGCHLD, lambda *_: family.reap())  # If it were ignored, the scripts' CPU would go uncounted.
    while True:
        _, fds, _, _ = socket.recv_fds(runner, 1, len(Descriptors._fields))
        if not fds:
            _retire()
        if os.fork() == 0:
            runner.close()
            _attempt(Descriptors(*fds))
        for fd in fds:
            os.close(fd)


def _retire() -> NoReturn:
    with suppress(ChildProcessError):
        while os.getpid() == 1:  # Inside walls, the end of the first process would kill all the others.
            os.wait()
    os._exit(0)


def _warm(modules: list[str], at_start: set[str]) -> Warmed:
    forkable = True
    gc.disable()  # What it freed would leave holes in shared pages for the forks to fill.
    with _variables_read() as variables:
        boot.preload()
        for name in (*_runtime_modules(), *modules):
            try:
                importlib.import_module(name.removeprefix("?"))
            except Exception:
                forkable &= name.startswith("?")
    with _variables_read() as later:
        rehearsal.rehearse()
    variables.update(name for name in later if not rehearsal.is_read_by_each_client(name))
    transport.install()  # Until a run begins, the hooks do nothing. Setting them would take each script 3 MB.
    stand_ins.find_copies()
    gc.freeze()
    gc.enable()
    sys.stdout.flush()
    if "threading" in sys.modules:
        forkable &= sys.modules["threading"].active_count() == 1
    replaceable = (
        name
        for name, module in sys.modules.copy().items()
        if "." not in name and name not in at_start and _from_file(module)
    )
    return Warmed(tuple(variables), tuple(name for name in replaceable if name != "lookahead"), forkable)


def _runtime_modules() -> list[str]:
    """Those that a script or its shadow would import on demand."""
    found = (f"?{dialects.__name__}.{name[:-3]}" for name in os.listdir(dialects.__path__[0]) if name.endswith(".py"))
    return ["?lookahead.shadow.processes.snapshot", *sorted(name for name in found if not name.endswith("__"))]


def _from_file(module: object) -> bool:
    return getattr(getattr(module, "__spec__", None), "has_location", False)


@contextmanager
def _variables_read() -> Iterator[set[str]]:
    names: set[str] = set()
    kind: Any = type(os.environ)
    get: Callable[[Any, str], str] = kind.__getitem__

    def noting(environ: Any, name: str) -> str:
        names.add(os.fsdecode(name))
        return get(environ, name)

    kind.__getitem__ = noting
    try:
        yield names
    finally:
        kind.__getitem__ = get


def _attempt(fds: Descriptors) -> NoReturn:
    with open(fds.launch, "rb") as file:
        launch: Launch = wire.unpack(file.read())
    for target, fd in enumerate((fds.stdin, fds.stdout, fds.stderr)):
        os.dup2(fd, target)
        os.close(fd)
    seen = Sightings(tuple(name for name in launch.watched if name not in sys.modules))
    if launch.view:
        walls.enter(view := walls.View(*launch.view))
        new_folders = "/tmp", "/var/tmp", "/dev/shm", view.home
        launch = launch._replace(settings=launch.settings._replace(new_folders=new_folders))
    keeper.fork(fds.keeper, fds.place, (fds.agent, 0, 1, 2), launch, seen)
    os.close(fds.folder_lock)
    if launch.view:
        walls.drop_capabilities()
    else:
        hiding.hide(launch.hidden)
    _settle_in(launch)
    seen.watch()
    boot.execute(fds.agent, launch.job.script, launch.job.args, launch.settings, launch.trail)


def _settle_in(launch: Launch) -> None:
    """Make this process look as if Python had just started in the run's folder, with the run's environment."""
    os.chdir(launch.folder)
    os.environ.update(launch.env)
    if any(not os.path.isabs(entry) for entry in search_path(launch.env)):
        entries = dict.fromkeys(os.path.abspath(entry) for entry in search_path(launch.env))
        sys.path[1:] = [*entries, *(entry for entry in sys.path[1:] if entry not in entries)]
    for name in [name for name in sys.modules if name.partition(".")[0] in launch.shadowed]:
        del sys.modules[name]
    if launch.job.line_buffered:
        sys.stdout.reconfigure(line_buffering=True)  # type: ignore[union-attr]
    with suppress(KeyError):
        sys.modules["numpy.random"].seed()  # Unlike `random`, it does not reseed itself in a fork.

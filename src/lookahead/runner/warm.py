"""A runner's warm interpreters: which one a script may be forked from, and when to let one go."""

from __future__ import annotations

import asyncio
import os
import socket
import sys
import time
from collections import defaultdict
from collections.abc import Iterable
from contextlib import suppress
from functools import partial
from typing import NamedTuple

from lookahead.core import wire
from lookahead.core.job import READ_AT_START
from lookahead.core.waiting import wait_for
from lookahead.runner.enclosures import Enclosure, Enclosures
from lookahead.runner.launch import Descriptors, Warmed, search_path

IDLE_SECONDS = 600.0
MOST_INTERPRETERS = 8
START_SECONDS = 120.0
_ENTRY = """
import sys
at_start = set(sys.modules)
from lookahead.process import bytecode
bytecode.keep_for_this_package()
from lookahead.script import boot
boot.reserve_last_exit_handler()
from lookahead.runner import zygote
zygote.main(at_start)
"""


class CannotStart(Exception):
    """Python does not start with this environment."""


class _Recipe(NamedTuple):
    modules: tuple[str, ...]
    env: tuple[tuple[str, str], ...]
    installed: tuple[int, ...]
    enclosure: Enclosure | None


def _installed() -> tuple[int, ...]:
    """Changes when a package of this Python is installed or removed."""
    times = []
    for folder in sys.path:
        if folder.endswith(("site-packages", "dist-packages")):
            with suppress(OSError):
                times.append(os.stat(folder).st_mtime_ns)
    return tuple(times)


class Interpreter:
    """The runner's end of one zygote."""

    def __init__(
        self, link: socket.socket, process: asyncio.subprocess.Process, warmed: Warmed, enclosure: Enclosure | None
    ) -> None:
        self._link, self._process, self.warmed, self.enclosure = link, process, warmed, enclosure
        self.supply = enclosure.supplies.get(process) if enclosure else None

    @classmethod
    async def start(cls, modules: tuple[str, ...], env: dict[str, str], enclosure: Enclosure | None) -> Interpreter:
        start = partial(enclosure.start, writable=[enclosure.yard]) if enclosure else asyncio.create_subprocess_exec
        link, theirs = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        noise, noisy = os.pipe()  # A pipe, because `sys.stdout` remembers what kind of file it began with.
        with open(noise, "rb", buffering=0) as printed:
            with theirs, open(noisy, "wb"):
                process = await start(
                    *(sys.executable, "-c", _ENTRY, str(theirs.fileno()), *modules),
                    stdin=asyncio.subprocess.DEVNULL,
                    stdout=noisy,
                    stderr=noisy,
                    pass_fds=[theirs.fileno()],
                    env=env,
                    cwd="/",
                )
            link.setblocking(False)
            os.set_blocking(noise, False)
            try:
                answer = await wait_for(asyncio.get_running_loop().sock_recv(link, 1 << 17), START_SECONDS)
            except TimeoutError:
                process.kill()
                answer = b""
            said = printed.read() or b""
        if not answer:
            link.close()
            raise CannotStart(f"Python did not start: {said.decode(errors='replace').strip()[-2000:]}")
        warmed: Warmed = wire.unpack(answer)
        # What an import prints belongs in the output of each script that makes it.
        return cls(link, process, warmed._replace(forkable=warmed.forkable and not said), enclosure)

    @property
    def alive(self) -> bool:
        return self._process.returncode is None and self._link.fileno() >= 0

    async def fork(self, descriptors: Descriptors) -> None:
        while True:
            try:
                socket.send_fds(self._link, [b"!"], descriptors)
                return
            except BlockingIOError:
                await asyncio.sleep(0.01)

    def close(self) -> None:
        self._link.close()


class Interpreters:
    """None is started until a script needs it, so an idle runner is one small process."""

    def __init__(self, base_env: dict[str, str], enclosures: Enclosures | None = None) -> None:
        self._base_env, self._enclosures = base_env, enclosures
        self._started: dict[_Recipe, asyncio.Task[Interpreter]] = {}
        self._used: dict[_Recipe, float] = {}
        self._variables = defaultdict[str, set[str]](set)  # By team: those seen to be read by some import.

    async def pick(
        self,
        modules: tuple[str, ...],
        env: dict[str, str],
        own: Iterable[str],
        team: str = "",
        opened: str | None = None,
    ) -> Interpreter:
        """One that differs from a new Python with `env` only by its imports. `own` names the script's modules."""
        while True:
            recipe = self._recipe(modules, env, team, opened)
            interpreter = await self._get(recipe)
            warmed = interpreter.warmed
            self._variables[team].update(warmed.variables)
            if recipe != self._recipe(modules, env, team, opened):
                continue
            if not modules or (warmed.forkable and set(warmed.modules).isdisjoint(own)):
                return interpreter
            modules = ()

    def expire(self) -> None:
        """Let go of those that have been idle for long, and of the least recently used if there are too many."""
        for rank, recipe in enumerate(sorted(self._used, key=self._used.__getitem__, reverse=True)):
            idle = time.monotonic() - self._used[recipe]
            if self._started[recipe].done() and idle > (IDLE_SECONDS if rank < MOST_INTERPRETERS else 1.0):
                self._forget(recipe)

    def _recipe(self, modules: tuple[str, ...], env: dict[str, str], team: str, opened: str | None) -> _Recipe:
        early = {name: env[name] for name in env if name.startswith(READ_AT_START) or name in self._variables[team]}
        if "PYTHONPATH" in early:  # Relative entries mean the run's folder, and are added after the fork.
            early["PYTHONPATH"] = os.pathsep.join(filter(os.path.isabs, search_path(early)))
        base, enclosure = self._base_env, None
        if team and self._enclosures:
            base = self._enclosures.env
            is_ordinary = early.items() <= ({"PYTHONPATH": ""} | base).items()
            enclosure = self._enclosures.of(None if is_ordinary and opened is None else team, opened)
        return _Recipe(modules, tuple(sorted((base | early).items())), _installed(), enclosure)

    async def _get(self, recipe: _Recipe) -> Interpreter:
        task = self._started.get(recipe)
        if task and task.done() and (task.exception() or not task.result().alive):
            self._forget(recipe)
        if recipe not in self._started:
            starting = Interpreter.start(recipe.modules, dict(recipe.env), recipe.enclosure)
            self._started[recipe] = asyncio.create_task(starting)
        self._used[recipe] = time.monotonic()
        interpreter = await asyncio.shield(self._started[recipe])
        if recipe in self._used:
            self._used[recipe] = time.monotonic()
        return interpreter

    def _forget(self, recipe: _Recipe) -> None:
        del self._used[recipe]
        if not (task := self._started.pop(recipe)).exception():
            task.result().close()

"""From an assignment to a running process: the pinned code in a fresh folder, its packages, and a warm Python."""

from __future__ import annotations

import asyncio
import hmac
import logging
import os
import socket
import time
import zlib
from collections.abc import Awaitable, Callable, Iterable
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path
from typing import NamedTuple

from lookahead.agent.kin import Kin
from lookahead.core import bundle, memory_files, wire
from lookahead.core.config import Quota
from lookahead.core.job import MIB, CannotInstall, Job
from lookahead.core.nodes import Assign, Prepare
from lookahead.core.sealing import Seal
from lookahead.core.settings import MODULE
from lookahead.runner import dependencies, harvest, hiding, imports
from lookahead.runner.enclosed_kin import EnclosedKin
from lookahead.runner.enclosures import Enclosures, hand_over
from lookahead.runner.feeding import feed_thread
from lookahead.runner.folders import Folder, Folders
from lookahead.runner.launch import Descriptors, Launch, search_path
from lookahead.runner.pressure import Pressure
from lookahead.runner.projects import Project
from lookahead.runner.setup import Setup
from lookahead.runner.starts import Starts
from lookahead.runner.team_builds import installer_for
from lookahead.runner.warm import CannotStart, Interpreters

log = logging.getLogger(__name__)

BUNDLE_CACHE_BYTES = 1024 * MIB
_MOST_CACHED_PARTS = BUNDLE_CACHE_BYTES // 2 // bundle.PART_BYTES  # Of one folder.
# Where the runner was started: these would lead a script's tools to the operator's checkout.
_OF_THE_OPERATOR = (
    *("GIT_DIR", "GIT_WORK_TREE", "GIT_INDEX_FILE", "GIT_COMMON_DIR", "GIT_OBJECT_DIRECTORY", "GIT_PREFIX"),
    *("OLDPWD", "INIT_CWD", "UV_PROJECT", "npm_config_local_prefix"),
)

Fetch = Callable[[str], Awaitable[bytes | None]]
_Loaded = tuple[list[bundle.Entry], list[str]]  # A bundle's entries, and the hashes of its parts.


class Process(NamedTuple):
    """The runner's ends of a script's descriptors. None of them blocks."""

    keeper: socket.socket
    agent: socket.socket
    pipes: dict[int, int]  # By stream.
    shipped: harvest.Inventory
    kin: Kin


class _Ready(NamedTuple):
    shipped: harvest.Inventory
    env: dict[str, str]
    libraries: imports.Plan
    own: set[str]  # The names of the script's own modules.


class Workshop:
    def __init__(self, setup: Setup) -> None:
        node, membership = setup.node, setup.membership
        self._only_team, self.has_walls, self.has_moat = membership.identity.team, False, False
        data, self.folders = Path(node.data), Folders(membership.paths_salt)
        self._seal = Seal(hmac.digest(membership.key.encode(), b"cached folders", "sha256"))
        self._hidden = hiding.secret_places(setup)
        self._bundles = data / "bundles"
        self._packages = data / "packages"
        self._bundles.mkdir(0o700, parents=True, exist_ok=True)
        self._base_env = {name: value for name, value in os.environ.items() if name not in _OF_THE_OPERATOR}
        self._base_env["PYTHONHASHSEED"] = "0"
        ceilings = (str(self.folders.root), self._base_env.get("GIT_CEILING_DIRECTORIES"))
        self._base_env["GIT_CEILING_DIRECTORIES"] = os.pathsep.join(filter(None, ceilings))
        builder = dependencies.Builder(partial(hiding.hide, self._hidden))
        self._own_installer = dependencies.Installer(self._packages, self._base_env, builder)
        self._installers: dict[tuple[str, str | None], dependencies.Installer] = {}  # By team and opened networks.
        secrets = [path for path in (setup.secret_file, *setup.other_nodes) if path]
        self.enclosures = Enclosures(data, self.folders, secrets, self._base_env)
        common = data.parent if data.name == node.name and os.access(data.parent, os.W_OK) else data
        self.pressure = Pressure(common / f".runners-2-{zlib.crc32(socket.gethostname().encode()):08x}", data=data)
        self.starts = Starts(setup.neighbours, self.pressure.cores)
        self.interpreters = Interpreters(self._base_env, self.enclosures)

    async def try_walls(self) -> None:
        """Find out whether scripts can be kept apart on this machine, and from its network."""
        obstacle, to_moat = await asyncio.gather(self.enclosures.obstacle(None), self.enclosures.obstacle(""))
        whose = f"team {self._only_team}" if self._only_team else "no team"
        if obstacle:
            log.warning("this runner cannot keep scripts apart (%s), so it takes only runs of %s", obstacle, whose)
        elif to_moat:
            log.warning(
                "this runner cannot keep teams from its network (%s). If gateways ask that, it takes only runs of %s",
                *(to_moat, whose),
            )
        self.has_walls, self.has_moat = not obstacle, not (obstacle or to_moat)

    async def start(self, assign: Assign, claimed: Folder, fetch: Fetch, before_fork: Callable[[], None]) -> Process:
        """Raises `CannotStart`, `CannotInstall`, `BadBundle` or `OSError`."""
        store_lead = None if assign.store_time is None else assign.store_time - time.monotonic()
        folder = claimed.path
        job, env = assign.job, dict(assign.env)
        if job.team == self._only_team and not self.has_walls:
            job = job._replace(team="")
        opened = None if job.team == self._only_team and not self.has_moat else assign.opened
        if env.get("PYTHONHASHSEED") in ("", "random"):  # Every attempt must have the same.
            env["PYTHONHASHSEED"] = str(zlib.crc32(assign.run.encode()))
        shipped, env, libraries, own = await self._get_ready(job, env, folder, fetch, opened)
        quotas = {name: wire.fit(Quota, fields) for name, fields in assign.quotas.items()}
        settings = job.settings(assign.run, quotas)._replace(
            loopback_is_remote=not assign.local,
            private=tuple(assign.env),
            store_lead=store_lead,
            is_alone=assign.is_alone and bool(job.team),
        )
        with ExitStack() as theirs, ExitStack() as ours:
            place = await self.starts.place(theirs, job.team)
            interpreter = await self.interpreters.pick(libraries.warm, env, own, job.team, opened)
            shadowed = tuple(own.intersection(interpreter.warmed.modules))
            launch = Launch(
                str(folder),
                job._replace(stdin=b""),
                env,
                settings,
                assign.trail,
                shadowed,
                libraries.watched,
            )
            if enclosure := interpreter.enclosure:
                claimed.move_into(enclosure.yard)
                launch = launch._replace(view=(*enclosure.view_for(claimed.locked, folder.parent, job.memory_limit),))
                lock = _memory_file(b"", theirs)  # The descriptor of a folder would lead out through the walls.
            else:
                launch, lock = launch._replace(hidden=self._hidden), claimed.lock
            keeper, agent = socket.socketpair(), socket.socketpair()
            keeper[0].setsockopt(socket.SOL_SOCKET, socket.SO_PASSCRED, True)
            for near, far in (keeper, agent):
                ours.enter_context(near).setblocking(False)
                theirs.enter_context(far)
            out, err = _pipe(ours, theirs), _pipe(ours, theirs)
            told, stdin = _memory_file(wire.pack(launch), theirs), _memory_file(job.stdin, theirs)
            before_fork()
            await interpreter.fork(
                Descriptors(told, place, lock, keeper[1].fileno(), agent[1].fileno(), stdin, out[1], err[1])
            )
            ours.pop_all()
        kin = EnclosedKin(interpreter.supply) if enclosure else Kin()
        return Process(keeper[0], agent[0], {1: out[0], 2: err[0]}, shipped, kin)

    async def prepare(self, asked: Prepare, fetch: Fetch) -> None:
        """A failure is left for a real attempt to report."""
        with suppress(CannotStart, CannotInstall, bundle.BadBundle, OSError):
            claimed = self.folders.claim_any()
            try:
                await self._get_ready(asked.job, asked.env, claimed.path, fetch, "")
            finally:
                await self.folders.release(claimed)

    async def _get_ready(self, job: Job, env: dict[str, str], folder: Path, fetch: Fetch, opened: str | None) -> _Ready:
        """All that takes long, and so must not hold a place among the scripts that are starting."""
        env, script = env | {"PWD": str(folder)}, folder / job.script
        shipped, entries = await self._unpack(job, folder, fetch)
        if job.team and not script.resolve().is_relative_to(folder):
            raise CannotStart(f"{job.script} is a link to a file outside the folder that was shipped")
        module = "".join(job.args[:1]) if job.script == MODULE else ""
        base = self.enclosures.env if job.team else self._base_env
        places = (*search_path(base | env), *job.search_path)
        own_path = [str(script.parent), *(str(folder / entry) for entry in places)]
        requirements = [] if module else dependencies.declared(script.read_bytes())
        project = await asyncio.to_thread(Project, entries, job.project) if job.project else None
        # The top of a project may hold folders that are named like libraries, so it comes after those.
        env |= _searching([place for place in job.search_path if place != "."], base | env)
        if packages := await self._installer(job.team, opened).install(requirements, env, job.batch, project):
            env |= dependencies.environment(packages, base | env)
        env |= _searching([place for place in job.search_path if place == "."], base | env)
        own = {name for path in own_path if Path(path).is_relative_to(folder) for name in _modules_in(path)}
        enclosure = self.enclosures.of(job.team, opened) if job.team else None

        def may_read(path: str) -> bool:
            return not enclosure or Path(os.path.realpath(path)).is_relative_to(folder) or enclosure.shows(path)

        libraries = await asyncio.to_thread(imports.plan, str(script), own_path, job.imports, module, may_read)
        await self.interpreters.pick(libraries.warm, env, own, job.team, opened)
        return _Ready(shipped, env, libraries, own)

    def _installer(self, team: str, opened: str | None) -> dependencies.Installer:
        if team and (team, opened) not in self._installers:
            self._installers[team, opened] = installer_for(team, opened, self.enclosures, self._base_env)
        return self._installers[team, opened] if team else self._own_installer

    def prune(self) -> None:
        """Keep the caches within their limits. It blocks."""
        self.folders.sweep()
        kept = 0
        for status, path in _newest_first(self._bundles):
            kept += status.st_size
            if kept > BUNDLE_CACHE_BYTES or time.time() - status.st_mtime > dependencies.UNUSED_SECONDS:
                path.unlink(missing_ok=True)
        for packages in self._packages, *self.enclosures.teams.glob("*/packages"):
            dependencies.prune(packages)

    async def _unpack(self, job: Job, folder: Path, fetch: Fetch) -> tuple[harvest.Inventory, list[bundle.Entry]]:
        entries, parts = await self._load(job.bundle, fetch)
        files = (entry.path for entry in entries if entry.data is not None)
        if job.script != MODULE and os.fsencode(job.script) not in files:
            raise CannotStart(f"{job.script} is not in the folder that was shipped")
        loading = (self._load(part, fetch, may_cache=len(parts) <= _MOST_CACHED_PARTS) for part in parts)
        return await feed_thread(loading, partial(_write, entries, folder, bool(job.team))), entries

    async def _load(self, name: str, fetch: Fetch, may_cache: bool = True) -> _Loaded:
        cached = self._bundles / name
        try:
            loaded = await asyncio.to_thread(lambda: self._read(cached.read_bytes(), name))
            os.utime(cached)
        except (OSError, bundle.BadBundle):  # Not there, or left half written by a crash.
            if (data := await fetch(name)) is None:
                raise CannotStart("the store no longer has the script's folder: submit it under a new run id") from None
            loaded = await asyncio.to_thread(self._read, data, name)
            if may_cache:
                with suppress(OSError):
                    await asyncio.to_thread(lambda: cached.write_bytes(self._seal.close(name, data)))
        return loaded

    def _read(self, stored: bytes, name: str) -> _Loaded:
        return bundle.read_with_parts(self._seal.open_bundle(name, stored), name)


def _searching(places: list[str], env: dict[str, str]) -> dict[str, str]:
    """The change to `env` that adds these to the search path. They are relative, so runs can share a warm Python."""
    return {"PYTHONPATH": os.pathsep.join([*search_path(env), *places])} if places else {}


def _write(entries: list[bundle.Entry], folder: Path, is_enclosed: bool, parts: Iterable[_Loaded]) -> harvest.Inventory:
    bundle.unpack(entries, str(folder), (part for part, _ in parts))
    if is_enclosed:
        hand_over(folder.parent)
    return harvest.inventory(folder)


def _modules_in(folder: str) -> list[str]:
    """The names that an import could find in this folder ahead of an installed module."""
    try:
        names = os.listdir(folder)
    except OSError:
        return []
    files = [name.partition(".")[0] for name in names if name.endswith((".py", ".pyc", ".so"))]
    return files + [name for name in names if os.path.isfile(os.path.join(folder, name, "__init__.py"))]


def _newest_first(folder: Path) -> list[tuple[os.stat_result, Path]]:
    cached = folder.glob("[0-9a-f]" * 64 + "*")  # The folder may have other programs' files too.
    return sorted(((path.stat(), path) for path in cached), key=lambda item: -item[0].st_mtime)


def _pipe(ours: ExitStack, theirs: ExitStack) -> tuple[int, int]:
    reading, writing = os.pipe()
    ours.callback(os.close, reading)
    theirs.callback(os.close, writing)
    os.fchmod(writing, 0o666)  # So that /dev/stdout can be opened by a script that runs as another user.
    os.set_blocking(reading, False)
    return reading, writing


def _memory_file(data: bytes, stack: ExitStack) -> int:
    """A file that is on no disk, since a launch holds the run's secrets."""
    fd = memory_files.create("lookahead")
    stack.callback(os.close, fd)
    with open(fd, "wb", closefd=False) as file:
        file.write(data)
        file.seek(0)
    return fd

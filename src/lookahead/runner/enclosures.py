"""Keeps teams' code apart from the runner and from other runs. `walls` does the work in the kernel.

    runner ── walls ── zygote ── walls ── keeper ── script
           └─ walls ── uv, and the builds of a team's packages

A zygote may load a team's packages, or obey its variables, so it is enclosed too. It sees the system's programs, that
team's packages, and a *yard*: a folder into which the runner moves the folder of each run that is forked from it. A
zygote that has loaded nothing of any team's serves them all. A script sees the same less the yard, and its own folder.

Where teams are kept from the runner's network, the outer walls stand in a `moat`, and no two teams share a zygote.

The runner follows no link in a folder that has been in a yard, or that a build could write.
"""

from __future__ import annotations

import asyncio
import errno
import functools
import hashlib
import marshal
import os
import re
import resource
import sys
import tempfile
import weakref
from collections.abc import Iterable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any

import lookahead
from lookahead.core import memory_files
from lookahead.core.errors import UsageError
from lookahead.runner import cgroups, moat, walls
from lookahead.runner.enclosed_kin import SocketSupply
from lookahead.runner.folders import Folder, Folders
from lookahead.runner.walls import View

SHARED, _SHOWN = "LOOKAHEAD_SHARED_FOLDERS", "LOOKAHEAD_READ_ONLY_FOLDERS"  # An operator's additions to every view.
_SYSTEM = ("/usr", "/bin", "/sbin", "/lib", "/lib32", "/lib64", "/etc", "/etc/resolv.conf", "/sys", "/nix/store")
_SETTINGS_OF_SERVICES = ("/etc/systemd", "/etc/default", "/etc/sysconfig", "/etc/lookahead")
_NAMING_PATHS = (_SHOWN, "PATH", "PYTHONPATH", "LD_LIBRARY_PATH", "SSL_CERT_FILE", "SSL_CERT_DIR", "REQUESTS_CA_BUNDLE")
# These say how to run programs on this machine. Any other variable of the runner's may be an operator's credential.
_INHERITED = re.compile(
    "|".join(_NAMING_PATHS)
    + "|LANG|LANGUAGE|TZ|TZDIR|GIT_CEILING_DIRECTORIES|(?i:(https?|no)_proxy)|(OMP|OPENBLAS|MKL)_NUM_THREADS"
    + "|OPENBLAS_(CORETYPE|L2_SIZE)|LC_(ALL|COLLATE|CTYPE|MESSAGES|MONETARY|NUMERIC|TIME)"
    + "|PYTHON(HOME|HASHSEED|UTF8|IOENCODING|UNBUFFERED|DONTWRITEBYTECODE|PYCACHEPREFIX|NOUSERSITE|SAFEPATH|WARNINGS)"
)
_NEW_CGROUPS = 0x2000000
_TRIAL = "from lookahead.runner import walls; walls.enter(walls.View(())); print('enclosed')"


class Enclosure:
    """What one team's programs see, or those that serve all teams."""

    def __init__(self, view: View, yard: Path, env: dict[str, str], opened: str | None) -> None:
        """With `opened`, which is as in `core.addresses`, each command gets a network of its own."""
        self._view, self.yard, self._env, self._opened = view, yard, env, opened
        self.supplies = weakref.WeakKeyDictionary[asyncio.subprocess.Process, SocketSupply]()  # Of those networks.

    def shows(self, path: str) -> bool:
        return _is_within(os.path.realpath(path), [*self._view.shown, *dict(self._view.writable)])

    async def start(
        self, *command: str, writable: Iterable[Path | str], env: dict[str, str], cwd: str, **options: Any
    ) -> asyncio.subprocess.Process:
        """Start a command inside, where it may change these folders. `options` are those of a subprocess."""
        view = self._view._replace(writable=(*self._view.writable, *((str(path), str(path)) for path in writable)))
        with open(memory_files.create("lookahead"), "w+b") as order:
            marshal.dump((tuple(view), _system_call_filter(), list(command), env, cwd), order)
            order.seek(0)
            options["pass_fds"] = [order.fileno(), *options.get("pass_fds", ())]
            python = functools.partial(asyncio.create_subprocess_exec, sys.executable, env=self._env, cwd="/")
            if self._opened is None:
                return await python("-I", "-S", walls.__file__, str(order.fileno()), **options)
            with (supply := SocketSupply()).far_end as far_end:
                options["pass_fds"].append(far_end.fileno())
                arguments = str(order.fileno()), str(far_end.fileno()), self._opened
                process = await python("-P", "-m", moat.__name__, *arguments, **options)
            self.supplies[process] = supply
            return process

    def view_for(self, folder: Path, seen_at: Path, memory_limit: int | None) -> View:
        """Return what a script sees whose folder is in the yard."""
        writable = (*self._view.writable, (str(folder), str(seen_at)))
        covered = tuple(path for path in self._view.covered if _is_within(str(seen_at), [path]))
        inner = tuple(path for path in self._view.shown if _is_within(path, covered))
        shown = *_outermost(self._view.shown), *inner
        return View(shown, writable, covered, scratch_bytes=int(memory_limit or 0), most_tasks=_room_for_tasks() // 2)


class Enclosures:
    def __init__(self, data: Path, folders: Folders, secrets: Sequence[str], env: dict[str, str]) -> None:
        """`data` is the runner's own folder, `secrets` are the nodes' folders and files, and `env` is its own."""
        self.teams, self._folders = data.resolve() / "teams", folders
        self._yards: Folder | None = None
        self.env = {name: value for name, value in env.items() if _INHERITED.fullmatch(name)}
        self._shared = [os.path.abspath(path) for path in env.get(SHARED, "").split(os.pathsep) if path]
        for path in map(os.path.realpath, self._shared):
            if path == "/" or not os.path.isdir(path):
                raise UsageError(f"${SHARED} names {path}: list existing folders below /, with colons between them")
        self._wanted, self._secrets = _wanted_paths(self.env), [str(data), str(folders.root), *secrets]
        self._view, self._stamps = _common_view(self._wanted, self._shared, self._secrets), list[tuple[int, ...]]()
        self.env["HOME"] = self._view.home
        self._made: dict[tuple[str | None, str | None], Enclosure] = {}

    def folder_of(self, team: str) -> Path:
        """Return the folder in which the runner keeps a team's packages and caches."""
        folder = self.teams / hashlib.sha256(team.encode()).hexdigest()[:32]
        folder.mkdir(0o700, parents=True, exist_ok=True)
        return folder

    def of(self, team: str | None, opened: str | None) -> Enclosure:
        """Return a team's enclosure, or with None, the one into which nothing of any team's is loaded."""
        # A mount follows the folder that it was made of, so one that has been replaced needs new walls.
        stamps = list(map(_stamp, (*self._wanted, *self._shared, *self._view.shown)))
        if stamps != self._stamps:
            self._view, self._stamps, self._made = _common_view(self._wanted, self._shared, self._secrets), stamps, {}
        if (team, opened) not in self._made:
            self._made[team, opened] = self._make(team, opened)
        return self._made[team, opened]

    def _make(self, team: str | None, opened: str | None) -> Enclosure:
        self._yards = self._yards or self._folders.claim_any()
        view, yard = self._view, self._yards.locked / "common"
        if team is not None:
            folder = self.folder_of(team)
            view, yard = view._replace(shown=(*view.shown, str(folder / "packages"))), yard.with_name(folder.name)
            _make_readable(folder / "packages")
        _make_readable(yard)
        if opened is not None and os.path.exists(moat.RESOLVER_FILE):
            text = moat.resolver_settings().encode()
            settings = yard.with_name(hashlib.sha256(text).hexdigest())
            if not settings.exists() or settings.read_bytes() != text:
                settings.write_bytes(text)
                settings.chmod(0o644)
            view = view._replace(replaced=((str(settings), os.path.realpath(moat.RESOLVER_FILE)),))
        return Enclosure(view, yard, self.env, opened)

    async def close(self) -> None:
        if self._yards:
            await self._folders.release(self._yards)

    async def obstacle(self, opened: str | None) -> str | None:
        """Try both kinds of walls, in a moat if `opened` asks for one, and return why that fails, if it does."""
        command = ["/bin/sh", "-c", '"$0" -c "$1" | cat', sys.executable, _TRIAL]  # `cat` waits for the inner process.
        pipes = {"stdout": asyncio.subprocess.PIPE, "stderr": asyncio.subprocess.STDOUT}
        try:
            trial = await Enclosure(self._view, Path(), self.env, opened).start(
                *command, writable=(), env=self.env, cwd="/", **pipes
            )
        except (OSError, RuntimeError) as error:  # The latter if libseccomp is missing.
            return str(error)
        said = (await trial.communicate())[0].decode(errors="replace").strip().rpartition("\n")[2]
        return None if said == "enclosed" else said or f"the trial ended with {trial.returncode}"


def hand_over(folder: Path | str) -> None:
    """Make a folder and all in it belong to the user who is inside the walls. It blocks."""
    if os.geteuid() == 0:
        for _, folders, files, parent in os.fwalk(folder):
            for name in (*folders, *files):
                os.chown(name, walls.NOBODY, walls.NOBODY, dir_fd=parent, follow_symlinks=False)
        os.chown(folder, walls.NOBODY, walls.NOBODY)


def _make_readable(folder: Path) -> None:
    folder.mkdir(exist_ok=True)
    folder.chmod(0o755)


def _stamp(path: str) -> tuple[int, ...]:
    with suppress(OSError):
        found = os.stat(path)
        return found.st_dev, found.st_ino
    return ()


def _wanted_paths(env: dict[str, str]) -> list[str]:
    """Return those of the system, of this Python, and of what the runner's variables name."""
    import uv

    python = (sys.prefix, sys.base_prefix, *sys.path[not sys.flags.safe_path :], *lookahead.__path__, uv.find_uv_bin())
    named = [path for name in _NAMING_PATHS for path in env.get(name, "").split(os.pathsep)]
    return [os.path.normpath(path) for path in (*_SYSTEM, *python, *named) if os.path.isabs(path)]


def _common_view(wanted: list[str], to_share: list[str], secrets: list[str]) -> View:
    """Show these paths as they are now, less any secrets that lie within them."""
    shown = {form for path in filter(os.path.exists, wanted) for form in _with_links(path)} - {"/"}
    shared = []
    for *links, folder in map(_with_links, filter(os.path.isdir, to_share)):
        shown.update(links)
        shared.append(folder)
    covered = set()
    for secret in map(os.path.realpath, filter(os.path.exists, (*secrets, *_SETTINGS_OF_SERVICES))):
        folder, name = (secret, "") if os.path.isdir(secret) else os.path.split(secret)  # A file may be replaced.
        if folder in shared:
            raise UsageError(f"${SHARED} names {folder}, which scripts must not see: share another folder")
        if _is_within(folder, [*shown, *shared]):
            covered.add(folder)
        if folder in shown:
            shown.remove(folder)
            shown.update(entry.path for entry in os.scandir(folder) if name not in entry.name)
    shown -= covered

    def is_needed(path: str) -> bool:
        nearest = next((str(above) for above in Path(path).parents if str(above) in shown | covered), None)
        return nearest not in shown

    return View(tuple(sorted(filter(is_needed, shown))), tuple((path, path) for path in shared), tuple(covered))


def _with_links(path: str) -> list[str]:
    """Return where a path really is, and the symbolic links that lead there."""
    for part in (*reversed(Path(path).parents), Path(path)):
        if part.is_symlink():
            onward = os.path.normpath(part.parent / part.readlink() / Path(path).relative_to(part))
            return [str(part), *_with_links(onward)]
    return [path]


def _is_within(path: str, folders: Iterable[str]) -> bool:
    return f"{path}/".startswith(tuple(f"{folder}/" for folder in folders))


@functools.lru_cache(maxsize=256)
def _outermost(paths: tuple[str, ...]) -> tuple[str, ...]:
    return tuple(path for path in paths if not _is_within(os.path.dirname(path), paths))


@functools.cache
def _room_for_tasks() -> int:
    """Return how many processes and threads this runner and its scripts may have in all."""
    limits = [int(Path("/proc/sys/kernel", name).read_text()) for name in ("pid_max", "threads-max")]
    limits += (limit for limit in resource.getrlimit(resource.RLIMIT_NPROC) if limit > 0)
    return int(min(*limits, cgroups.Cgroups().processes().size))


@functools.cache
def _system_call_filter() -> bytes:
    """Refuse what namespaces do not keep apart for one user: the kernel's keyrings, and control groups."""
    import pyseccomp as seccomp

    rules, refuse = seccomp.SyscallFilter(seccomp.ALLOW), seccomp.ERRNO(errno.EPERM)
    for name in "add_key", "keyctl", "request_key", "syslog":
        rules.add_rule(refuse, name)
    for name in "clone", "unshare":
        rules.add_rule(refuse, name, seccomp.Arg(0, seccomp.MASKED_EQ, _NEW_CGROUPS, _NEW_CGROUPS))
    rules.add_rule(seccomp.ERRNO(errno.ENOSYS), "clone3")  # Its flags cannot be checked. The C library uses `clone`.
    with tempfile.TemporaryFile() as file:
        rules.export_bpf(file)
        file.seek(0)
        return file.read()

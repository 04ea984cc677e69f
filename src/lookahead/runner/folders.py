"""The fresh folder of each attempt.

Tools such as git, pytest, npm and dotenv search upward for a project, and a cluster's own folder is often inside
one. So runs' folders are made directly in a system folder that has no project above it, normally /var/tmp.

A run's folder has the same path on every runner, because scripts put paths in their output and their prompts, and
a replay has to match. A lock says which attempt a folder is for.

Runners on one machine also share the paths that `tempfile` gives a run. So if an earlier attempt does not let go, as
when its runner is paused, the next one ends all its processes before it starts.
"""

from __future__ import annotations

import asyncio
import fcntl
import hmac
import logging
import os
import shutil
import signal
import stat
import time
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from lookahead.core.nodes import TRYOUT
from lookahead.core.settings import RUN_FOLDER_PREFIX as _PREFIX
from lookahead.process import proc
from lookahead.runner import family

log = logging.getLogger(__name__)

CHOICE = "LOOKAHEAD_RUN_FOLDERS"
_PLACES = ("/var/tmp", "/tmp", "/dev/shm")  # The first is on a disk, where the others may be in memory.
_PAUSES = 0.05, 0.1, 0.2, 0.4, 0.5, 0.0  # Seconds for an attempt that has just been cut off to let go.
_LABEL = "user.lookahead"  # A folder's attribute: its attempt's epoch, and its keeper's id, birth and host.
_DYING_SECONDS = 10.0
_PROJECT_MARKS = (
    *(".git", ".hg", ".svn", ".jj", ".bzr", ".dvc", ".env", ".envrc", ".editorconfig", ".python-version", ".venv"),
    *("pyproject.toml", "setup.py", "setup.cfg", "tox.ini", "pytest.ini", "conftest.py", "ruff.toml", ".ruff.toml"),
    *("uv.toml", "package.json", "node_modules", "tsconfig.json", "Cargo.toml", "go.mod", "go.work", "Gemfile"),
)


@dataclass
class Folder:
    locked: Path
    lock: int  # Held by the runner and by the script's keeper, so until no process can write here.

    def move_into(self, parent: Path) -> None:
        """Move it there under a new name, which frees its path for the run's next attempt."""
        self.locked = self.locked.rename(parent / os.urandom(10).hex())

    def label(self, epoch: int, keeper: tuple[int, ...]) -> None:
        """Let a later attempt end this keeper's processes and take the path. With no identity, forbid that."""
        with suppress(OSError):  # On a disk without attributes, the later attempt gets another path.
            os.setxattr(self.lock, _LABEL, b"%d %d %d " % (epoch, *keeper) + _host() if keeper else b"")

    @property
    def path(self) -> Path:
        return self.locked / "script"


class Folders:
    def __init__(self, key: bytes) -> None:
        """`key` is the cluster's, so that other clusters and other users have other names for the same run id."""
        self._key, self.root = key, choose_root()

    async def claim(self, run: str, epoch: int) -> Folder:
        """Its `path` does not exist yet. It is another path only if an attempt on this machine has to live on."""
        name = _PREFIX + hmac.digest(self._key, run.encode(), "sha256").hex()[:20]
        spare = f"{name}-{epoch}-{os.urandom(4).hex()}"
        pauses = (0.0, 0.0) if epoch == TRYOUT else _PAUSES
        for choice, pause in [*((name, pause) for pause in pauses), (spare, 0.0)]:
            with suppress(FileExistsError):
                (self.root / choice).mkdir(0o700)
            if folder := await asyncio.to_thread(_lock, self.root / choice):  # On a busy machine a try can take 40 ms.
                if not os.listdir(folder.lock):
                    return folder
                await self.release(folder)
            else:
                await asyncio.sleep(pause)
                if pause == max(_PAUSES):
                    await asyncio.to_thread(_evict, self.root / name, epoch)
        raise OSError(f"cannot get an empty folder in {self.root}")

    def claim_any(self) -> Folder:
        """Return a new folder that belongs to no run."""
        while True:
            (path := self.root / (_PREFIX + os.urandom(10).hex())).mkdir(0o700)
            if folder := _lock(path):  # Unless another runner has just swept it away.
                return folder

    async def release(self, folder: Folder) -> None:
        await asyncio.shield(asyncio.to_thread(_delete, folder))

    def sweep(self) -> None:
        """Delete what this user's runners that died have left. It blocks."""
        for path in self.root.glob(f"{_PREFIX}{'[0-9a-f]' * 20}*"):
            if folder := _lock(path):
                _delete(folder)


def choose_root() -> Path:
    """The first place that has no project at or above it. A machine's own choice comes before the usual ones."""
    chosen = [os.environ[CHOICE]] if os.environ.get(CHOICE) else []
    places = [Path(place).resolve() for place in (*chosen, *_PLACES)]
    usable = [place for place in places if place.is_dir() and os.access(place, os.W_OK | os.X_OK)] or places
    root = min(usable, key=lambda place: (_project_mark(place) is not None, _forbids_programs(place)))
    if chosen and root != places[0]:
        log.warning("$%s is not used: it must be a writable folder with no project at or above it", CHOICE)
    if mark := _project_mark(root):
        log.warning("scripts' tools may find %s: move it, or set $%s to a folder that is not below it", mark, CHOICE)
    return root


def _project_mark(place: Path) -> Path | None:
    marks = (folder / name for folder in (place, *place.parents) for name in _PROJECT_MARKS)
    return next(filter(os.path.lexists, marks), None)


def _forbids_programs(place: Path) -> bool:
    return place.is_dir() and bool(os.statvfs(place).f_flag & os.ST_NOEXEC)


def _lock(path: Path) -> Folder | None:
    """None if it is in use, or is not this user's own private folder."""
    try:
        fd = os.open(path, os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW)
    except (FileNotFoundError, PermissionError, NotADirectoryError):
        return None
    with suppress(BlockingIOError, FileNotFoundError):
        if (status := os.fstat(fd)).st_uid == os.getuid():
            fcntl.flock(fd, fcntl.LOCK_EX | fcntl.LOCK_NB)
            if os.path.samestat(status, path.lstat()):  # Its last holder may have deleted it.
                return Folder(path, fd)
    os.close(fd)
    return None


def _evict(path: Path, epoch: int) -> None:
    """End the processes of an attempt before this `epoch` that has the folder, and move that away."""
    with suppress(OSError, ValueError):
        label = os.getxattr(path, _LABEL, follow_symlinks=False)
        *numbers, host = label.split(b" ", 3)
        its_epoch, keeper, born = map(int, numbers)
        if its_epoch >= epoch or host != _host() or path.lstat().st_uid != os.getuid():
            return
        deadline = time.monotonic() + _DYING_SECONDS
        while proc.identity(keeper) == (keeper, born) and (alive := list(filter(_lives, family.descendants(keeper)))):
            if time.monotonic() > deadline:
                return
            for pid in alive:
                with suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGKILL)
            time.sleep(0.005)
        if os.getxattr(path, _LABEL, follow_symlinks=False) == label:
            path.rename(_unused_beside(path))


def _host() -> bytes:
    """On a disk that hosts share, another's process id means nothing here, and its script would live on."""
    return os.fsencode(os.uname().nodename)


def _lives(pid: int) -> bool:
    return proc.status(pid)[:1] not in ([], [b"Z"])


def _unused_beside(path: Path) -> Path:
    return path.with_name(_PREFIX + os.urandom(10).hex())


def _is_still_there(folder: Folder) -> bool:
    """Once it is gone, the next attempt may make another at its path."""
    try:
        return os.path.samestat(os.fstat(folder.lock), folder.locked.lstat())
    except FileNotFoundError:
        return False


def _delete(folder: Folder) -> None:
    """It first frees the path, since a large folder takes long. A later attempt may have taken it already."""
    unused = _unused_beside(folder.locked)
    with suppress(OSError):
        folder.locked = Path(os.readlink(f"/proc/self/fd/{folder.lock}"))
        if _is_still_there(folder):
            folder.locked = folder.locked.rename(unused)
    shutil.rmtree(folder.locked, ignore_errors=True)
    if _is_still_there(folder):  # It has read-only folders, as Go's module cache does.
        for parent, names, _ in os.walk(folder.locked):
            for path in (os.path.join(parent, name) for name in names):
                with suppress(OSError):
                    if not os.path.islink(path):
                        os.chmod(path, stat.S_IRWXU)
        shutil.rmtree(folder.locked, ignore_errors=True)
    os.close(folder.lock)

"""Finds the files that a script made or changed in its folder, and has the store keep them."""

from __future__ import annotations

import asyncio
import errno
import os
import stat
from collections import deque
from collections.abc import Iterator, Sequence
from contextlib import suppress
from pathlib import Path

from lookahead.core import bundle, disk, kept
from lookahead.core.job import MIB
from lookahead.core.kept import DELETED, KEPT, LEFT_OUT, MAX_KEPT_BYTES, MAX_KEPT_FILES, PIECE, File, Tally
from lookahead.core.nodes import FilePiece, FilePieceKept
from lookahead.core.packs import MOST_IN_FLIGHT
from lookahead.runner.courier import Courier
from lookahead.runner.environments import MARKS, Environment

_RUNNERS_FAULT = (errno.EMFILE, errno.ENFILE, errno.ENOMEM, errno.EIO)  # No reason to lose a file: the run is replayed.

Inventory = dict[str, tuple[int, ...]]
"""By path, what tells that a file is untouched. It begins with the size and the modification time."""


def _signature(status: os.stat_result) -> tuple[int, ...]:
    return status.st_size, status.st_mtime_ns, status.st_ctime_ns, status.st_ino, status.st_mode


def _walk(root: Path, above: bool = False) -> Iterator[tuple[str, os.stat_result | str]]:
    """Each path with its status, or with the reason why some of a folder is left out. It follows no link.

    Of a Python environment, it gives the files that were not installed, and no folders.
    """
    folders: list[tuple[str, Environment | None]] = [("", None), (kept.ABOVE, None)] if above else [("", None)]
    for folder, environment in folders:
        try:
            entries = _entries(root / folder)
        except (FileNotFoundError, NotADirectoryError):
            continue
        except OSError as error:
            if error.errno in _RUNNERS_FAULT:
                raise
            yield folder, f"it could not be read ({error.strerror})"
            continue
        if folder not in ("", kept.ABOVE) and any(name in MARKS for name in entries):
            yield folder, kept.ENVIRONMENT
            environment = Environment(root, folder)
        for name, status in entries.items():
            path = folder + name
            if path == kept.ABOVE + root.name or (environment and environment.has_installed(path)):
                continue
            if isinstance(status, str):
                yield path, status
            elif stat.S_ISDIR(status.st_mode) and name != "__pycache__":
                folders.append((f"{path}/", environment))
                if not environment:
                    yield f"{path}/", status
            elif stat.S_ISREG(status.st_mode) or stat.S_ISLNK(status.st_mode):
                yield path, status


def _entries(folder: Path) -> dict[str, os.stat_result | str]:
    """Return the status of each name in a folder, or the reason why it is not known."""
    found: dict[str, os.stat_result | str] = {}
    fd = disk.open_exactly(folder, os.O_DIRECTORY)
    try:
        for name in os.listdir(fd):
            try:
                found[name] = os.lstat(name, dir_fd=fd)
            except FileNotFoundError:
                continue
            except OSError as error:
                found[name] = f"it could not be read ({error.strerror})"
    finally:
        os.close(fd)
    return found


def inventory(root: Path) -> Inventory:
    """It blocks."""
    return {path: _signature(status) for path, status in _walk(root) if not isinstance(status, str)}


def changes(root: Path, before: Inventory, above: bool = False) -> list[File]:
    """What differs from `before`, and which of it fits the limits: shallow files first, then small ones. It blocks."""
    found, unseen, parents = [], dict(before), set()
    for path, status in _walk(root, above):
        was = unseen.pop(path, None)
        parents.add(path.rstrip("/").rpartition("/")[0] + "/")
        if isinstance(status, str):
            found.append(File(path, LEFT_OUT, reason=status))
        elif was is None or (was[-1] != status.st_mode if path.endswith("/") else was != _signature(status)):
            size = status.st_size if stat.S_ISREG(status.st_mode) else 0
            shipped = (was[0], was[1]) if was else None
            file = File(path, KEPT, size, status.st_mode & 0o777, status.st_mtime_ns, None, shipped)
            with suppress(FileNotFoundError):
                found.append(file._replace(link=_link(root, path)) if stat.S_ISLNK(status.st_mode) else file)
    closed = {file.path for file in found if file.fate == LEFT_OUT}
    # A folder is named only if it is private, or if nothing in it is named.
    unnamed = closed | {file.path for file in found if file.path in parents and not file.is_private}
    found = [file for file in found if file.fate != KEPT or file.path not in unnamed]
    found.sort(key=lambda file: (file.path.rstrip("/").count("/"), file.size, file.path))
    gone = [File(path, DELETED, shipped=(was[0], was[1])) for path, was in sorted(unseen.items())]
    # A database that only its log has changed goes with it, if there is room. The log fits no other version.
    logged = {kept.database_of(file) for file in found} - {file.path for file in found} - unseen.keys()
    databases = [
        File(path, KEPT, was[0], was[-1] & 0o777, was[1], None, (was[0], was[1]))
        for path in sorted(filter(None, logged))
        if (was := before.get(path)) and stat.S_ISREG(was[-1])
    ]
    # Folders that are named only for their modes are counted apart, so that they take no file's place.
    private = [file for file in found if file.fate == KEPT and file.path in parents]
    found = [file for file in found if file.fate != KEPT or file.path not in parents]
    fitted = [file for file in _within_limits(found + databases) if file.fate == KEPT or file.path not in logged]
    return [*private[:MAX_KEPT_FILES], *fitted, *(file for file in gone if not file.path.startswith(tuple(closed)))]


def _link(root: Path, path: str) -> str:
    """A link into the run's folder has to work wherever the files are fetched to."""
    target = os.readlink(root / path)
    return os.path.relpath(target, (root / path).parent) if Path(target).is_relative_to(root) else target


def _within_limits(files: Sequence[File]) -> Iterator[File]:
    count = size = 0
    for file in files:
        if file.fate != KEPT:
            yield file
        elif count == MAX_KEPT_FILES:
            yield file._replace(fate=LEFT_OUT, reason=f"a run keeps at most {MAX_KEPT_FILES:,} files")
        elif size + file.size > MAX_KEPT_BYTES:
            yield file._replace(fate=LEFT_OUT, reason=f"a run keeps at most {MAX_KEPT_BYTES // MIB} MiB")
        else:
            count, size = count + 1, size + file.size
            yield file


def _contents(root: Path, files: list[File]) -> Iterator[bytes]:
    """The compressed pieces. Each entry of `files` is corrected to what could really be read."""
    buffer = bytearray()
    for place, file in enumerate(files):
        if file.fate != KEPT or not file.size:
            continue
        try:
            fd = disk.open_exactly(root / file.path)
        except OSError as error:
            if error.errno in _RUNNERS_FAULT:
                raise
            files[place] = file._replace(fate=LEFT_OUT, reason=f"it could not be read ({error.strerror})")
            continue
        with open(fd, "rb", buffering=0) as source:
            left = file.size
            while data := source.read(min(left, PIECE - len(buffer))):
                buffer += data
                left -= len(data)
                if len(buffer) == PIECE:
                    yield bundle.compress(bytes(buffer))
                    buffer.clear()
            files[place] = file._replace(size=file.size - left)
    if buffer:
        yield bundle.compress(bytes(buffer))


class Harvester:
    def __init__(self, courier: Courier) -> None:
        self.courier = courier

    async def keep(self, run: str, attempt: int, root: Path, before: Inventory) -> Tally | None:
        """Returns once a quorum of the store has the files, or with None if there are none.

        The folder above `root` is looked through too, since it is deleted with the attempt.
        """
        if not (files := await asyncio.to_thread(changes, root, before, above=True)):
            return None
        count = await self.save_pieces(run, attempt, 1, _contents(root, files))
        left_out = [file for file in files if file.fate == LEFT_OUT]
        named = [file for file in files if file.fate != LEFT_OUT] + left_out[:MAX_KEPT_FILES]
        await self._save(run, attempt, 0, await asyncio.to_thread(kept.write_index, named))
        deleted = sum(file.fate == DELETED for file in files)
        lost = sum(file.reason != kept.ENVIRONMENT for file in left_out)
        return Tally(attempt, count, len(files) - deleted - len(left_out), deleted, len(left_out), lost)

    async def save_pieces(self, run: str, attempt: int, first: int, pieces: Iterator[bytes]) -> int:
        """Number them from `first`, and return how many there were, once all are saved. The iterator may block."""
        count, saving = 0, deque[asyncio.Task[None]]()
        try:
            while (piece := await asyncio.to_thread(next, pieces, None)) is not None:
                saving.append(asyncio.create_task(self._save(run, attempt, first + count, piece)))
                count += 1
                if len(saving) == MOST_IN_FLIGHT:
                    await saving.popleft()
            await asyncio.gather(*saving)
        finally:
            for task in saving:
                task.cancel()
        return count

    async def _save(self, run: str, attempt: int, number: int, data: bytes) -> None:
        piece = FilePiece(run, attempt, number, data)
        await self.courier.ask(piece, FilePieceKept(run, attempt, number))

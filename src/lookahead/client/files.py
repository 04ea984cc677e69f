"""Writes the files that a cluster run made or changed into a folder of the user's."""

from __future__ import annotations

import os
import stat
import zlib
from collections.abc import Iterator, Sequence
from contextlib import suppress
from pathlib import PurePosixPath

from lookahead.core.api import Conflict
from lookahead.core.errors import UsageError
from lookahead.core.kept import ABOVE, DELETED, KEPT, LOGS, File, database_of


def fetch(files: Sequence[File], pieces: Iterator[bytes], into: str, force: bool) -> None:
    """Each file appears whole or not at all. Only what is in a file's way is deleted. `pieces` are compressed."""
    into, wanted = os.path.realpath(into), [file for file in files if file.fate == KEPT]
    if not force and (above := next((file.path for file in wanted if file.path.startswith(ABOVE)), None)):
        raise Conflict(
            f"the run wrote {above!r}, which belongs outside {into}, so nothing was written: "
            "choose a folder inside an empty one, and add --force"
        )
    try:
        obstacles = _obstacles(files, into)
        places = {os.path.join(into, file.path): file for file in wanted}
        places = {path: file for path, file in places.items() if not _is_below(path, obstacles)}
        clashes = [path for path, file in (places | obstacles).items() if _would_lose(path, file)]
        clashes += _databases_at_risk(wanted, into)
        if clashes and not force:
            more = f" and {len(clashes) - 1:,} more" if clashes[1:] else ""
            raise Conflict(
                f"{into} has its own version of {os.path.relpath(clashes[0], into)!r}{more}, so nothing was written: "
                "choose another folder, or add --force to replace"
            )
        for file in places.values():
            _check_place(into, file.path)
        content = _Content(pieces)
        os.makedirs(into, exist_ok=True)
        for path in sorted(obstacles, reverse=True):
            os.rmdir(path) if _is_folder(path) else os.unlink(path)
        for file in wanted:
            _write(_check_place(into, file.path), file, content)
    except OSError as error:
        raise UsageError(f"cannot write {error.filename or into} ({error.strerror}): choose another folder") from None


class _Content:
    def __init__(self, pieces: Iterator[bytes]) -> None:
        self._pieces, self._rest = pieces, memoryview(b"")

    def take(self, size: int) -> Iterator[memoryview]:
        while size:
            self._rest = self._rest or memoryview(zlib.decompress(next(self._pieces)))
            data, self._rest = self._rest[:size], self._rest[size:]
            size -= len(data)
            yield data


def _obstacles(files: Sequence[File], into: str) -> dict[str, File]:
    """What is here and has to go: a database's old log, and what the run has replaced with another kind of thing."""
    deleted = {file.path.rstrip("/"): file for file in files if file.fate == DELETED}
    kept = {file.path for file in files if file.fate == KEPT}
    folders = {str(folder) for path in kept for folder in PurePosixPath(path + "x").parents}
    found = {path for path in deleted.keys() & folders if not _is_folder(os.path.join(into, path))}
    for path in kept:
        if path in deleted and _is_folder(place := os.path.join(into, path)):
            below = (os.path.join(top, name) for top, inner, names in os.walk(place) for name in inner + names)
            found |= {path, *(os.path.relpath(one, into) for one in below)}
        elif not path.endswith("/"):
            found |= {path + end for end in LOGS if path + end not in kept and _is_log(into, path, end, deleted)}
    places = {os.path.join(into, path): deleted.get(path, File(path, DELETED)) for path in found}
    for file in places.values():
        if os.path.dirname(file.path) not in found:
            _check_place(into, file.path.rstrip("/"))
    return {place: file for place, file in places.items() if os.path.lexists(place)}


def _databases_at_risk(wanted: Sequence[File], into: str) -> list[str]:
    """Those here that would get a log, and were not kept with it. Nothing tells whether they are as shipped."""
    databases = {database_of(file) for file in wanted} - {file.path for file in wanted}
    return [place for path in filter(None, databases) if os.path.isfile(place := os.path.join(into, path))]


def _is_log(into: str, path: str, end: str, deleted: dict[str, File]) -> bool:
    """One that is empty, or only an index, does no harm and may be in use. Text is only named like one."""
    if not os.path.isfile(log := os.path.join(into, path + end)):
        return False
    with open(log, "rb") as file:
        return path + end in deleted or (end != "-shm" and b"\0" in file.read(512))


def _is_folder(path: str) -> bool:
    return os.path.isdir(path) and not os.path.islink(path)


def _is_below(path: str, places: dict[str, File]) -> bool:
    return bool(places) and any(str(folder) in places for folder in PurePosixPath(path + "x").parents)


def _would_lose(path: str, file: File) -> bool:
    """Whether something is there other than what was shipped, or what was fetched before."""
    if not os.path.lexists(path) or (_is_folder(path) and file.path.endswith("/")):
        return False
    if os.path.islink(path) and os.readlink(path) == file.link:
        return False
    status = os.lstat(path)
    return (status.st_size, status.st_mtime_ns) not in (file.shipped, (file.size, file.modified))


def _check_place(into: str, path: str) -> str:
    if path.startswith(ABOVE):
        into, path = os.path.dirname(into), path.removeprefix(ABOVE)
    folder, name = os.path.split(os.path.join(into, path))
    if name == ".." or os.path.commonpath([into, os.path.realpath(folder)]) != into:
        raise UsageError(f"{path!r} would be written outside {into}, through a link: choose an empty folder")
    return os.path.join(folder, name)


def _write(target: str, file: File, content: _Content) -> None:
    os.makedirs(os.path.dirname(target), exist_ok=True)
    if file.path.endswith("/"):
        if file.is_private:
            os.chmod(target, stat.S_IMODE(os.stat(target).st_mode) & ~(0o077 & ~file.mode) | stat.S_IRWXU)
        return
    partial = os.path.join(os.path.dirname(target), f".lookahead-{os.urandom(6).hex()}")
    try:
        if file.link is not None:
            os.symlink(file.link, partial)
        else:
            with open(os.open(partial, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "wb") as output:
                output.writelines(content.take(file.size))
            os.chmod(partial, file.mode)
            os.utime(partial, ns=(file.modified, file.modified))
        os.replace(partial, target)
    finally:
        with suppress(FileNotFoundError):
            os.unlink(partial)

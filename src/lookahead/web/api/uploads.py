"""Turns the files and the archive of a request into a folder."""

from __future__ import annotations

import io
import lzma
import os
import tarfile
import zlib
from collections.abc import Iterator, Mapping

from lookahead.core import bundle
from lookahead.core.bundle import MAX_CONTENT, MAX_FILES, Entry
from lookahead.core.errors import UsageError
from lookahead.core.job import MIB
from lookahead.web.api.errors import Rejection

_MODIFIED = 946_684_800 * 10**9  # For files that come with no time. With a fixed one, equal folders are stored once.
_LATEST_SECONDS = 1 << 32
_DEEPEST = 100  # Folders are packed and removed by recursion.
_MOST_PADDING = 4 * MIB


def inside(path: str) -> bytes:
    """A path in its shortest spelling, which is empty for the folder itself. One that leaves the folder is refused."""
    parts = [part for part in path.split("/") if part not in ("", ".")]
    if path.startswith("/") or ".." in parts or "\0" in path:
        raise UsageError(f"the path {path[:200]!r} is not inside the folder: give it from the folder's top")
    if len(parts) > _DEEPEST:
        raise UsageError(f"the path {path[:200]!r} is more than {_DEEPEST} folders deep: leave it out")
    return os.fsencode("/".join(parts))


def write(folder: str, archive: bytes, files: Mapping[str, bytes]) -> None:
    """Make `folder` from an archive, and then from single files. Nothing in it leads outside it."""
    entries: dict[bytes, Entry] = {}
    for entry in (*_members(archive), *(Entry(inside(path), data, 0o644, _MODIFIED) for path, data in files.items())):
        entries[parent := entry.path] = entry
        while (parent := parent.rpartition(b"/")[0]) and parent not in entries:
            entries[parent] = Entry(parent, None, 0o755, _MODIFIED)
            _check_size(len(entries), 0)
    if entries.pop(b"", Entry(b"", None)).data is not None:
        raise UsageError("a file has no name: give its path from the folder's top")
    _check_size(len(entries), sum(len(entry.data or b"") for entry in entries.values()))
    packed = bundle.serialise(entries.values())
    try:
        bundle.unpack(bundle.read(bundle.compress(packed), bundle.hash_of(packed)), folder)
    except OSError as error:
        raise UsageError(f"the folder cannot be written: {error.strerror}") from None
    for name in (os.fsdecode(entry.path) for entry in entries.values() if entry.is_link):
        if not _stays_in(folder, os.path.join(folder, name)):
            raise UsageError(f"the link {name!r} leads outside the folder: use tar's --exclude, or its --dereference")


def _stays_in(folder: str, link: str) -> bool:
    """Whether a link leads to a place in the folder. One that works must be traced to its very end."""
    try:
        return os.path.commonpath([folder, os.path.realpath(link, strict=os.path.exists(link))]) == folder
    except (OSError, RecursionError):
        return False


def _members(archive: bytes) -> Iterator[Entry]:
    if not archive:
        return
    try:
        with tarfile.open(fileobj=io.BytesIO(archive)) as tar:
            size, sources = 0, dict[str, tarfile.TarInfo]()
            for count, member in enumerate(tar):
                source = sources[os.path.normpath(member.linkname)] if member.islnk() else member
                sources[os.path.normpath(member.name)] = source
                _check_size(count, size := size + max(source.size, 0))
                path, modified = inside(member.name), int(min(max(member.mtime, 0), _LATEST_SECONDS)) * 10**9
                if member.isdir():
                    yield Entry(path, None, member.mode & 0o777 | 0o700, modified)
                elif source.issym():
                    yield Entry(path, os.fsencode(source.linkname), None, modified, is_link=True)
                elif source.isfile() and (file := tar.extractfile(source)):
                    yield Entry(path, file.read(), member.mode & 0o777 | 0o400, modified)
            _check_end(tar)
    except (tarfile.TarError, OSError, EOFError, KeyError, ValueError, zlib.error, lzma.LZMAError):
        raise UsageError("the archive is not a whole tar file: make it with `tar czf - -C FOLDER .`") from None


def _check_end(tar: tarfile.TarFile) -> None:
    """Raise unless only the closing zeros follow the last member. Reading them also tests a compressor's checksum.

    `tarfile` takes a cut or a damaged header for the end, so the folder would silently lack files.
    """
    assert tar.fileobj
    tar.fileobj.seek(tar.offset)
    rest = tar.fileobj.read(_MOST_PADDING)
    if not tarfile.BLOCKSIZE <= len(rest) < _MOST_PADDING or any(rest):
        raise tarfile.ReadError


def _check_size(files: int, size: int) -> None:
    if files > MAX_FILES or size > MAX_CONTENT:
        raise Rejection(413, f"a folder holds at most {MAX_FILES:,} files and {MAX_CONTENT // MIB} MiB: send less")

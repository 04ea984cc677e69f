"""Tells what is now behind the requirements whose text does not: files, folders, branches and addresses."""

from __future__ import annotations

import functools
import hashlib
import os
import re
from collections.abc import Iterator
from urllib.parse import unquote, urlsplit

_PINNED = re.compile(r"^git\+.*@[0-9a-f]{40}(#|$)|[#&]sha256=[0-9a-f]{64}")
_MADE_BY_TOOLS = re.compile(r"\.git|\.hg|__pycache__|\.\w+_cache|.*\.egg-info")


def address_of(requirement: str) -> tuple[str, str] | None:
    """The name and the address of a requirement of the form `NAME @ ADDRESS`. The name may be missing."""
    found = re.match(r"(?:([\w.-]+)\s*(?:\[[^\]]*\])?\s*@\s*)?((?:[\w+]+:)?/\S+)", requirement)
    return (found[1] or "", found[2]) if found else None


def local_path(address: str) -> str | None:
    """The path that an address names on this machine, if it does."""
    parts = urlsplit(address)
    if parts.scheme == "file":
        return unquote(parts.path)
    return None if parts.scheme else address


def can_move(address: str) -> bool:
    """Whether this is the address of something elsewhere, and names neither a commit nor a hash."""
    return local_path(address) is None and not _PINNED.search(address)


def content_hash(path: str) -> str:
    """A hash of a file, or of the files in a folder, less those that tools make there. It blocks."""
    digest = hashlib.sha256()
    for file in _files_in(path) if os.path.isdir(path) else filter(os.path.isfile, [path]):
        status = os.stat(file)
        content = _file_hash(file, status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns)
        digest.update(os.fsencode(os.path.relpath(file, path)) + b"\0" + content)
    return digest.hexdigest()


def _files_in(top: str) -> Iterator[str]:
    for folder, folders, files in os.walk(top):
        folders[:] = sorted(name for name in folders if not _is_made_by_tools(top, os.path.join(folder, name)))
        yield from filter(os.path.isfile, (os.path.join(folder, name) for name in sorted(files)))


def _is_made_by_tools(top: str, folder: str) -> bool:
    is_build = os.path.relpath(folder, top) == "build"
    is_environment = os.path.exists(os.path.join(folder, "pyvenv.cfg"))
    return is_build or is_environment or bool(_MADE_BY_TOOLS.fullmatch(os.path.basename(folder)))


@functools.lru_cache(maxsize=20_000)
def _file_hash(path: str, *_version: int) -> bytes:
    with open(path, "rb") as file:
        return hashlib.file_digest(file, "sha256").digest()

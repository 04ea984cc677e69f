"""A script's folder as one blob, named by the hash of its content.

A bundle can describe only plain files and folders, by relative paths, so unpacking one cannot write elsewhere.
"""

from __future__ import annotations

import hashlib
import os
import zlib
from collections.abc import Iterable
from typing import NamedTuple

from lookahead.core import wire
from lookahead.core.errors import UsageError
from lookahead.core.job import MIB

VERSION = 1
MAX_FILES = 10_000
MAX_CONTENT = 64 * MIB
MAX_BUNDLE = MAX_CONTENT + 8 * MIB  # With the names, and at worst no smaller for being compressed.


class Entry(NamedTuple):
    path: bytes  # With "/" between its parts.
    data: bytes | None  # None for a folder.
    executable: bool = False


class BadBundle(UsageError):
    def __init__(self, fault: str) -> None:
        super().__init__(f"this is not a bundle that lookahead can unpack: {fault}")


def serialise(entries: Iterable[Entry]) -> bytes:
    return wire.pack((VERSION, tuple(tuple(entry) for entry in sorted(entries))))


def hash_of(serialised: bytes) -> str:
    return hashlib.sha256(serialised).hexdigest()


def compress(serialised: bytes) -> bytes:
    return zlib.compress(serialised, 1)


def read(bundle: bytes, expected_hash: str) -> list[Entry]:
    """The entries of a compressed bundle, each folder before its content. Raises `BadBundle`."""
    inflater = zlib.decompressobj()
    try:
        serialised = inflater.decompress(bundle, MAX_BUNDLE)
    except zlib.error as error:
        raise BadBundle(str(error)) from None
    if not inflater.eof:
        raise BadBundle(f"it is cut short, or holds more than {MAX_CONTENT // MIB} MiB")
    if hash_of(serialised) != expected_hash:
        raise BadBundle("its content does not match its hash")
    try:
        version, rows = wire.unpack(serialised)
        if version != VERSION:
            raise BadBundle(f"its format is {version!r}, not {VERSION}; use one version of lookahead everywhere")
        if len(rows) > MAX_FILES:
            raise BadBundle(f"it has more than {MAX_FILES:,} files")
        entries = [Entry(*row) for row in rows]
    except (ValueError, TypeError, LookupError):
        raise BadBundle("it is malformed") from None
    _check(entries)
    return entries


def _check(entries: list[Entry]) -> None:
    folders, seen = {b""}, set()
    for path, data, _ in entries:
        if type(path) is not bytes or not isinstance(data, bytes | None):
            raise BadBundle("it is malformed")
        parent, _slash, name = path.rpartition(b"/")
        if parent not in folders or name in (b"", b".", b"..") or b"\0" in name or path.startswith(b"/"):
            raise BadBundle(f"the path {os.fsdecode(path)!r} is not inside its folder")
        if path in seen:
            raise BadBundle(f"it has {os.fsdecode(path)!r} twice")
        seen.add(path)
        if data is None:
            folders.add(path)


def unpack(entries: list[Entry], folder: str) -> None:
    """Make `folder`, private to this user, and write what `read` returned into it."""
    os.mkdir(folder, 0o700)
    for path, data, executable in entries:
        target = os.path.join(os.fsencode(folder), path)
        if data is None:
            os.mkdir(target)
            continue
        with open(os.open(target, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o777 if executable else 0o666), "wb") as file:
            file.write(data)

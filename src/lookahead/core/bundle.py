"""A script's folder as one blob, named by the hash of its content.

A bundle describes files, folders and links by relative paths. Nothing in it lies below a link, so unpacking one
cannot write elsewhere. Format 1 had no links, modes or times, and is still read.

A folder past `MAX_FILES` or `MAX_CONTENT` has format 3. Its larger files are empty in the bundle, which has the hashes
of *parts*. A part is a small bundle whose one file has pieces to append to them.
"""

from __future__ import annotations

import hashlib
import os
import zlib
from collections.abc import Iterable, Sequence
from typing import NamedTuple

from lookahead.core import wire
from lookahead.core.errors import UsageError
from lookahead.core.job import MIB

VERSION, VERSION_WITH_PARTS = 2, 3
MAX_FILES = 10_000
MAX_CONTENT = 64 * MIB
PART_BYTES = 4 * MIB
MAX_SHIPPED_FILES, MAX_SHIPPED_BYTES = 100_000, 8192 * MIB  # With parts.
MAX_BUNDLE = MAX_CONTENT + 8 * MIB  # With the names, and at worst no smaller for being compressed.


class Entry(NamedTuple):
    path: bytes  # With "/" between its parts.
    data: bytes | None  # None for a folder.
    mode: int | None = None  # Its permission bits. None leaves them to the umask.
    modified: int | None = None  # In nanoseconds.
    is_link: bool = False  # `data` is then what it points to.
    inode: int = 0  # Files with the same number, other than 0, are hard links to each other.
    is_in_parts: bool = False


class BadBundle(UsageError):
    def __init__(self, fault: str) -> None:
        super().__init__(f"this is not a bundle that lookahead can unpack: {fault}")


def serialise(entries: Iterable[Entry], salt: bytes = b"", parts: Sequence[str] = ()) -> bytes:
    """A cluster's `salt` keeps the hash from telling anything about a secret in the folder."""
    entries = sorted(entries)
    inodes = {entry.path: entry.inode for entry in entries if entry.inode}  # Apart, where older readers pass over it.
    if parts or len(entries) > MAX_FILES:
        return wire.pack((VERSION_WITH_PARTS, tuple(map(tuple, entries)), salt, inodes, tuple(parts)))
    return wire.pack((VERSION, tuple(entry[:5] for entry in entries), salt, *[inodes] * bool(inodes)))


def serialise_part(pieces: Sequence[tuple[bytes, bytes]], salt: bytes) -> bytes:
    """Each piece is a path, and what comes next in that file."""
    return serialise([Entry(b"part", wire.pack(tuple(pieces)))], salt)


def code_hash(entries: Iterable[Entry]) -> str:
    """Of these files' names, contents and being executable. It is stored with runs, so it never changes."""
    rows = sorted(
        (entry.path, entry.data, bool(entry.data is not None and (entry.mode or 0) & 0o100)) for entry in entries
    )
    return hash_of(wire.pack((1, tuple(rows))))


def hash_of(serialised: bytes) -> str:
    return hashlib.sha256(serialised).hexdigest()


def compress(serialised: bytes) -> bytes:
    """Images and archives are common, and trying to compress all of one would take most of the time."""
    sample = b"".join(memoryview(serialised)[len(serialised) * at // 16 :][:4096] for at in range(1, 16, 2))
    return zlib.compress(serialised, 1 if len(zlib.compress(sample, 1)) < 0.9 * len(sample) else 0)


def read(bundle: bytes, expected_hash: str) -> list[Entry]:
    """The entries of a compressed bundle, each folder before its content. Raises `BadBundle`."""
    return read_with_parts(bundle, expected_hash)[0]


def read_with_parts(bundle: bytes, expected_hash: str) -> tuple[list[Entry], list[str]]:
    """As `read`, and also return the hashes of its parts, in order."""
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
        version, rows, *rest = wire.unpack(serialised)
        if version not in (1, VERSION, VERSION_WITH_PARTS):
            raise BadBundle(f"its format is {version!r}, not {VERSION}; use one version of lookahead everywhere")
        if len(rows) > MAX_SHIPPED_FILES:
            raise BadBundle(f"it has more than {MAX_SHIPPED_FILES:,} files")
        entries = [_from_format_1(*row) if version == 1 else Entry(*row) for row in rows]
        parts = [bytes.fromhex(part).hex() for part in tuple(*rest[2:3])]
        inodes = dict(*rest[1:2])
        entries = [entry._replace(inode=int(inodes.get(entry.path, 0))) for entry in entries]
    except (ValueError, TypeError, LookupError):
        raise BadBundle("it is malformed") from None
    _check(entries)
    if len(parts) > 2 * MAX_SHIPPED_BYTES // PART_BYTES + 1 or any(len(part) != 64 for part in parts):
        raise BadBundle("it is malformed")
    return entries, parts


def _from_format_1(path: bytes, data: bytes | None, executable: bool) -> Entry:
    return Entry(path, data, 0o755 if executable else None)


def _check(entries: list[Entry]) -> None:
    folders, seen = {b""}, set()
    for path, data, mode, modified, is_link, *_ in entries:
        if type(path) is not bytes or not isinstance(data, bytes | None):
            raise BadBundle("it is malformed")
        if not all(number is None or type(number) is int for number in (mode, modified)):
            raise BadBundle("it is malformed")
        if is_link and (not data or b"\0" in data):
            raise BadBundle("it is malformed")
        parent, _slash, name = path.rpartition(b"/")
        if parent not in folders or name in (b"", b".", b"..") or b"\0" in name or path.startswith(b"/"):
            raise BadBundle(f"the path {os.fsdecode(path)!r} is not inside its folder")
        if path in seen:
            raise BadBundle(f"it has {os.fsdecode(path)!r} twice")
        seen.add(path)
        if data is None:
            folders.add(path)


def unpack(entries: list[Entry], folder: str, parts: Iterable[list[Entry]] = ()) -> None:
    """Make `folder`, private to this user, and write into it what `read` returned of a bundle and its parts."""
    os.mkdir(folder, 0o700)
    targets = [os.path.join(os.fsencode(folder), entry.path) for entry in entries]
    firsts: dict[int, bytes] = {}
    for target, entry in zip(targets, entries, strict=True):
        if entry.data is None:
            os.mkdir(target)
        elif entry.is_link:
            os.symlink(entry.data, target)
        elif entry.inode and firsts.setdefault(entry.inode, target) != target:
            os.link(firsts[entry.inode], target)
        else:
            with open(target, "xb") as file:
                file.write(entry.data)
    files = {it.path: at for at, it in zip(targets, entries, strict=True) if it.data is not None and not it.is_link}
    _append(files, parts)
    for target, entry in zip(reversed(targets), reversed(entries), strict=True):  # A folder after what is in it.
        if entry.modified is not None:
            os.utime(target, ns=(entry.modified, entry.modified), follow_symlinks=not entry.is_link)
        if entry.mode is not None and not entry.is_link:
            os.chmod(target, entry.mode & 0o777)


def _append(files: dict[bytes, bytes], parts: Iterable[list[Entry]]) -> None:
    """Add the pieces of these parts to files, whose places are given by their paths in the bundle."""
    room = MAX_SHIPPED_BYTES
    for part in parts:
        try:
            pieces = [(files[path], memoryview(data)) for path, data in wire.unpack(part[0].data or b"")]
        except (ValueError, TypeError, LookupError):
            raise BadBundle("a part of it is malformed") from None
        for target, data in pieces:
            if (room := room - len(data)) < 0:
                raise BadBundle(f"it holds more than {MAX_SHIPPED_BYTES // MIB} MiB")
            with open(target, "ab") as file:
                file.write(data)

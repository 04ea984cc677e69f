"""Finds native code that can open connections of its own, and that has no adapter.

A connection that such code opens and closes between two calls leaves nothing in the process to look at. What can be
seen is that the code is loaded, and that it imports the C library's `connect`. Code that can take in word
of a change unseen, as by `recv`, is treated alike.
"""

from __future__ import annotations

import posix
import sys
from _io import FileIO
from _struct import iter_unpack, unpack_from
from contextlib import suppress
from functools import cache

from lookahead.script.boundary.fence.untraced import ACCOUNTED_FOR

SENDING = "connect", "sendto"
LOOKING = "select", "recv", "recvfrom", "recvmsg", "epoll_wait"
"""If these find something ready, the kernel counts nothing."""
_COMMON = "poll", "read"  # The same goes for these. A library that only computes may name them too.
WAITING = "sleep", *LOOKING, "flock"  # Or a name that ends so.
# The connections of these are Python's own sockets, or stay open, where `fence/sockets.py` finds them.
_IN_SIGHT = ACCOUNTED_FOR | set("cv2 ddtrace duckdb gevent lxml onnxruntime polars pyarrow torch".split())
_PLUG_INS = "libnss_", "libpython"  # Loaded by the C library, or by a program that embeds Python.
_NOT_CLIENTS = "ld-", "libc.", "libX11", "libxcb"  # The last two reach only a display.
_DYNAMIC, _NEEDED, _OWN_NAME = 6, 1, 14


def unwatched() -> str | None:
    """The path of a library of that kind, if one is loaded."""
    libraries = {path: _read(path) for path in _loaded()}
    by_name = {own_name or path: path for path, (own_name, *_) in libraries.items()}
    needed = {by_name.get(name) for _, needs, *_ in libraries.values() for name in needs}
    for root in libraries.keys() - needed:
        pending, seen = [] if _is_in_sight(root) else [root], {root}
        while pending:
            _, needs, connects, _ = libraries[pending.pop()]
            if connects:
                return root
            pending += (new := {by_name[name] for name in needs if name in by_name} - seen)
            seen |= new
    return None


def can_wait() -> bool:
    """Whether a package has loaded native code that names a way to wait."""
    return any(_read(path)[3] for path in _loaded() if _is_extension(path) and not _is_in_sight(path))


def _is_extension(path: str) -> bool:
    return path.endswith(".abi3.so") or ".cpython-" in path


def _loaded() -> set[str]:
    with suppress(OSError), FileIO("/proc/self/maps") as maps:
        rows = (line.split(None, 5) for line in maps.readall().decode(errors="surrogateescape").splitlines())
        return {row[5] for row in rows if row[1][2] == "x" and row[-1].startswith("/")}
    return set()


def _is_in_sight(path: str) -> bool:
    folder, _, name = path.rpartition("/")
    if folder.endswith("/lib-dynload") or name.startswith(_PLUG_INS) or path == posix.readlink("/proc/self/exe"):
        return True
    if name.startswith("libpq.") and "psycopg" in sys.modules:  # Its pure Python build loads that by ctypes.
        return True
    inside = [path.rpartition("-packages/")[2], *(path.removeprefix(f"{entry}/") for entry in sys.path)]
    tops = (one.partition("/")[0].partition(".")[0] for one in inside)
    return any(top in _IN_SIGHT or top.lstrip("_").partition("_")[0] in _IN_SIGHT for top in tops)


@cache
def _read(path: str) -> tuple[str, list[str], bool, bool]:
    """From a 64-bit ELF file: its name, the libraries that it needs, and whether it names ways to send and wait."""
    with suppress(Exception), FileIO(path) as file:  # It may be gone, or be no library.
        start, count = unpack_from("40xQ12xH", file.read(64))
        sections = list(iter_unpack("4xI16xQQI20x", posix.pread(file.fileno(), 64 * count, start)))
        dynamic = next(section for section in sections if section[0] == _DYNAMIC)
        entries, text = (posix.pread(file.fileno(), size, at) for _, at, size, _ in (dynamic, sections[dynamic[3]]))
        names: dict[int, list[str]] = {_NEEDED: [], _OWN_NAME: []}
        for tag, at in iter_unpack("qQ", entries):
            if tag in names:
                names[tag].append(text[at : text.find(b"\0", at)].decode(errors="surrogateescape"))
        own_name = "".join(names[_OWN_NAME])
        # A linker may store a name as the end of a longer one. ODBC's manager loads its drivers only as it connects.
        is_named = any(f"{name}\0".encode() in text for name in (*SENDING, *LOOKING, *_COMMON, "SQLDriverConnect"))
        waits = any(f"{name}\0".encode() in text for name in WAITING)
        return own_name, names[_NEEDED], is_named and not own_name.startswith(_NOT_CLIENTS), waits
    return "", [], False, False

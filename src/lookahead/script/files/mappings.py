"""Files that the script or a command has mapped into memory, and so can write to after it has closed them."""

from __future__ import annotations

import fcntl
import io
import posix
from _signal import SIGURG
from contextlib import suppress
from itertools import zip_longest

from lookahead.script.files import raw

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Iterable

_MAP_FIXED = 0x10


def of(fd: int, writes: bool = True) -> list[tuple[int, int, int]]:
    """The address, length and offset of each shared mapping of this file that `writes`, or of each that does not."""
    inode, found = str(posix.fstat(fd).st_ino), []
    with suppress(OSError), io.open("/proc/self/maps") as maps:
        for addresses, rights, offset, _, mapped, *_ in map(str.split, maps):
            if mapped == inode and rights[1::2] == ("ws" if writes else "-s"):
                start, end = (int(address, 16) for address in addresses.split("-"))
                found.append((start, end - start, int(offset, 16)))
    return found


def may_exist(path: str) -> bool:
    """Whether any process has this file open or mapped for writing. The kernel gives no lease on such a file."""
    try:
        with raw.opened(path, posix.O_RDONLY | posix.O_NONBLOCK) as fd:
            fcntl.fcntl(fd, fcntl.F_SETSIG, SIGURG)  # A writer that comes just now would otherwise kill us by SIGIO.
            fcntl.fcntl(fd, fcntl.F_SETLEASE, fcntl.F_RDLCK)
            fcntl.fcntl(fd, fcntl.F_SETLEASE, fcntl.F_UNLCK)
    except (AttributeError, OSError):  # It is not Linux, or the disk has no leases.
        return True
    return False


def lies_between(real: Iterable[bytes], early: Iterable[bytes], late: Iterable[bytes]) -> bool:
    """Tell whether each byte of a file is as one of two other versions has it. All come in pieces of one size."""
    for piece, *others in zip_longest(real, early, late, fillvalue=b""):
        places = () if piece in others else zip_longest(piece, *(other[: len(piece)] for other in others))
        if any(byte not in choices for byte, *choices in places):
            return False
    return True


def move(old: int, new: int, writes: bool) -> None:
    """Put another file behind those mappings."""
    import ctypes
    import mmap

    libc = ctypes.CDLL(None)
    libc.mmap.argtypes = ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int, ctypes.c_int, ctypes.c_int, ctypes.c_long
    for start, length, offset in of(old, writes):
        libc.mmap(start, length, mmap.PROT_READ | mmap.PROT_WRITE * writes, mmap.MAP_SHARED | _MAP_FIXED, new, offset)

"""Asks the kernel which files of a large folder have been touched, so that a command does not cost a look at each.

Every file and folder gets a fanotify mark on its inode, which needs no privilege. A mark on folders alone would miss a
write through a hard link that is gone again. inotify would use up limits that the script's own tools may need.

The kernel does not report a write to a memory map until the map is closed.
"""

from __future__ import annotations

import ctypes
import errno
import os
import posix
from _struct import Struct
from contextlib import suppress

from lookahead.process import descriptors

_CLOSE_ON_EXEC, _NON_BLOCKING, _REPORT_HANDLES = 0x1, 0x2, 0x200
_ADD_WITHOUT_FOLLOWING, _WORKING_FOLDER = 0x5, -100
_CONTENT, _NAMES, _ITSELF, _FOLDERS_TOO, _OVERFLOW = 0xE, 0x3C0, 0xC00, 0x40000000, 0x4000
_EVENT = Struct("I4xQ")  # Its length and its mask.
_HANDLE_AT = 36  # In an event.
_HANDLE = Struct("I4x")  # The length of the rest.
_LONGEST_HANDLE = 128


class Watch:
    """Its constructor and `add` raise `OSError` if the kernel, the disk or the user's limits do not allow them."""

    def __init__(self) -> None:
        self._libc = ctypes.CDLL(None, use_errno=True)
        self._libc.fanotify_mark.argtypes = ctypes.c_int, ctypes.c_uint, ctypes.c_uint64, ctypes.c_int, ctypes.c_char_p
        if (group := self._libc.fanotify_init(_CLOSE_ON_EXEC | _NON_BLOCKING | _REPORT_HANDLES, os.O_RDONLY)) < 0:
            raise OSError("files cannot be watched")
        self._group, self._process = descriptors.keep(group), posix.getpid()
        self._handle = ctypes.create_string_buffer(_HANDLE.size + _LONGEST_HANDLE)
        self._paths: dict[bytes, tuple[str, ...]] = {}  # By handle: each name that the inode has been added under.

    def add(self, path: str, is_folder: bool) -> None:
        """Report this path whenever its present inode changes. A folder changes with the names in it."""
        name, mask = os.fsencode(path), _CONTENT | _ITSELF | (_NAMES | _FOLDERS_TOO if is_folder else 0)
        _HANDLE.pack_into(self._handle, 0, _LONGEST_HANDLE)
        failed = self._libc.fanotify_mark(self._group, _ADD_WITHOUT_FOLLOWING, mask, _WORKING_FOLDER, name)
        if failed or self._libc.name_to_handle_at(_WORKING_FOLDER, name, self._handle, ctypes.byref(ctypes.c_int()), 0):
            if (number := ctypes.get_errno()) != errno.ENOENT:
                raise OSError(number, "it cannot be watched", path)
            return
        handle = _handle_in(self._handle.raw, 0)
        if path not in (paths := self._paths.get(handle, ())):
            self._paths[handle] = *paths, path

    def touched(self) -> set[str] | None:
        """Return the paths that have been reported since the last call, or None if they are not known."""
        if posix.getpid() != self._process:  # A fork would take its parent's reports.
            return None
        paths, masks = set[str](), 0
        with suppress(BlockingIOError):
            while events := posix.read(self._group, 1 << 16):
                start = 0
                while start < len(events):
                    length, mask = _EVENT.unpack_from(events, start)
                    if length > _HANDLE_AT:
                        paths.update(self._paths.get(_handle_in(events, start + _HANDLE_AT), ()))
                    start, masks = start + length, masks | mask
        return None if masks & _OVERFLOW else paths

    def close(self) -> None:
        descriptors.release(self._group)


def _handle_in(data: bytes, start: int) -> bytes:
    return data[start : start + _HANDLE.size + _HANDLE.unpack_from(data, start)[0]]

"""Takes back what C code overwrites, renames or removes during a local replay.

C code cannot be told to leave a change out, and it may read back what it has written. So it goes ahead, and the tracer
first makes an encrypted copy. That has all that came later, and is put back when replay reaches the last noted time.
For each path the folder has a link that names it, and a copy unless the file was missing. Both outlast a crash.
"""

from __future__ import annotations

import os
import posix
import stat
from _blake2 import blake2b
from contextlib import suppress

from lookahead.script.files import raw, sealed

_LINK = ".path"


class Overwrites:
    def __init__(self, folder: str) -> None:
        self._folder = folder

    def keep(self, path: str, found: os.stat_result | None) -> None:
        name = self._name(path)
        if not os.path.lexists(name + _LINK):
            os.makedirs(self._folder, 0o700, exist_ok=True)
            raw.remove(name)
            if found:  # The copy holds the file's mode and time too.
                sealed.make(name, raw.read_file(path))
                posix.chmod(name, stat.S_IMODE(found.st_mode))
                posix.utime(name, ns=(found.st_mtime_ns, found.st_mtime_ns))
            posix.symlink(path, name + _LINK)

    def forget(self, path: str) -> None:
        name = self._name(path)
        raw.remove(name + _LINK)
        raw.remove(name)

    def remove_again(self, path: str) -> None:
        """Replay is leaving out the script's removal of this file, which C code may just have made again."""
        name = self._name(path := os.path.realpath(path))
        if os.path.lexists(name + _LINK) and not os.path.lexists(name):
            self.forget(path)
            with suppress(OSError), raw.permit:
                posix.unlink(path)

    def put_back(self) -> None:
        """A file that C code is still writing stays as replay has made it."""
        if not os.path.isdir(self._folder):
            return
        being_written = _being_written()
        for link in [f"{self._folder}/{name}" for name in posix.listdir(self._folder) if name.endswith(_LINK)]:
            path, name = posix.readlink(link), link.removesuffix(_LINK)
            if found := raw.status(name):
                if path not in being_written:
                    raw.make(path, found.st_mode, sealed.read(name), found.st_mtime_ns)
            elif path not in being_written and os.path.isfile(path):  # The run had made it, and it has been taken away.
                raw.remove(path)
            self.forget(path)

    def drop(self) -> None:
        raw.remove(self._folder)

    def _name(self, path: str) -> str:
        name = f"{self._folder}/{blake2b(os.fsencode(path), digest_size=16).hexdigest()}"
        return name if os.path.lexists(name + _LINK) else name + sealed.SUFFIX  # 0.3.0 may have left one in clear.


def _being_written() -> set[str]:
    paths = set()
    for fd in posix.listdir("/proc/self/fd"):
        with suppress(OSError):
            if posix.lstat(link := f"/proc/self/fd/{fd}").st_mode & stat.S_IWUSR:
                paths.add(posix.readlink(link))
    return paths

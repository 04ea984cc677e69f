"""A local run's copies of its standard output and standard error, which are encrypted write by write."""

from __future__ import annotations

import os
from contextlib import suppress

from lookahead.core import vault

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Iterator

NAMES = {1: "stdout.log", 2: "stderr.log"}
WHOLE = "stdout.whole"  # Stands for the first, after `resume`: see `local.again`.
CUT = "stdout.cut"  # An empty file, which says that the end of that one could not be written.
OPEN = "stdout.open"  # An empty file, which is there until all of that one is safely on the disk.
_IN_CLEAR = {1: "stdout", 2: "stderr"}  # Of releases up to 0.2.0.
FINISHED = "finished"  # A folder with the logs of the last attempt that came to its end.
_PIECE = 1 << 20


def begin(folder: str, name: str) -> int:
    """A descriptor for `vault.append`."""
    return os.open(os.path.join(folder, name), os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o600)


def keep_as_finished(folder: str, but_whole: bool) -> None:
    """Call before a finished run is replayed, which may park before it has printed it all again."""
    os.makedirs(kept := os.path.join(folder, FINISHED), 0o700, exist_ok=True)
    names = [name for name in _names(but_whole) if os.path.exists(f"{folder}/{name}")]
    if NAMES[1] in names or _IN_CLEAR[1] in names:  # Otherwise a launch that failed has moved them already.
        clear(kept, but_whole=False)
    for name in names:
        os.replace(os.path.join(folder, name), os.path.join(kept, name))


def clear(folder: str, but_whole: bool) -> None:
    """Call before an attempt can be seen to have begun, so that nobody takes the last one's output for its own."""
    for name in *_names(but_whole), *[OPEN] * (not but_whole):
        with suppress(FileNotFoundError):
            os.unlink(os.path.join(folder, name))


def _names(but_whole: bool) -> tuple[str, ...]:
    return *NAMES.values(), *_IN_CLEAR.values(), *[WHOLE] * (not but_whole)


class Reader:
    def __init__(self, folder: str, stream: int) -> None:
        self._paths = [os.path.join(folder, name) for name in (*[WHOLE] * (stream == 1), NAMES[stream])]
        self._old = os.path.join(folder, _IN_CLEAR[stream])
        self._file: tuple[str, bytes] = "", b""  # Its first nonce tells it from a later one.
        self._at = self._passed = 0  # In that file, and in what it holds.
        self.offset = 0  # How much has been given.

    def news(self) -> Iterator[bytes]:
        """If another attempt has begun, its log is read from where the last one's had got to."""
        for path in *self._paths, self._old:
            with suppress(FileNotFoundError), open(path, "rb") as file:
                if self._file != (now := (path, os.pread(file.fileno(), 24, 0))):
                    self._file, self._at, self._passed = now, 0, 0
                while data := self._next(file.fileno(), path != self._old):
                    self._passed += len(data)
                    if self._passed > self.offset:
                        data, self.offset = data[self.offset - self._passed :], self._passed
                        yield data
                return

    def _next(self, fd: int, is_sealed: bool) -> bytes:
        if not is_sealed:
            self._at += len(data := os.pread(fd, _PIECE, self._at))
            return data
        sealed, length = vault.frames(os.pread(fd, int.from_bytes(os.pread(fd, 4, self._at)) + _PIECE, self._at))
        self._at += length
        return b"".join(map(vault.current().open, sealed))

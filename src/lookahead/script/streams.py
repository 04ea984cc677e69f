"""Hooks on stdout and stderr. They are attributes of the streams, so the objects stay those that Python made."""

from __future__ import annotations

import os
import sys
from _thread import RLock
from contextlib import suppress
from functools import partial

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable, Iterable
    from typing import Any

    from lookahead.script.printed import Prefix

_LOGGED = 64 << 20

Print = tuple[int, str]  # Text, and an index into `_streams()`.


def _streams() -> tuple[Any, ...]:
    return sys.__stdout__, sys.__stderr__, sys.stdout, sys.stderr


class Streams:
    def __init__(
        self, on_text: Callable[[Print], None], before_release: Callable[[], None], logs: str | None, prefix: Prefix
    ) -> None:
        """`logs` is a folder that gets a copy of each stream."""
        self._on_text, self._before_release = on_text, before_release
        self._hooked: list[Any] = []
        self._watched: list[Any] = []
        self._watchers = 0
        self._lock = RLock()
        for name in "stdout", "stderr":
            if buffer := getattr(getattr(sys, name), "buffer", None):
                log = os.open(os.path.join(logs, name), os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600) if logs else None
                self._hook_bytes(getattr(buffer, "raw", buffer), log, prefix if name == "stdout" else None)

    def watch(self) -> None:
        """Report text until the matching `unwatch`. Outside tools, printing costs what it always does."""
        with self._lock:
            self._watchers += 1
            for index, stream in enumerate(_streams()):
                if type(stream).__module__ == "_io" and "write" not in stream.__dict__:
                    stream.write = partial(self._write, stream.write, index)
                    self._watched.append(stream)

    def unwatch(self) -> None:
        with self._lock:
            self._watchers -= 1
            while self._watched and not self._watchers:
                self._watched.pop().__dict__.pop("write", None)

    def repeat(self, prints: Iterable[Print]) -> None:
        for index, text in prints:
            _streams()[index].write(text)

    def flush(self) -> None:
        for stream in _streams():
            with suppress(Exception):
                stream.flush()

    def unhook(self) -> None:
        for stream in self._hooked + self._watched:
            stream.__dict__.pop("write", None)

    def _write(self, plain: Callable[[str], int], index: int, text: str, /) -> int:
        count = plain(text)
        self._on_text((index, text))
        return count

    def _hook_bytes(self, file: Any, log: int | None, prefix: Prefix | None) -> None:
        plain, room = file.write, _LOGGED if log else 0

        def write(data: bytes, /) -> Any:
            nonlocal room
            self._before_release()
            count = plain(data)
            if log and count:
                written = memoryview(data).cast("B")[:count]
                if room > 0:
                    with suppress(OSError):
                        room -= os.write(log, written[:room])
                if prefix:
                    prefix.add(written)
            return count

        file.write = write
        self._hooked.append(file)

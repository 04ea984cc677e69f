"""Pipes that the script has given a child as its input, and that the script or another child then reads too.

A thread of ours reads ahead for the child. If the child has ended, what it has left is given back. If it still runs,
the newcomer gets the child's own end of our pipe, and they share that as they would have shared the script's. Replay
cannot tell which of them got what, so that raises a doubt.
"""

from __future__ import annotations

import os
from functools import partial, wraps
from io import FileIO

from lookahead.core.marks import hide_runtime_frames
from lookahead.script.files import raw
from lookahead.script.patches import set_method, wrap

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

    from lookahead.script.children.parts import Commands
    from lookahead.script.children.process import Process

_REASON = (
    "A pipe was read, by the script or by another child, while a child that had it as its input was still running. "
    "Replay cannot tell which of them got what. To avoid this, wait for that child first."
)


class LentPipes:
    def __init__(self, parts: Commands) -> None:
        self._parts = parts
        self._readers: dict[int, Process] = {}  # By the script's descriptor.
        self._shared: set[int] = set()  # Inodes.
        self._is_hooked = False

    def lend(self, fd: int, process: Process) -> None:
        """Note that a process has started with this descriptor of the script's as its input."""
        for lent, earlier in [*self._readers.items()]:
            if earlier.is_reaped:
                self._readers.pop(lent, None)
        self._readers[fd] = process
        if not self._is_hooked:
            self._is_hooked = True
            with self._parts.steps.quiet:
                for name in "read", "readv":
                    wrap(os, name)(self._read_descriptor)
                for name in "read", "readall", "readinto":
                    self._hook_file(name)

    def claim(self, fd: int) -> bool:
        """Get a descriptor, or a copy, ready for another reader. Returns whether a running child has read it too."""
        pipe = raw.stamp(raw.status(fd))[:1] if self._readers and fd not in self._readers else None
        fd = next((lent for lent in [*self._readers] if pipe and raw.stamp(raw.status(lent))[:1] == pipe), fd)
        process = self._readers.pop(fd, None)
        if process and process.pipes.reads(fd) and self._parts.files.stand_ins.is_on and not process.is_reaped:
            if self._parts.files.operations.ask("has left its input", None, process.is_ending)[1]:
                process.leave_input()
            elif process.pipes.share_input(partial(self._parts.steps.doubts.add, "shared-pipe", _REASON)):
                self._shared.update(raw.stamp(raw.status(fd))[:1])
        return bool(self._shared) and not self._shared.isdisjoint(raw.stamp(raw.status(fd))[:1])

    def _read_descriptor(self, plain: Any, /, *args: Any) -> Any:
        if args and type(args[0]) is int and self._readers:
            self.claim(args[0])
        return plain(*args)

    def _hook_file(self, name: str) -> None:
        """Have this method of every file call `claim` first. Buffered and text files read through it too."""
        plain, readers, claim = vars(FileIO)[name], self._readers, self.claim

        @wraps(plain)
        def read(file: FileIO, /, *args: Any) -> Any:
            try:
                if readers and not file.closed:
                    claim(FileIO.fileno(file))
                return plain(file, *args)
            except BaseException as error:
                hide_runtime_frames(error)
                raise

        set_method(FileIO, name, read)

"""Passes on what a script's commands had printed when the script was killed.

A thread of the script relays that output, and dies with it. So the keeper holds each relay's pipe too.
"""

from __future__ import annotations

import os
import select
from contextlib import suppress

_LONGEST_WAIT_SECONDS = 2.0  # For a runner that has stopped reading.
_MOST_BYTES = 1 << 20  # All that a pipe can hold.


class LastOutput:
    def __init__(self, script: int) -> None:
        """Make it while this process still has the script's streams as its own 1 and 2."""
        self._script, self._streams = script, [os.fstat(fd) for fd in (1, 2)]
        self._targets: dict[int, int] = {}  # By each relay's pipe.

    def hold(self, source: int, target: int) -> None:
        """Take a copy of two of the script's descriptors, unless it has put something of its own at `target`."""
        self._drop_ended()
        folder = f"/proc/{self._script}/fd"
        with suppress(OSError):
            if any(os.path.samestat(os.stat(f"{folder}/{target}"), stream) for stream in self._streams):
                pipe = os.open(f"{folder}/{source}", os.O_RDONLY | os.O_NONBLOCK)
                self._targets[pipe] = os.open(f"{folder}/{target}", os.O_WRONLY | os.O_NONBLOCK)

    def pass_on(self) -> None:
        for pipe, target in self._targets.items():
            with suppress(OSError):
                data = os.read(pipe, _MOST_BYTES)
                while data and _poll(target, select.POLLOUT, _LONGEST_WAIT_SECONDS):
                    data = data[os.write(target, data) :]

    def _drop_ended(self) -> None:
        for pipe in [pipe for pipe in self._targets if _poll(pipe, select.POLLIN, 0) == select.POLLHUP]:
            os.close(self._targets.pop(pipe))
            os.close(pipe)


def _poll(fd: int, wanted: int, seconds: float) -> int:
    poller = select.poll()
    poller.register(fd, wanted)
    return sum(flags for _, flags in poller.poll(seconds * 1000))

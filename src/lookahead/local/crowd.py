"""Whether a run has started in a crowd, and when it may then start its sidecar.

A sidecar and its shadow take more CPU to start than many scripts do in all, so they must not take the scripts'.
"""

from __future__ import annotations

import os
from contextlib import suppress
from time import monotonic, time

from lookahead.core.messages import Began, Forked, Need, Park
from lookahead.core.settings import state_folder
from lookahead.process.proc import cpu_seconds

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

PAUSE = 0.1
BACKLOG = 1 << 22  # The most bytes of a script's messages that are kept for later.

_SHORT, _SCARCE = 0.5, 1.5  # Seconds spent waiting for a core, for each second on one.
_ARRIVING = 0.3  # After the latest arrival, more may come.
_LONGEST_TURN = 4.0  # Core-seconds between two sidecars. It grows to this with the lack of CPU.
_LONG_CALL, _LONG_CALL_TURN = 0.15, 0.5  # With calls like this there may be much to gain, so turns are shorter.
_SAMPLE = 0.3  # Cores must have been idle over this long.
_AFFORDABLE = 10.0  # Seconds of the script's own CPU, beside which a sidecar is little.


def is_urgent(message: Any) -> bool:
    """Whether the script cannot go on until its sidecar has heard this."""
    return type(message) in (Need, Park, Forked) or (type(message) is Began and message.awaits_snapshot)


class Crowd:
    """Runs meet at a file: it is modified when one arrives, and accessed when one in a crowd starts its sidecar."""

    def __init__(self) -> None:
        """Create it in the script's process, as early as can be."""
        self._pid, self._path = os.getpid(), os.path.join(state_folder(), "crowd")
        self._born = self._looked = monotonic()
        self._idle: float | None = None
        self._arrived, self._has_company = None, False
        with suppress(OSError), open(os.open(self._path, os.O_WRONLY | os.O_CREAT, 0o600), "wb", 0) as file:
            earlier = os.fstat(file.fileno())
            file.write(b"\n")
            self._arrived = os.fstat(file.fileno()).st_mtime_ns
            self._has_company = bool(earlier.st_size) and 0 <= time() - earlier.st_mtime < sum(cpu_seconds(self._pid))

    def is_here(self) -> bool:
        """Whether the calling process is short of CPU, and another run has arrived since this one began."""
        with suppress(OSError):
            self._has_company = self._has_company or self._arrived not in (None, os.stat(self._path).st_mtime_ns)
        if not self._has_company:
            return False
        ran, waited = cpu_seconds(os.getpid())
        return waited > _SHORT * ran

    def take_turn(self, silent_for: float) -> bool:
        """Whether to start the sidecar now. `silent_for` is the time since the script's last message."""
        now, (ran, waited) = monotonic(), cpu_seconds(self._pid)
        try:
            cores, met = os.sched_getaffinity(self._pid), os.stat(self._path)
            turn = _LONG_CALL_TURN if silent_for > _LONG_CALL else min(_LONGEST_TURN, 1 + 2 * waited / (ran or 1))
            if 0 <= time() - met.st_mtime < _ARRIVING or 0 <= time() - met.st_atime < turn / len(cores):
                return False
            is_bound_by_cpu = waited > _SCARCE * ran and 8 * waited > now - self._born and ran < _AFFORDABLE
            if is_bound_by_cpu and not self._are_idle(cores, now):
                return False
            os.utime(self._path, ns=(int(time() * 1e9), met.st_mtime_ns))
        except OSError:
            pass
        return True

    def _are_idle(self, cores: set[int], now: float) -> bool:
        if self._idle is not None and now < self._looked + _SAMPLE:
            return False
        idle, since = self._idle, self._looked
        self._idle, self._looked = _idle_seconds(cores), now
        return idle is not None and self._idle - idle > (now - since) * min(1.0, len(cores) / 2)


def _idle_seconds(cores: set[int]) -> float:
    with open("/proc/stat", "rb", 0) as file:
        lines = [line.split() for line in file.read(1 << 16).partition(b"\nintr")[0].splitlines()[1:]]
    return sum(int(line[4]) + int(line[5]) for line in lines if int(line[0][3:]) in cores) / os.sysconf("SC_CLK_TCK")

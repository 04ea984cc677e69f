"""How much room a runner's machine has, and how hard its cores are pressed.

The runners of one cluster on one machine share memory and cores, so each writes a few numbers into a common file,
the board, and reads the others'. A runner's place on the board is a lock on that part of the file.
"""

from __future__ import annotations

import fcntl
import itertools
import math
import os
import struct
import time
import zlib
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from lookahead.core.job import MIB
from lookahead.process import proc
from lookahead.runner import cgroups

MEMORY_PER_SCRIPT = 64 * MIB
TASKS_PER_SCRIPT = 8  # Its keeper, itself, its shadow's processes, and a few threads.
_ROW = struct.Struct("<d3I2fI")
_STALE_SECONDS = 5.0
_WEIGHT = 0.4  # Of the newest sample in an average.
_MOST_PER_CORE = 4  # Scripts that want a core. More would add no work done, and would only slow those that are live.
_NEW_SCRIPT_CORES = 0.2  # What a script counts for until it has started, and can be measured.
_AFTER_SHORTAGE, _SHORTAGE_SECONDS = 1.25, 10.0  # Demand comes in bursts, so it reads this high for so long after one.
_FREE_MEMORY = 0.1  # The share that is left for live scripts to grow into.
_FREE_FOR_FEW = 2048 * MIB  # Or this, and as much again as its scripts are reckoned to need, if that is less.
_LIMITS_SECONDS = 10.0  # A container's limits can change while it runs.


class _Row(NamedTuple):
    written: float
    memory: int  # These three name what the runner shares: equal numbers mean the same limit.
    processes: int
    cores: int
    runnable: float  # Its scripts that are computing, or waiting for a core to compute on.
    expected: float  # The cores that its scripts are known to need.
    crew: int  # Equal for the processes of one runner.


class Reading(NamedTuple):
    capacity: int  # This runner's part of the scripts that the machine can hold.
    load: float = 0.0  # As in `Beat`.
    is_crowded: bool = False  # The scripts' own work fills the cores.
    demand: float = 0.0  # The scripts and shadows that are computing or waiting to, for each core.
    cpu_room: int = 1  # This runner's part of the further scripts that the cores can serve.
    memory_room: int = 1  # The same for the memory that is still free, since scripts may be far larger than reckoned.
    processes: int = 1  # That this runner has.


class Pressure:
    def __init__(self, board: Path | None, groups: cgroups.Cgroups | None = None, data: Path | None = None) -> None:
        """`data` is the runner's own folder."""
        self._crew = _name(data)
        self._groups, self._cpus = groups or cgroups.Cgroups(), sorted(os.sched_getaffinity(0))
        self._read_limits()
        self._board, self._place = _join(board)
        self._runnable = self._passing = self._load = 0.0
        self._short_until = 0.0
        self._counts = self._read_counts()
        self.reading = Reading(1)
        self.sample((), 0.0)

    @property
    def cores(self) -> float:
        return min(len(self._cpus), self._cores.size)

    @property
    def cores_name(self) -> int:
        """Equal for the runners of one machine that use the same cores."""
        return _name(self._cores.group, self._cpus)

    def sample(self, scripts: Sequence[int], expected: float, passing: int = 0) -> None:
        """Renew `reading`, given the process ids of this runner's scripts, and its shadows in a pass. It blocks."""
        now = time.monotonic()
        if now - self._limits_read > _LIMITS_SECONDS:
            self._read_limits()
        runnable = sum(proc.status(pid)[:1] == [b"R"] for pid in scripts)
        self._runnable += _WEIGHT * (runnable - self._runnable)
        self._passing += _WEIGHT * (passing - self._passing)
        self._load += _WEIGHT * (self._measure_load() - self._load)
        shared = _name(self._memory.group), _name(self._processes.group), self.cores_name
        rows = self._exchange(own := _Row(now, *shared, self._runnable, expected, self._crew))
        near = [row for row in rows if row.cores == own.cores]
        runnable_here, expected_here = sum(row.runnable for row in near), sum(row.expected for row in near)
        sharers = sum(row.memory == own.memory for row in rows)
        capacity = min(
            os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") / MEMORY_PER_SCRIPT / len(rows),
            self._memory.size / MEMORY_PER_SCRIPT / sharers,
            self._processes.size / TASKS_PER_SCRIPT / sum(row.processes == own.processes for row in rows),
        )
        load = max(self._load, runnable_here / self.cores, expected_here / self.cores)
        demand = (runnable_here + self._passing * len(near)) / self.cores  # Its neighbours' shadows are like its own.
        if demand > _AFTER_SHORTAGE:
            self._short_until = now + _SHORTAGE_SECONDS
        elif now < self._short_until:
            demand = _AFTER_SHORTAGE
        spare = max(0.0, _MOST_PER_CORE * max(1, self.cores) - runnable_here)
        cpu_room = math.ceil(spare / _NEW_SCRIPT_CORES / len(near))
        memory_room = math.ceil(self._spare_memory(len(scripts), len(rows), sharers) / MEMORY_PER_SCRIPT)
        rooms = cpu_room, max(memory_room, 0 if scripts else 1), sum(row.crew == own.crew for row in rows)
        self.reading = Reading(max(1, int(capacity)), round(load, 1), runnable_here > self.cores + 1, demand, *rooms)

    def _spare_memory(self, scripts: int, on_machine: int, in_group: int) -> float:
        """Return this runner's part of the bytes that new scripts may have, with so many runners sharing each limit."""
        total, available = _machine_memory()
        spare = _beyond_reserve(available, total, scripts, on_machine)
        if group := self._memory.group:
            free = self._memory.size - cgroups.memory_in_use(group)
            spare = min(spare, _beyond_reserve(free, self._memory.size, scripts, in_group))
        return spare

    def _read_limits(self) -> None:
        self._memory, self._processes = self._groups.memory(), self._groups.processes()
        self._cores, self._limits_read = self._groups.cores(), time.monotonic()

    def _exchange(self, own: _Row) -> list[_Row]:
        """The rows of all live runners."""
        others = []
        if self._board is not None:
            with suppress(OSError):
                os.pwrite(self._board, _ROW.pack(*own), self._place * _ROW.size)
                data = os.pread(self._board, 4096 * _ROW.size, 0)
                rows = _ROW.iter_unpack(data[: len(data) - len(data) % _ROW.size])
                others = [_Row(*row) for place, row in enumerate(rows) if place != self._place]
        return [own, *(row for row in others if abs(own.written - row.written) < _STALE_SECONDS)]

    def _read_counts(self) -> tuple[int, int, int, int, int]:
        """Busy and total ticks of this runner's cores, its group's periods and throttled ones, and runnable threads."""
        busy = total = runnable = 0
        names = {f"cpu{number}" for number in self._cpus}
        with suppress(OSError), open("/proc/stat") as file:
            for name, _, numbers in (line.partition(" ") for line in file):
                if name in names:
                    ticks = [*map(int, numbers.split()[:8])]
                    busy, total = busy + sum(ticks) - sum(ticks[3:5]), total + sum(ticks)
                elif name == "procs_running":
                    runnable = int(numbers) - 1
        periods, throttled = cgroups.throttling(self._cores.group) if self._cores.group else (0, 0)
        return busy, total, periods, throttled, runnable

    def _measure_load(self) -> float:
        """Whatever runs on these cores counts, ours or not."""
        before, self._counts = self._counts, self._read_counts()
        busy, total, periods, throttled, _ = (now - then for now, then in zip(self._counts, before, strict=True))
        share = busy / max(1, total)
        waiting = max(0.0, self._counts[4] / (os.cpu_count() or 1) - 1)
        return max(share + share * waiting, 2 * throttled / max(5, periods))


def _beyond_reserve(free: float, size: float, scripts: int, runners: int) -> float:
    """Return one runner's part of the free bytes that its live scripts need not keep to grow into."""
    reserve = min(_FREE_MEMORY * size / runners, _FREE_FOR_FEW / runners + scripts * MEMORY_PER_SCRIPT)
    return free / runners - reserve


def _machine_memory() -> tuple[int, int]:
    """Return the bytes that this machine has, and those that can be had without swapping."""
    total = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    with suppress(OSError), open("/proc/meminfo") as file:
        return total, next((int(line.split()[1]) << 10 for line in file if line.startswith("MemAvailable:")), total)
    return total, total


def _join(board: Path | None) -> tuple[int | None, int]:
    """With no board, a runner takes itself to be alone."""
    try:
        fd = os.open(board or "", os.O_RDWR | os.O_CREAT, 0o600)
        for place in itertools.count():
            with suppress(BlockingIOError, PermissionError):
                fcntl.lockf(fd, fcntl.LOCK_EX | fcntl.LOCK_NB, _ROW.size, place * _ROW.size)
                return fd, place
    except OSError:
        pass
    return None, 0


def _name(group: Path | None, cpus: Sequence[int] = ()) -> int:
    """By inode, since each container sees its own group at the same path."""
    inode = math.inf
    with suppress(OSError):
        inode = group.stat().st_ino if group else inode
    return zlib.crc32(repr((inode, cpus)).encode())

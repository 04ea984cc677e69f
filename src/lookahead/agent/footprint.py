"""Keeps the memory that a script's shadow adds within its limit.

A fork shares the script's pages only until either writes to them, and reading an object writes its reference count. So
each of the shadow's processes can come to own a copy of the script's data, which no resource limit counts.
"""

from __future__ import annotations

import asyncio
import mmap
from collections.abc import Callable

from lookahead.agent.kin import Kin
from lookahead.process import proc
from lookahead.shadow.processes.protocol import Joined

REASON = "the shadow was ended, since its copies of the script's data came near 2 GB"
REMEDY = "keep large data in arrays or in a database"
_MOST_BYTES = 1536 << 20
"""The limit of 2 GB, less what can be copied between two looks."""
_LOOK_SECONDS = 0.1
_LEAST_MEGABYTES = 64
"""Of a script that is watched. All the copies of a smaller one stay within the limit."""


class Footprint:
    """A *family* is a snapshot or the keeper of lanes, with all the processes that come from it."""

    def __init__(self, kin: Kin) -> None:
        self._kin = kin
        self._endings: dict[int, Callable[[], object]] = {}  # By the id of each family's first process.
        self._task: asyncio.Task[None] | None = None

    def watch(self, first: Joined, end: Callable[[], object]) -> None:
        """Call `end` if this family is the largest when the shadow has too much."""
        if first.megabytes >= _LEAST_MEGABYTES:
            self._endings[first.snapshot] = end
            if not self._task or self._task.done():
                self._task = asyncio.create_task(self._keep_within(Gauge(self._kin.table, first.script)))

    def close(self) -> None:
        if self._task:
            self._task.cancel()

    async def _keep_within(self, gauge: Gauge) -> None:
        while self._endings:
            if largest := await asyncio.to_thread(gauge.too_large, list(self._endings), _MOST_BYTES):
                self._endings.pop(largest)()
            await asyncio.sleep(_LOOK_SECONDS)
            self._endings = {pid: end for pid, end in self._endings.items() if gauge.is_alive(pid)}


class Gauge:
    """Counting pages takes about 10 ms for each GB of each process, so it waits until page faults allow an excess."""

    def __init__(self, table: str, script: int) -> None:
        """`table` leads from our /proc to the script's."""
        self._table, self._script = table, script
        self._at_most = 0  # Bytes that the shadow adds.
        self._seen: dict[int, tuple[int, int]] = {}  # By process: the bytes that it had faulted in, and had resident.

    def is_alive(self, pid: int) -> bool:
        return proc.resident_bytes(self._task(pid)) > 0

    def too_large(self, firsts: list[int], most: int) -> int | None:
        """Return the first process of the largest family, if together they add over `most` bytes to the script's."""
        families = {first: self._family(first) for first in firsts}
        self._note_changes([self._script, *(pid for family in families.values() for pid in family)])
        if self._at_most <= most:
            return None
        shares = {
            first: sum(proc.anonymous_bytes(self._task(pid))[1] for pid in family) for first, family in families.items()
        }
        whole, share = proc.anonymous_bytes(self._task(self._script))
        self._at_most = sum(shares.values()) - (whole - share)
        return max(shares, key=shares.__getitem__) if self._at_most > most else None

    def _note_changes(self, pids: list[int]) -> None:
        """A copied page takes a fault. A huge page, or one that the script leaves to the shadow, changes a size."""
        before, self._seen = self._seen, {}
        for pid in pids:
            faulted = proc.page_faults(self._task(pid)) * mmap.PAGESIZE
            resident = proc.resident_bytes(self._task(pid))
            had_faulted, was_resident = before.get(pid, (0, 0))
            self._at_most += max(0, faulted - had_faulted) + abs(resident - was_resident)
            self._seen[pid] = faulted, resident

    def _family(self, first: int) -> list[int]:
        family = [first]
        for pid in family:
            family += proc.children(f"{self._task(pid)}/task/{pid:d}")
        return family

    def _task(self, pid: int) -> str:
        return f"{self._table}{pid:d}"

"""The limits that control groups, of version 1 or 2, put on this process. The tightest of all its ancestors' counts."""

from __future__ import annotations

import math
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import NamedTuple


class Limit(NamedTuple):
    size: float = math.inf
    group: Path | None = None  # That sets it. Whatever else is in that group shares it.


class Cgroups:
    def __init__(self, proc: Path = Path("/proc/self")) -> None:
        self._memberships = [line.split(":", 2) for line in _read(proc / "cgroup").splitlines()]
        self._mounts = [line.split() for line in _read(proc / "mountinfo").splitlines() if " - cgroup" in line]

    def memory(self) -> Limit:
        """In bytes. Past `memory.high` the kernel slows a group to a crawl, so that is a limit too."""
        names = ("memory.max", "memory.high", "memory.limit_in_bytes")
        return self._tightest("memory", lambda group: min(_number(_read(group / name)) for name in names))

    def processes(self) -> Limit:
        return self._tightest("pids", lambda group: _number(_read(group / "pids.max")))

    def cores(self) -> Limit:
        def size(group: Path) -> float:
            words = _read(group / "cpu.max").split() or [
                _read(group / f"cpu.cfs_{it}_us") for it in ("quota", "period")
            ]
            return math.inf if (quota := _number(words[0])) == math.inf else quota / _number(words[1])

        return self._tightest("cpu", size)

    def _tightest(self, controller: str, size: Callable[[Path], float]) -> Limit:
        limits = (Limit(size(group), group) for group in self._groups(controller))
        return min((Limit(), *limits), key=lambda limit: limit.size)

    def _groups(self, controller: str) -> Iterator[Path]:
        """This process's own, and those above it as far as they are mounted."""
        for _, controllers, path in self._memberships:
            for mount in self._mounts:
                root, top, kind, options = mount[3], Path(mount[4]), mount[-3], mount[-1].split(",")
                is_ours = controller in controllers.split(",") and controller in options
                if is_ours or (kind == "cgroup2" and not controllers):
                    own = top / Path(path).relative_to(root) if Path(path).is_relative_to(root) else top
                    yield from (group for group in (own, *own.parents) if group.is_relative_to(top))


def memory_in_use(group: Path) -> int:
    """The bytes that count against a group's limit, without cached files and paths, which the kernel can drop."""
    used = _read(group / "memory.current") or _read(group / "memory.usage_in_bytes") or 0
    counts = dict(line.split() for line in _read(group / "memory.stat").splitlines())
    caches = "inactive_file", "active_file", "slab_reclaimable"
    cached = (counts.get(f"total_{name}", counts.get(name, 0)) for name in caches)
    return int(used) - sum(map(int, cached))


def throttling(group: Path) -> tuple[int, int]:
    """How many scheduler periods a group has run in, and in how many of them it used up its CPU."""
    counts = dict(line.split() for line in _read(group / "cpu.stat").splitlines())
    return int(counts.get("nr_periods", 0)), int(counts.get("nr_throttled", 0))


def _read(path: Path) -> str:
    try:
        return path.read_text().strip()
    except OSError:
        return ""


def _number(text: str) -> float:
    """No limit is written as "max", -1 or a huge number."""
    return int(text) if text.isdigit() and 0 < int(text) < 1 << 60 else math.inf

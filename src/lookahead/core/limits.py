"""Limits on a script's time and memory: how they are written, and what a script that passes one is told."""

from __future__ import annotations

import re

from lookahead.core.errors import UsageError

OUT_OF_TIME, OUT_OF_ROOM = 124, 137  # As `timeout` and the kernel's killer of large processes give.
PASSED = "passed_limit"  # In the notes of a run's ending: time or memory.
_NUMBER = r"(\d*\.?\d+) ?"


def seconds(written: object, name: str) -> float:
    match = re.fullmatch(_NUMBER + "([smhd]?)", str(written))
    if not (match and float(match[1])):
        raise UsageError(f"{name} takes a time of more than 0, such as 90, 90s, 10m or 2h, not {written!r}")
    return float(match[1]) * {"m": 60, "h": 3600, "d": 86400}.get(match[2], 1)


def size(written: object, name: str) -> int:
    match = re.fullmatch(_NUMBER + "([KMG])(?:i?B)?", str(written), re.IGNORECASE)
    if not (match and (count := int(float(match[1]) * 1024 ** " KMG".index(match[2].upper())))):
        raise UsageError(f"{name} takes a size of more than 0 with its unit, such as 512M or 2G, not {written!r}")
    return count


def is_raised(now: float | None, was: float | None) -> bool:
    """None is no limit."""
    return was is not None and (now is None or now > was)


def verdict(cause: str, time_limit: float | None, memory_limit: int | None) -> tuple[int, str]:
    """The exit code and the reason. `cause` is time or memory."""
    if cause == "time":
        return OUT_OF_TIME, f"the script passed its time limit of {time_limit:g} s: raise --time-limit"
    mib = (memory_limit or 0) / (1 << 20)
    return OUT_OF_ROOM, f"the script passed its memory limit of {mib:g} MiB: raise --memory-limit"

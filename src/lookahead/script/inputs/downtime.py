"""How far a resumed run's monotonic clock has to be from this machine's, so that it counts the time the run was down.

One machine's wall clock is never compared with another's, since one that is ahead would end the script's deadlines
early. A cluster goes by the store's clock. A local run goes by its machine's monotonic clock, or after a reboot by that
machine's wall clock. On another machine it counts nothing, as Linux counts nothing in a suspend.
"""

from __future__ import annotations

import posix

TYPE_CHECKING = False
if TYPE_CHECKING:
    from lookahead.script.inputs.hooks import Recorder


def offset(recorder: Recorder, name: str, now: int, wall: int, monotonic: int) -> int:
    """`now` is this machine's reading of the clock with that name. All times are in nanoseconds."""
    if (store_lead := recorder.settings.store_lead) is not None:
        wall = monotonic + round(store_lead * 1e9)
    by_wall = recorder.recorded(f"clock.{name}.lead", lambda: now - wall) - (now - wall)
    if store_lead is not None:
        return by_wall
    boot, host = _boot(), posix.uname().nodename
    first_boot, first_host, start = recorder.recorded(f"clock.{name}.start", lambda: (boot, host, now))
    if boot == first_boot and now >= start:
        return min(by_wall, 0)
    return by_wall if host == first_host else start - now


def _boot() -> bytes:
    try:
        fd = posix.open("/proc/sys/kernel/random/boot_id", posix.O_RDONLY)
    except OSError:
        return b""
    try:
        return posix.read(fd, 64)
    finally:
        posix.close(fd)

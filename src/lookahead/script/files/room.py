"""Replay writes to scratch files and to rebuilt folders, whose disk may be full though the run's never was.

The script must not get that error, and a file that it has cut short must not pass for replay's version. So the run
parks, before any real file is touched.
"""

from __future__ import annotations

import errno
import posix
from _io import FileIO
from contextlib import contextmanager, suppress

from lookahead.script.files import raw

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable, Iterator
    from typing import Any, NoReturn

    from lookahead.script.files.handle import Handle
    from lookahead.script.files.recorder import Recorder

_FULL = errno.ENOSPC, errno.EDQUOT
_LEAST = 64 << 10  # With fewer bytes free, a write that passed no hook may have failed.


@contextmanager
def needed(recorder: Recorder) -> Iterator[None]:
    """Around what the runtime writes in the script's place."""
    try:
        yield
    except OSError as error:
        if error.errno in _FULL:
            _park(recorder)
        raise


def check(recorder: Recorder, handle: Handle) -> None:
    """Call before what the script has written through it is used."""
    with suppress(OSError):
        if _is_replayed(recorder, handle) and handle.fds:
            disk = posix.fstatvfs(handle.fds[0])
            if disk.f_blocks and (disk.f_bavail if posix.geteuid() else disk.f_bfree) * disk.f_frsize < _LEAST:
                _park(recorder)


def guard(recorder: Recorder, handle: Handle, file: Any, is_on: Callable[[], bool]) -> None:
    """Put a hook behind each of a raw file's writes, which tells at once, and also of a quota."""
    if type(file) is not FileIO or not _is_replayed(recorder, handle):
        return
    plain = file.write  # A weak reference would be dead before a destructor's last write. Its buffer closes it.

    def write(data: Any, /) -> Any:
        try:
            return plain(data)
        except OSError as error:
            if is_on():
                after_failure(recorder, handle, error)
            raise

    vars(file)["write"] = write


def after_failure(recorder: Recorder, handle: Handle, error: OSError) -> None:
    """Park if a write has failed for want of room that only replay needs."""
    if error.errno in _FULL and _is_replayed(recorder, handle):
        _park(recorder)


def _is_replayed(recorder: Recorder, handle: Handle) -> bool:
    if not handle.writes or handle.scratch >= 0:
        return handle.writes
    earlier = recorder.earlier
    is_earlier = handle.number >> 32 <= len(earlier.attempts)
    return handle.is_rebuilt and is_earlier and (handle.number in earlier.closed or recorder.steps.is_resuming)


def _park(recorder: Recorder) -> NoReturn:
    places = raw.scratch_folder() + " and in the run's folder" * recorder.home.is_fresh
    recorder.steps.park(f"replay has no room for the files that the run wrote. Make room in {places}.", "")

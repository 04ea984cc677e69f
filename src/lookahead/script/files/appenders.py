"""Tells the lines that others have appended to a file from the run's own last lines.

Neither has a note, and they may be equal. So the first append after each mark is announced: without that note, nothing
past the mark is the run's. A local script also lists the files that it appends to, and when it ends, its sidecar writes
down their lengths.

What is left is matched by its text, but only up to the number of bytes that the script itself had appended. That count
is kept ahead of each append. If replay's lines match more than that, one may be another writer's, and the run parks.

A log's lines may differ on replay, and so may their lengths. Its count therefore starts from the file's size at each
mark, and only what reaches the real file adds to it.
"""

from __future__ import annotations

import _signal
import os
import posix
from _struct import Struct
from collections import deque
from contextlib import suppress
from time import monotonic

from lookahead.process import descriptors
from lookahead.process.threads import RLock
from lookahead.record import notes, trail
from lookahead.script.files import raw
from lookahead.script.files.recorder import Allowance

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Iterable, Iterator

    from lookahead.script.files.handle import Handle
    from lookahead.script.files.recorder import Recorder

# In a local run's file of counts: a handle's number and count, and its last append's inode, offset and size.
_COUNT = Struct("qqQqq")
_OLD_COUNT = Struct("qq")  # Version 1 has only the first two.
_SLOTS = 4096
_LONGEST_WAIT = 1.0


class Appenders:
    def __init__(self, recorder: Recorder) -> None:
        self._state = "" if recorder.is_trial else recorder.home.state
        self._recorder = recorder
        self._listed: set[str] = set()
        self._others = list(recorder.earlier.of(notes.OTHERS))
        woken = {note.number for note in recorder.earlier.of(notes.WAKES)}
        last = {note.handle: note.number for note in recorder.earlier.of(notes.QUIET)}
        self.quiet = {handle: number for handle, number in last.items() if number not in woken}
        self._counts: dict[int, int] = {}  # By handle, from earlier attempts.
        for note in recorder.earlier.of(notes.APPENDED):
            self._counts[note.handle] = max(note.total, self._counts.get(note.handle, 0))
        self._file, self._free = -1, deque(range(_SLOTS))  # A write to that file is far cheaper than a note.
        self._lock = RLock()
        self._time = Allowance(_SLOTS, 0.02)

    def count(self, handle: Handle, size: int) -> None:
        """Call before the script appends that many bytes."""
        if handle.scratch < 0 or not handle.is_log:
            handle.total += size
        if handle.scratch < 0 and not (handle.is_rebuilt and self._recorder.home.is_fresh):
            self._keep_count(handle, size)

    def begin_log(self, handle: Handle) -> None:
        """`logging` has opened this file."""
        handle.is_log, handle.total, handle.total_at_mark = True, handle.size, handle.size
        if handle.appends:
            self.count(handle, 0)

    def publish(self, handle: Handle, size: int) -> None:
        """Call before that many bytes go from its scratch file to the real one."""
        if handle.is_log:
            earlier = self._counts.get(handle.number, sum(raw.stamp(raw.status(handle.path))[1:2]))
            handle.total = max(handle.total, earlier) + size
        self._keep_count(handle, 0)

    def _keep_count(self, handle: Handle, size: int) -> None:
        """Put the handle's count where a resume will find it. Its last `size` bytes have yet to be written."""
        if self._file >= 0 and (handle.slot >= 0 or self._take_slot(handle)):
            # Without the lock, one thread's older count could land after another's. The wait has a limit, since a
            # signal's handler may hold the lock while it waits for this thread's buffer.
            is_held = False
            try:
                is_held = self._lock.acquire(True, _LONGEST_WAIT)
                end = posix.fstat(handle.fds[0]).st_size if size else 0
                row = _COUNT.pack(handle.number, handle.total, handle.backing, end, size)
                posix.pwrite(self._file, row, handle.slot * _COUNT.size)
            except (OSError, IndexError):
                pass
            finally:
                if is_held:
                    self._lock.release()
        elif self._time:
            began, steps = monotonic(), self._recorder.steps
            steps.journal.add(trail.Files([(notes.APPENDED, handle.number, handle.total)]))
            self._recorder.parts.release()
            self._time.spend(began)

    def release(self, handle: Handle) -> None:
        """The script has closed it. Its count stays as long as it can, since a resume forgets a clean-up's closes."""
        if handle.slot >= 0:
            self._free.append(handle.slot)
            handle.slot = -1

    def most_repeats(self, handle: Handle, has_rebooted: bool) -> int | None:
        """Return how many more bytes of its log can be the run's own, if no count can have been lost."""
        if handle.is_log and self._state and not has_rebooted and handle.number in self._counts:
            return max(self._counts[handle.number] - handle.total_at_mark - handle.matched, 0)
        return None

    def is_level(self, handle: Handle) -> bool:
        """Whether replay has appended as many bytes through it as the run had."""
        return handle.total >= self._counts.get(handle.number, 0)

    def check_matches(self, handle: Handle, has_rebooted: bool) -> None:
        """Park if replay has found more of its bytes in the file than the run had appended."""
        recorder, own = self._recorder, self._counts.get(handle.number, 0) - handle.total_at_mark
        is_uncounted = handle.is_log and handle.number not in self._counts  # An earlier release has opened it.
        if is_uncounted or handle.matched <= max(own, 0):
            return
        may_lack_count = has_rebooted or recorder.steps.lacks.append_counts
        if not (may_lack_count and handle.path.startswith(recorder.root)):
            recorder.refuse(
                f"leave out lines that {handle.path} has near its end already, though another writer may have added "
                "those. If so, add them to the file once more"
            )

    def _take_slot(self, handle: Handle) -> bool:
        with suppress(IndexError):
            handle.slot = self._free.popleft()
        return handle.slot >= 0

    def rest(self, writers: Iterable[Handle]) -> None:
        """Call after a mark that has the size of each."""
        for handle in [one for one in writers if one.is_counted]:
            if self._recorder.home.is_fresh and _has_handlers():
                if handle.scratch < 0:
                    self.wake(handle)
            elif not (handle.quiet or handle.is_shared or handle.is_rebuilt) and handle.scratch < 0:
                handle.quiet = self._recorder.number()
                self._recorder.add(notes.QUIET, handle.number, handle.quiet)

    def wake(self, handle: Handle) -> None:
        """Call before its real file may grow. The caller may hold that file's lock, so this takes no recorder's."""
        if number := handle.quiet:
            journal = self._recorder.steps.journal
            journal.add(trail.Files([(notes.WAKES, number)]))
            journal.save(sync=False)
            handle.quiet = 0

    def note_others(self, was_end_seen: bool) -> None:
        """Call before replay appends anything."""
        stamps = (raw.stamp(raw.status(os.fsdecode(name))) for name in self._read("appended-to").split(b"\0"))
        sizes = {stamp[0]: stamp[1] for stamp in stamps if stamp}  # By inode, as the last attempt ended or later.
        rows = self._read("lengths").split(b"\0")[:-1] if was_end_seen else ()
        for inode, size, name in (row.split(b" ", 2) for row in rows):
            now = raw.stamp(raw.status(path := os.fsdecode(name)))
            if now and now[0] == int(inode) and now[1] > int(size):
                sizes[now[0]] = int(size)
                note = notes.OTHERS(self._recorder.short(path), now[0], int(size), now[1], self._recorder.number())
                self._others.append(note)
                self._recorder.add(*note)
        for handle, total in self._last_counts(sizes):
            if handle and total > self._counts.get(handle, -1):
                self._counts[handle] = total
                self._recorder.add(notes.APPENDED, handle, total)

    def _last_counts(self, sizes: dict[int, int]) -> Iterator[tuple[int, ...]]:
        """Yield each handle's count, less any part of its last append by which the file has not grown."""
        yield from _rows(_OLD_COUNT, self._read("append-counts"))
        for handle, total, inode, start, size in _rows(_COUNT, self._read("append-counts-2")):
            missing = start + size - sizes.get(inode, -1)
            yield handle, total - missing if 0 < missing <= size else total

    def _read(self, name: str) -> bytes:
        with suppress(OSError):
            return b"".join(raw.read_file(f"{self._state}/{name}")) if self._state else b""
        return b""

    def begin(self) -> None:
        """The earlier list stays, since this attempt may end before it has opened those files again."""
        self._listed = set(map(os.fsdecode, self._read("appended-to").split(b"\0")))

    def add(self, path: str) -> None:
        if self._state and self._file < 0:
            with suppress(OSError):
                flags = os.O_WRONLY | os.O_CREAT | raw.OURS
                self._file = descriptors.keep(posix.open(f"{self._state}/append-counts-2", flags, 0o600))
        if self._state and path not in self._listed:
            self._listed.add(path)
            with (
                suppress(OSError),
                raw.opened(f"{self._state}/appended-to", os.O_WRONLY | os.O_CREAT | os.O_APPEND) as fd,
            ):
                raw.write(fd, os.fsencode(path) + b"\0")

    def without_others(self, handle: Handle, end: int) -> bytes:
        """Its file, from the last mark to `end`. What others have added to a line that the crash cut short stays in."""
        path, start, data = handle.path, handle.size, b""
        for others in self._others:
            is_same_file = (self._recorder.full(others.path), others.inode) == (path, handle.inode)
            if is_same_file and others.number > handle.number and others.start >= start:
                data += b"".join(raw.read_file(path, start, others.start))
                start = others.end if data[-1:] in b"\n" else others.start
        return data + b"".join(raw.read_file(path, start, end))


def _rows(layout: Struct, data: bytes) -> Iterator[tuple[int, ...]]:
    return layout.iter_unpack(data[: len(data) - len(data) % layout.size])


def _has_handlers() -> bool:
    """A wait for the store would hold the file's buffer, and a signal's handler that wrote there would fail."""
    handlers = map(_signal.getsignal, {*range(1, 32)} - {_signal.SIGURG})  # That one is the runtime's.
    return any(callable(one) and one is not _signal.default_int_handler for one in handlers)

"""The output streams of an attempt, of which earlier attempts may have saved the start. They only ever grow.

Replay has to print the saved standard output again, and only what follows is new. The exception is a step that was cut
short, and is then settled or made again: what it printed the first time may never come again. So from there to the end
of what is saved, a range is marked *loose*. In it, replay drops the lines that match, and at the first that does not,
goes on after the range. Every later replay finds the same way through. What the last one has skipped is *superseded*,
and readers of the finished run leave it out.

The script itself keeps its replayed lines from standard error: see `script.output.logged`. That leaves the lines of
commands and of C code. Until replay is over, those that equal saved ones are dropped here. The script also names
the writes of a first try, which are superseded if nothing else was written between them.

Only the first `MAX_OUTPUT` bytes of a stream are saved as they come. Further standard output goes to a `spool`.
Standard error is not compared, and past that only the end of each attempt's is kept.
"""

from __future__ import annotations

import re
from bisect import insort
from collections import Counter
from collections.abc import Callable, Sequence
from itertools import accumulate
from zlib import crc32

from lookahead.core.job import MAX_OUTPUT, MIB
from lookahead.core.messages import Loose, Output
from lookahead.core.nodes import Saved

_LONGEST_LINE = 64 << 10  # That is held back until it ends.
_FARTHEST_TRY = 64 << 10  # From the end of standard error, at which a first try is still looked for.
_END_BYTES, _ALL_ENDS_BYTES = MIB, 32 * MIB  # Kept of standard error past its limit: by one attempt, and by all.
_MOST_COMPARED = 256 << 20  # Bytes in that search, which holds up the whole runner.


class Stream:
    """One of which nothing is saved. Its subclasses deal with what earlier attempts have saved."""

    def __init__(self, number: int, saved: int = 0) -> None:
        self.number, self.length = number, saved  # With what is saved.
        self.superseded: list[tuple[int, int]] = []  # The ranges that replay has skipped.
        self.differs = False  # The replayed bytes are not the saved ones.
        self.has_skipped = False  # Replay has just left the last of the saved bytes behind.
        self._at, self._end = 0, saved  # Replay's place among the saved bytes.
        self.on_overflow: Callable[[bytes], object] = len  # It is given the new bytes that there is no room for.

    @property
    def replaying(self) -> bool:
        return self._at < self._end

    def take(self, data: bytes) -> Output | None:
        """The part of what the script wrote that is new."""
        return self.take_new(self._sift(data) if self.replaying else data)

    def take_new(self, data: bytes) -> Output | None:
        """As `take`, for what the script knows to be new."""
        room = max(0, MAX_OUTPUT - self.length)
        if len(data) > room:
            self.on_overflow(data[room:])
        return self._add(data[:room])

    def take_end(self) -> Output | None:
        """Return what was held for the attempt's end."""
        return None

    def finish(self) -> Output | None:
        """Nothing more will be replayed. Gives what was held back."""
        return None

    def loosen(self) -> Loose | None:
        """What is left to replay may not come again."""
        return None

    def withdraw(self, writes: Sequence[tuple[int, int]]) -> None:
        """Supersede the saved bytes that these writes made. Each is given as its size and its CRC-32."""

    def remark(self, text: str) -> Output | None:
        """A line from the runner, after all that is saved."""
        return self._add(f"lookahead: {text}\n".encode())

    def _add(self, data: bytes) -> Output | None:
        self.length += len(data)
        return Output(self.number, self.length - len(data), data) if data else None

    def _sift(self, data: bytes) -> bytes:
        """Return the part of `data` that is not a replay of saved bytes."""
        return data


class Printed(Stream):
    def __init__(self, saved: Saved) -> None:
        super().__init__(saved.stream, len(saved.data))
        self._saved, self._loose, self._held = saved.data, list(saved.loose), bytearray()
        self._skipped_to = 0
        self._holds_break = False  # What is held begins with a line break that ends a skipped range.

    def loosen(self) -> Loose | None:
        if not self.replaying or self.differs:
            return None
        start = max(self._saved.rfind(b"\n", 0, self._at) + 1, self._skipped_to)  # A line is printed whole.
        self._held[:0], self._at = self._saved[start : self._at], start
        self._loose.append(loose := Loose(start, self._end))
        return loose

    def finish(self) -> Output | None:
        new = b""
        while self.replaying and not self.differs and (end := self._loose_until()):
            self._skip_to(end)
            new = self._sift(b"")
        return self.take_new(new)

    def _sift(self, data: bytes) -> bytes:
        held = self._held
        held += data
        while held and self.replaying:
            at, end = self._at, self._loose_until()
            stop = min((loose.start for loose in self._loose if loose.start > at), default=self._end)
            stop = (self._saved.find(b"\n", at, min(stop, end)) + 1 or min(stop, end)) if end else stop
            if not self._saved.startswith(again := held[: stop - at], at):
                if not end:
                    self.differs = True
                    return b""
                self._skip_to(end)
            elif end and len(again) < stop - at:
                return b""
            else:
                self._pass_break()
                self._at += len(again)
                del held[: len(again)]
        self._pass_break()
        new = bytes(held)
        held.clear()
        return new

    def _loose_until(self) -> int:
        return min((end for start, end in self._loose if start <= self._at < end), default=0)

    def _skip_to(self, end: int) -> None:
        self.superseded.append((self._at, end))
        self._at, self._skipped_to, self.has_skipped = end, end, end == self._end
        if self._held[:1] not in b"\n" and self._saved[end - 1 : end] != b"\n":
            self._held[:0], self._holds_break = b"\n", True

    def _pass_break(self) -> None:
        """The start of what is held comes at replay's place. If that is a line break of ours, it counts as skipped."""
        if self._holds_break:
            self._holds_break = False
            self.superseded.append((self._at, self._at + 1))


class Errors(Stream):
    """Standard error. Once it is full, its latest bytes are held until the attempt ends."""

    def __init__(self, saved: int = 0) -> None:
        super().__init__(2, saved)
        self._latest, self._left_out = bytearray(), 0

    def take_new(self, data: bytes) -> Output | None:
        room = max(0, MAX_OUTPUT - self.length)
        if len(data) < room or not data:
            return self._add(data)
        self._latest += data[room:]
        excess = max(0, len(self._latest) - min(_END_BYTES, max(0, MAX_OUTPUT + _ALL_ENDS_BYTES - self.length)))
        self._left_out += excess
        del self._latest[:excess]
        notice = f"standard error has reached {MAX_OUTPUT // MIB} MiB. The script goes on, and only its end will follow"
        return self._add(data[:room] + f"\nlookahead: {notice}\n".encode()) if room else None

    def take_end(self) -> Output | None:
        """Return what has been held since the stream was full."""
        gap = f"lookahead: {self._left_out:,} bytes of standard error are left out here\n" if self._left_out else ""
        end, self._latest, self._left_out = bytes(self._latest), bytearray(), 0
        return self._add(gap.encode() + end)


class Logged(Errors):
    def __init__(self, saved: Saved) -> None:
        super().__init__(len(saved.data))
        self._saved, self._held = saved.data, b""
        self._unseen: Counter[bytes] | None = None  # The saved lines not yet replayed, once replay has strayed.

    def withdraw(self, writes: Sequence[tuple[int, int]]) -> None:
        saved, offsets = memoryview(self._saved), [0, *accumulate(size for size, _ in writes)]
        pieces = sorted(zip(writes, offsets, strict=False))  # The shortest is the quickest to compare.
        last = len(saved) - (size := offsets[-1])
        reach = min(_FARTHEST_TRY, _MOST_COMPARED // min((length for length, _ in writes if length), default=1))
        for start in range(last, max(last - reach, -1), -1):
            is_there = all(crc32(saved[start + at : start + at + length]) == crc for (length, crc), at in pieces)
            if is_there and not any(first < start + size and start < end for first, end in self.superseded):
                return insort(self.superseded, (start, start + size))

    def finish(self) -> Output | None:
        if not self.replaying:
            return None
        new = self._new_of([self._held]) if self._held else b""
        self._at, self._held, self._unseen = self._end, b"", None
        return self.take_new(new)

    def _sift(self, data: bytes) -> bytes:
        if self._unseen is None:
            if self._saved.startswith(again := data[: self._end - self._at], self._at):
                self._at += len(again)
                return data[len(again) :]
            start = max(self._saved.rfind(end, 0, self._at) for end in (b"\n", b"\r")) + 1
            self._held = self._saved[start : self._at]
            self._unseen = Counter(_lines(self._saved[start:]))
        lines = _lines(self._held + data)
        is_open = not lines[-1].endswith((b"\n", b"\r")) and len(lines[-1]) < _LONGEST_LINE
        self._held = lines.pop() if is_open else b""
        return self._new_of(lines)

    def _new_of(self, lines: list[bytes]) -> bytes:
        new = bytearray()
        for line in lines:
            if self._unseen and self._unseen[line] > 0:
                self._unseen[line] -= 1
            else:
                new += line
        needs_break = new and self.length == self._end and not self._saved.endswith((b"\n", b"\r"))
        return b"\n" * bool(needs_break) + new


def _lines(data: bytes) -> list[bytes]:
    """A carriage return ends one by itself, so it does not matter where `data` was cut."""
    return re.findall(rb"[^\r\n]+[\r\n]?|[\r\n]", data)


def is_replay_of(saved: Saved, printed: bytes) -> bool:
    """Whether a whole replay has printed what is saved, but for what steps printed before they were made again."""
    stream, overflow = Printed(saved), bytearray()
    stream.on_overflow = overflow.extend
    return not (stream.take(printed) or stream.finish() or overflow or stream.differs or stream.replaying)


def stream_of(number: int, saved: Saved | None) -> Stream:
    if number == 1:
        return Stream(number) if saved is None else Printed(saved)
    return Errors() if saved is None else Logged(saved)

"""The output streams of an attempt, of which earlier attempts may have saved the start. None is taken back.

Replay has to print the saved standard output again, and only what follows is new. The exception is a step that was cut
short, and is then settled or made again: what it printed the first time may never come again. So from there to the end
of what is saved, a range is marked *loose*. In it, replay drops the lines that match, and at the first that does not,
goes on after the range. Every later replay finds the same way through.

Standard error often differs on replay, harmlessly. There the lines that were saved are dropped, and all others are new.
A line that holds the script's process id counts as saved if a saved one has another number in just those places.
Addresses, such as a thread's id or those in an object's `repr`, are not compared either.
"""

from __future__ import annotations

import hashlib
import re
from collections import Counter, deque
from itertools import islice

from lookahead.core.job import MAX_OUTPUT
from lookahead.core.messages import Loose, Output
from lookahead.core.nodes import Saved

_LONGEST_LINE = 64 << 10  # That is held back until it ends.
_NUMBER = re.compile(rb"(\d+)")
_ADDRESS = re.compile(rb"\b(?:0x[0-9a-f]{12}|\d{14,15})\b")
_NEAREST = 20  # So many saved lines are searched for one with another process id.


class Stream:
    """One of which only a digest of the saved bytes is known, as from a gateway of protocol 2, or none are saved."""

    def __init__(self, number: int, saved: int, saved_hash: str = "") -> None:
        self.number, self.length = number, saved  # With what is saved.
        self.pid = 0  # The script's, in this attempt.
        self.differs = False  # The replayed bytes are not the saved ones.
        self.has_skipped = False  # Replay has just left the last of the saved bytes behind.
        self._at, self._end = 0, saved  # Replay's place among the saved bytes.
        self._saved_hash, self._hash = saved_hash, hashlib.sha256()

    @property
    def replaying(self) -> bool:
        return self._at < self._end

    def take(self, data: bytes) -> Output | None:
        """The part of what the script wrote that is new."""
        return self._add((self._sift(data) if self.replaying else data)[: max(0, MAX_OUTPUT - self.length)])

    def finish(self) -> Output | None:
        """Nothing more will be replayed. Gives what was held back."""
        return None

    def loosen(self) -> Loose | None:
        """What is left to replay may not come again."""
        return None

    def remark(self, text: str) -> Output | None:
        """A line from the runner, after all that is saved."""
        return self._add(f"lookahead: {text}\n".encode())

    def _add(self, data: bytes) -> Output | None:
        self.length += len(data)
        return Output(self.number, self.length - len(data), data) if data else None

    def _sift(self, data: bytes) -> bytes:
        again = data[: self._end - self._at]
        self._hash.update(again)
        self._at += len(again)
        self.differs = not self.replaying and self._hash.hexdigest() != self._saved_hash
        return data[len(again) :]


class Printed(Stream):
    def __init__(self, saved: Saved) -> None:
        super().__init__(saved.stream, len(saved.data))
        self._saved, self._loose, self._held = saved.data, list(saved.loose), bytearray()
        self._skipped_to = 0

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
        return self._add(new)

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
                self._at += len(again)
                del held[: len(again)]
        new = bytes(held)
        held.clear()
        return new

    def _loose_until(self) -> int:
        return min((end for start, end in self._loose if start <= self._at < end), default=0)

    def _skip_to(self, end: int) -> None:
        self._at, self._skipped_to, self.has_skipped = end, end, end == self._end
        if self._held[:1] not in b"\n" and self._saved[end - 1 : end] != b"\n":
            self._held[:0] = b"\n"


class Logged(Stream):
    def __init__(self, saved: Saved) -> None:
        super().__init__(saved.stream, len(saved.data))
        self._saved, self._held = saved.data, b""
        self._unseen: Counter[bytes] | None = None  # The saved lines not yet replayed, once replay has strayed.
        self._in_order: deque[bytes] = deque()  # The same, with some that have been replayed since.

    def finish(self) -> Output | None:
        if not self.replaying:
            return None
        new = self._new_of([self._held]) if self._held else b""
        self._at, self._held, self._unseen = self._end, b"", None
        return self._add(new)

    def _sift(self, data: bytes) -> bytes:
        if self._unseen is None:
            if self._saved.startswith(again := data[: self._end - self._at], self._at):
                self._at += len(again)
                return data[len(again) :]
            start = max(self._saved.rfind(end, 0, self._at) for end in (b"\n", b"\r")) + 1
            self._held = self._saved[start : self._at]
            self._in_order = deque(map(_masked, _lines(self._saved[start:])))
            self._unseen = Counter(self._in_order)
        lines = _lines(self._held + data)
        is_open = not lines[-1].endswith((b"\n", b"\r")) and len(lines[-1]) < _LONGEST_LINE
        self._held = lines.pop() if is_open else b""
        return self._new_of(lines)

    def _new_of(self, lines: list[bytes]) -> bytes:
        new = bytearray()
        for line in lines:
            if self._unseen and self._unseen[saved := self._as_saved(_masked(line), self._unseen)] > 0:
                self._unseen[saved] -= 1
            else:
                new += line
        needs_break = new and self.length == self._end and not self._saved.endswith((b"\n", b"\r"))
        return b"\n" * bool(needs_break) + new

    def _as_saved(self, line: bytes, unseen: Counter[bytes]) -> bytes:
        """The line as an earlier attempt wrote it, with its own process id."""
        if unseen[line] or not self.pid or (pid := b"%d" % self.pid) not in line:
            return line
        while self._in_order and not unseen[self._in_order[0]]:
            self._in_order.popleft()
        pieces = _NUMBER.split(line)
        for saved in islice(self._in_order, _NEAREST):
            if unseen[saved] and len(others := _NUMBER.split(saved, len(pieces))) == len(pieces):
                pairs = zip(pieces, others, strict=True)
                if all(ours == pid or ours.strip(b" ") == theirs.strip(b" ") for ours, theirs in pairs):
                    return saved
        return line


def _lines(data: bytes) -> list[bytes]:
    """A carriage return ends one by itself, so it does not matter where `data` was cut."""
    return re.findall(rb"[^\r\n]+[\r\n]?|[\r\n]", data)


def _masked(line: bytes) -> bytes:
    """Without the numbers that are where Linux puts a process's memory, and are aligned as its objects are."""

    def mask(found: re.Match[bytes]) -> bytes:
        number = int(found[0], 16 if found[0].startswith(b"0x") else 10)
        return b"\0" if 1 << 46 <= number < 1 << 48 and not number % 16 else found[0]

    return _ADDRESS.sub(mask, line)


def is_replay_of(saved: Saved, printed: bytes) -> bool:
    """Whether a whole replay has printed what is saved, but for what steps printed before they were made again."""
    stream = Printed(saved)
    return not (stream.take(printed) or stream.finish() or stream.differs or stream.replaying)


def stream_of(number: int, written: tuple[int, str], saved: Saved | None) -> Stream:
    return Stream(number, *written) if saved is None else Printed(saved) if number == 1 else Logged(saved)

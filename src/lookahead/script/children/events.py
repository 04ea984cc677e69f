"""What is noted of a process. Each event starts with its tag, which may never change.

A *gate* is how many bytes of input and how many signals the process had been sent, where the end of its input counts
as one. Replay holds an event back until the script has sent as many again.
"""

from __future__ import annotations

from lookahead.core.messages import MAX_RESULT
from lookahead.record import private
from lookahead.script.children import sessions
from lookahead.script.files import notes, raw

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

    from lookahead.script.files.recorder import Recorder

OUTPUT = 0  # The script's descriptor 1 or 2 of the process, gate, data. With no data, that pipe has ended.
PRINTED = 1  # The script's own stream, how much it had had before, data, and whether the process had been waited for.
INPUT = 2  # The size and checksum of all input so far.
EXIT = 3  # Exit code, gate, and what `files.command_again` needs.
OVERFLOW = 4  # There was too much output to keep.
RESTART = 5  # Process id and birth. It has begun anew, so the events before this one do not count.
STDIN = 6  # How much was ready on the script's own stdin, and how much of that the process consumed.
SESSION = 7  # It has been sent a request of JSON-RPC.
CANCELS = 8  # The size of the input so far, and the seconds since. The next input only cancels such requests.
REOPENED = 9  # Another process has taken up its session, so how it ended does not count.
CLOSED = 10  # The script has ended its session, or has failed and cancelled its requests for that reason.
TAKEN = 11  # How much of its input it had read, where the script has kept that pipe.
TAKEN_AT_EXIT = 12  # The same, in case the crash comes before the rest is given back.
BEGAN = 13  # When a command in an idempotent tool was started, by the clock that stamps files.
SPAN = 14  # When it began and ended, if it ran beside such a command.
SHARED = 15  # How much of its input it had read when another reader began to share that pipe.

Gate = tuple[int, int]


class Events:
    """Those of one process."""

    def __init__(self, recorder: Recorder, number: int, earlier: list[Any]) -> None:
        self._recorder, self.number = recorder, number
        start = max((at for at, event in enumerate(earlier) if event[0] == RESTART), default=0)
        self.earlier: list[Any] = []
        for event in earlier[start:]:
            self._forget_end() if event[0] == REOPENED else self.earlier.append(event)
        self.room = MAX_RESULT if recorder.is_fresh else 4 * MAX_RESULT

    def add(self, *event: Any) -> None:
        self._recorder.add(notes.PROCESS, self.number, *event)

    def add_data(self, tag: int, fd: int, when: object, data: bytes, *more: object) -> None:
        for at in range(0, max(len(data), 1), raw.CHUNK):
            if self.room < 0:
                return
            self.room -= len(piece := data[at : at + raw.CHUNK])
            self.add(OVERFLOW) if self.room < 0 else self.add(tag, fd, when, private.cut_keys(piece), *more)
            self._recorder.flush()

    def start_over(self, pid: int = 0, born: int | None = None) -> None:
        self.earlier = []
        self.add(RESTART, pid, born)

    def reopen(self) -> None:
        self._forget_end()
        self.add(REOPENED)

    def _forget_end(self) -> None:
        """That is its exit, a line that it left unfinished, and what a failing script cancelled before it ended it."""
        inputs = [at for at, event in enumerate(self.earlier) if event[0] == INPUT]
        marks = [at for at, event in enumerate(self.earlier) if event[0] == CANCELS]
        was_ended = self.of(EXIT) or self.of(CLOSED)
        gone = set()
        while was_ended and marks and inputs and marks[-1] > max(inputs[-2:-1], default=-1):
            gone |= {marks.pop(), inputs.pop()}
        size = self.earlier[inputs[-1]][1] if inputs else 0
        kept, is_torn = [], True
        for at, event in reversed(list(enumerate(self.earlier))):
            if event[0] == OUTPUT:
                _, fd, gate, pieces = event
                data = private.join(pieces)
                if fd == 1 and is_torn:
                    data = data[: data.rfind(b"\n") + 1]
                    is_torn = not data
                if fd == 1 and (gate[0] > size or gate[1]):
                    data = sessions.without_errors(data)
                if data:
                    kept.append((OUTPUT, fd, (min(gate[0], size), 0), private.cut(data)))
            elif event[0] not in (EXIT, CLOSED) and at not in gone:
                kept.append(event)
        self.earlier = kept[::-1]

    def of(self, tag: int) -> list[Any]:
        return [event[1:] for event in self.earlier if event[0] == tag]

    def output(self, fd: int) -> list[tuple[Gate, bytes]]:
        return [(gate, private.join(data)) for which, gate, data in self.of(OUTPUT) if which == fd]

    def printed(self) -> list[tuple[int, int, bytes, bool]]:
        return [(fd, size, private.join(data), is_late) for fd, size, data, is_late in self.of(PRINTED)]

"""Notes the events of one process, and gives those that earlier attempts noted. `record.events` has their kinds."""

from __future__ import annotations

from lookahead.record import events, notes, private
from lookahead.script.children import sessions
from lookahead.script.files import raw

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

    from lookahead.script.files.recorder import Recorder


class Events:
    """Those of one process."""

    def __init__(self, recorder: Recorder, number: int, earlier: list[Any]) -> None:
        self._recorder, self.number = recorder, number
        earlier = [events.read(event) for event in earlier]
        start = max((at for at, event in enumerate(earlier) if event.kind == events.RESTART), default=0)
        self.earlier: list[Any] = []
        for event in earlier[start:]:
            if event.kind == events.REOPENED:
                self._forget_end()
            else:
                self.earlier.append(event)
        self.room = recorder.home.room.output

    def add(self, *event: Any) -> None:
        self._recorder.add(notes.PROCESS, self.number, *event)

    def add_data(self, kind: int, fd: int, when: object, data: bytes, *more: object) -> None:
        for at in range(0, max(len(data), 1), raw.CHUNK):
            if self.room < 0:
                return
            self.room -= len(piece := data[at : at + raw.CHUNK])
            if self.room < 0:
                self.add(events.OVERFLOW)
            else:
                self.add(kind, fd, when, private.cut_keys(piece), *more)
            self._recorder.flush()

    def start_over(self, pid: int = 0, born: int | None = None) -> None:
        self.earlier = []
        self.add(events.RESTART, pid, born)

    def reopen(self) -> None:
        self._forget_end()
        self.add(events.REOPENED)

    def _forget_end(self) -> None:
        """That is its exit, a line that it left unfinished, and what a failing script cancelled before it ended it."""
        inputs = [at for at, event in enumerate(self.earlier) if event.kind == events.INPUT]
        marks = [at for at, event in enumerate(self.earlier) if event.kind == events.CANCELS]
        was_ended = self.of(events.EXIT) or self.of(events.CLOSED)
        gone = set()
        while was_ended and marks and inputs and marks[-1] > max(inputs[-2:-1], default=-1):
            gone |= {marks.pop(), inputs.pop()}
        size = self.earlier[inputs[-1]].size if inputs else 0
        kept, is_torn = [], True
        for at, event in reversed(list(enumerate(self.earlier))):
            if event.kind == events.OUTPUT:
                fd, gate, data = event.fd, event.gate, private.join(event.pieces)
                if fd == 1 and is_torn:
                    data = data[: data.rfind(b"\n") + 1]
                    is_torn = not data
                if fd == 1 and (gate[0] > size or gate[1]):
                    data = sessions.without_errors(data)
                if data:
                    kept.append(events.OUTPUT(fd, (min(gate[0], size), 0), private.cut(data)))
            elif event.kind not in (events.EXIT, events.CLOSED) and at not in gone:
                kept.append(event)
        self.earlier = kept[::-1]

    def of(self, kind: int) -> list[Any]:
        return [event for event in self.earlier if event.kind == kind]

    def output(self, fd: int) -> list[tuple[events.Gate, bytes]]:
        return [(event.gate, private.join(event.pieces)) for event in self.of(events.OUTPUT) if event.fd == fd]

    def printed(self) -> list[tuple[int, int, bytes, bool]]:
        return [(one.fd, one.size, private.join(one.pieces), one.is_late) for one in self.of(events.PRINTED)]

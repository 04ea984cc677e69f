"""What commands did to the folder of a run that an earlier release began.

That took a snapshot at a command's end, and left out what it took for the script's work. This is known to give the
folder that the run had only if the script was waiting for the command, and no C code of its own had made a file.
"""

from __future__ import annotations

from lookahead.record import notes
from lookahead.script.files.folder.changes import Change

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable

    from lookahead.record.notes import Note
    from lookahead.script.files.folder.restoring import Restorer
    from lookahead.script.files.recorder import Recorder

_UNPROVED = "rebuild its folder from the record of an earlier release, which does not tell {} from those of commands"


class Snapshots:
    def __init__(self, recorder: Recorder, restorer: Restorer, changes_of: Callable[[Note], list[Change]]) -> None:
        self._recorder, self._restorer, self._changes_of = recorder, restorer, changes_of
        self.notes = recorder.earlier.of(notes.SNAPSHOT)
        self._applied = 0
        self._doubt = ""

    def apply(self, count: int, is_awaited: bool) -> None:
        """Put the first `count` in place."""
        for note in self.notes[self._applied : count]:
            self._applied += 1
            if not (is_awaited and len(note.running) <= 1 and self._recorder.is_alone()):
                self._doubt = "the script's changes"
            elif made := self._restorer.made_by_c():
                self._doubt = f"C code's changes to {self._recorder.short(max(made))}"
            self._restorer.put(self._changes_of(note))

    def conclude(self) -> None:
        """Replay is about to do something new."""
        self.apply(len(self.notes), is_awaited=False)
        if self._doubt:
            self._recorder.refuse(_UNPROVED.format(self._doubt))
            self._doubt = ""

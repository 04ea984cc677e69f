"""What commands did to the folder of a run that an earlier release began.

That took a snapshot at a command's end, and left out what it took for the script's work. This gives the folder that the
run had if the script was waiting for the command, and no C code of its own had made a file. It lacks the times, names
and offsets of the script's open files and databases, and where its working folder went, so those are not trusted.

Beside threads or other commands, replay may come to snapshots and to the script's changes in another order. What the
script read through Python is checked as it is read again. So the run may go on if nothing else has read those files,
and each path ends as the last note about it says. Otherwise it parks.
"""

from __future__ import annotations

import os
import posix
import sys
from bisect import bisect
from contextlib import suppress

from lookahead.record import events, notes
from lookahead.record.notes import OPERATION, PATH, Opened
from lookahead.script.files import pids, raw
from lookahead.script.files.folder.changes import GONE, LEFT, Change

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable, Collection, Sequence

    from lookahead.record.notes import Note
    from lookahead.record.past import Past
    from lookahead.script.files.folder.restoring import Restorer
    from lookahead.script.files.handles import Handles
    from lookahead.script.files.recorder import Recorder

    End = Change | Note | None  # A path's last change or the note of its close, if either tells how it was left.

_UNPROVED = "rebuild its folder from the record of an earlier release, which does not tell {} from those of commands"
_OF_ATTRIBUTES = "utime", "chmod", "chown", "setxattr", "removexattr"


class Snapshots:
    def __init__(
        self,
        recorder: Recorder,
        restorer: Restorer,
        changes_of: Callable[[Note], list[Change]],
        is_own: Callable[[str], bool],
        databases: Collection[str],
        handles: Handles,
        past: Past,
    ) -> None:
        self._recorder, self._restorer, self._changes_of = recorder, restorer, changes_of
        self._is_own, self._databases, self._starts = is_own, databases, past.notes_before
        self._saved: Sequence[Note] = past.notes if past.lacks.checkpoints else ()
        self.notes = recorder.earlier.of(notes.SNAPSHOT)
        self._handles, self._applied = handles, 0
        self._was_mixed = False
        self._doubt = ""

    def apply(self, count: int, is_awaited: bool) -> None:
        """Put the first `count` in place. A command that was not awaited may have made changes that none has."""
        is_exact = is_awaited and self._recorder.is_alone()
        self._was_mixed |= is_awaited and not is_exact and bool(self._saved)
        for note in self.notes[self._applied : count]:
            self._applied += 1
            self._was_mixed |= not is_exact or len(note.running) > 1
            if made := self._restorer.made_by_c():
                self._doubt = f"C code's changes to {self._recorder.short(max(made))}"
            elif held := self._in_use(self._changes_of(note)):
                self._doubt = f"the script's uses of {self._recorder.short(max(held))}"
            self._restorer.put(self._changes_of(note))

    def changed(self) -> set[str]:
        return {change.path for note in self.notes for change in self._changes_of(note)}

    def _in_use(self, changes: list[Change]) -> list[str]:
        """List what the script may hold on to, if a command has changed anything."""
        if self._recorder.is_trial or not (changed := {change.path for change in changes if change.how != LEFT}):
            return []
        held = [*self._databases, *(one.path for one in self._handles.all() if one.path and self._is_own(one.path))]
        held += [path for path in changed if not self._is_own(path + "/")]  # A skipped tool's, from `tempfile`.
        with suppress(FileNotFoundError):
            held += {posix.getcwd()} & changed - {self._recorder.root.rstrip("/")}
        return held

    def conclude(self, has_c_code_read: bool) -> None:
        """Replay is about to do something new."""
        self.apply(len(self.notes), is_awaited=False)
        if self._was_mixed and not self._doubt:
            self._doubt = self._unchecked_read(has_c_code_read) or self._unproved_change()
        if self._recorder.steps.is_tryout and self.changed():  # It loses nothing by staying where it is.
            self._doubt = "the script's changes"
        if self._doubt:
            self._recorder.refuse(_UNPROVED.format(self._doubt))
        self._doubt, self._was_mixed, self._saved = "", False, ()

    def _unchecked_read(self, has_c_code_read: bool) -> str:
        changed = self.changed()
        modules = {str(getattr(one, "__dict__", {}).get("__file__")) for one in sys.modules.copy().values()}
        for path in sorted({*self._databases, *changed & modules}):
            return f"the script's uses of {self._recorder.short(path)}"
        return "C code's uses of files" if changed and has_c_code_read else ""

    def _unproved_change(self) -> str:
        wrong = (path for path, end in sorted(self._ends().items()) if self._is_own(path) and not self._has(path, end))
        return next((f"the script's changes to {self._recorder.short(path)}" for path in wrong), "")

    def _has(self, path: str, end: End) -> bool:
        if isinstance(end, Change):
            return self._restorer.is_as(end._replace(path=path))
        if not (end and os.path.isfile(path)):
            return False
        if end.checksums and end.checksums[0] >= 0:
            return bool(pids.checksums(raw.read_file(path))[0] == end.checksums[0])
        return bool(os.path.getsize(path) == end.size)

    def _ends(self) -> dict[str, End]:
        """Follow the notes in their order, to learn how the run had left each path."""
        ends: dict[str, End] = {}
        held: dict[int, str] = {}  # By handle: the path of each file that is open for writing.
        exposed: set[int] = set()  # The handles that were open at a command's end, whose snapshot leaves them out.
        by_commands: set[str] = set()
        # A file that was made and removed while commands ran is in no snapshot. Else the next one has it.
        unlisted: set[str] = set()
        starts, ended = sorted(self._starts.values()), 0
        for at, note in enumerate(self._saved):
            made: list[str] = []
            if note.kind in (notes.SNAPSHOT, notes.CHECKPOINT):
                ends |= (changes := {one.path: one for one in self._changes_of(note) if one.how != LEFT})
                by_commands.update(changes)
                unlisted -= changes.keys()
            elif note.kind == notes.PROCESS and note.number in self._starts and note.event[0] == events.EXIT:
                exposed.update(held)
                ends |= {path: Change(GONE, path) for path in unlisted - {*held.values()}}
                unlisted, ended = set(), ended + 1
            elif note.kind == notes.CLOSED and held.pop(note.handle, None) and note.path:
                path, is_whole = self._recorder.full(note.path), note.checksums and note.checksums[0] >= 0
                ends[path] = note if is_whole or path not in by_commands else None
                made = [path]
            elif note.kind == notes.MADE and not note.errno and note.key[PATH] and note.key[OPERATION] != "sql":
                path, *rest = map(self._recorder.full, note.key[PATH:])
                if note.key[OPERATION] == "open" and note.value:
                    held[Opened(*note.value).handle] = path
                else:
                    _follow(note.key[OPERATION], path, rest, ends, held, by_commands)
                    made = [path] if note.key[OPERATION] == "mkdir" else rest
            unlisted.update(made if bisect(starts, at) > ended else ())
        for handle, path in held.items():
            if handle in exposed or path in by_commands:
                ends[path] = None
            elif (end := ends.get(path)) and not isinstance(end, Change) and end.handle not in exposed:
                del ends[path]
        return ends


def _follow(
    name: str, path: str, targets: list[str], ends: dict[str, End], held: dict[int, str], by_commands: set[str]
) -> None:
    """Take in one of the script's operations, other than an open."""
    for target in targets:
        for old in [one for one in ends if (one + "/").startswith(path + "/")] or [path]:
            new = target + old[len(path) :]
            if old in ends or new in ends:
                ends[new] = ends.get(old)
            by_commands.update([new] if old in by_commands else ())
            ends[old] = Change(GONE, old)
        ends |= {target: None} if path in held.values() else {}
    if name in notes.REMOVALS:
        ends[path] = Change(GONE, path)
    elif name == "mkdir":
        ends.pop(path, None)
    elif name not in _OF_ATTRIBUTES and path in ends:
        ends[path] = None

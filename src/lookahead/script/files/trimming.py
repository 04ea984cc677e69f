"""What a resume forgets of the way in which an attempt ended.

* What the script learnt last, if it had not acted on it. So an input that made it fail can be put right.
* A *marker*: a small file that a script leaves just before it kills itself, so as not to do that in its next attempt
  too. If replay were told again that the file is missing, it would. Where the marker's branch has a way past the kill,
  it counts only once a replay has come to that kill too.
* A change that failed and left nothing, if the script died of that. Its cause can be put right too. Nor is a rollback
  on the way out an act.
* The clean-up after Ctrl-C, SIGTERM or a fatal exception: see `cleanups`.
"""

from __future__ import annotations

import os
import stat
from itertools import pairwise, starmap

from lookahead.record import events, notes, older
from lookahead.record.notes import OPERATION, PATH, STRETCH
from lookahead.script.files import raw, withdrawn
from lookahead.script.files.cleanups import COMMITTED, FAILING, SIGNALLED
from lookahead.script.files.earlier import is_within
from lookahead.script.files.undo import Undo

TYPE_CHECKING = False
if TYPE_CHECKING:
    from lookahead.record.notes import Key, Note

_LARGEST_MARKER = 32
_AFTER_STEP = 1  # The kind of a mark.
_ACTS = notes.ATTEMPT, notes.STEP, notes.BEGUN, notes.MADE, notes.CLOSED, notes.MARK, notes.ENDED, notes.SHOWN
_KEYED = notes.SEEN, notes.BEGUN, notes.MADE
_OF_CLEAN_UP = *_KEYED, notes.CLOSED


class Trimmer:
    """Called with each attempt's notes in turn, it returns those that replay is to follow."""

    def __init__(self, root: str, saved: list[Note], ended: int | None, is_fresh: bool) -> None:
        """`ended` is when the last attempt ended, if that is known."""
        self._root, self._is_fresh, self._attempt = root, is_fresh, -1
        self._is_forgotten: dict[int, bool] = {
            note.attempt: note.is_forgotten for note in saved if note.kind == notes.DEALT
        }
        self._died_again = {note.attempt for note in saved if note.kind == notes.DIES_AGAIN}
        attempts = [note for note in saved if note.kind == notes.ATTEMPT]
        self._ends = [*(note.previous_end for note in attempts[1:]), ended]
        self._last_old = max((at for at, note in enumerate(attempts) if older.is_in_format_2(note)), default=-1)
        self._older: list[Note] = []  # Those of the attempts so far.
        self.undecided: list[tuple[int, Undo | None]] = []  # By attempt. With None, the clean-up is replayed.
        self.closed: dict[int, tuple[int, ...]] = {}  # By handle: the stamp and the rest of a clean-up's `CLOSED`.

    def __call__(self, saved: list[Note]) -> list[Note]:
        self._attempt += 1
        saved = _without_last_mark(self._without_stopped_closes(saved))
        if self._attempt > self._last_old:
            saved = withdrawn.as_clean_up(self._older, saved, self._root, self._is_fresh)
        saved = _without_failure(self._without_marker(self._without_clean_up(_without_last_exits(saved))))
        self._older += saved
        last = _last_index(saved, *_ACTS)
        return saved[: last + 1] + _without_looks(saved[last + 1 :])

    def _without_stopped_closes(self, saved: list[Note]) -> list[Note]:
        """Replay goes on with a file that a stop made another thread close, unless that file has since been moved."""
        stopped = set()
        for note in saved:
            if note.kind == notes.RESUMED:  # This attempt has dealt with what a clean-up wrote there.
                self.closed.pop(note.handle, None)
            elif note.kind == notes.STOPS_WITH:
                found = raw.status(os.path.join(self._root, note.path))
                if found and found.st_ino == note.inode:
                    self._note_close(note)
                    stopped.add(note.handle)
        if not stopped:
            return saved
        return _without(
            saved, {at for at, one in enumerate(saved) if one.kind == notes.CLOSED and one.handle in stopped}
        )

    def _note_close(self, note: Note) -> None:
        self.closed[note.handle] = note.inode, note.size, note.time, *note.checksums[:2]

    def _without_clean_up(self, saved: list[Note]) -> list[Note]:
        start = _last_index(saved, notes.UNWINDING)
        if start < 0 or not (why := saved[start].why) or (why == FAILING and _last_index(saved, notes.STOPPED) < start):
            return saved
        while why != FAILING and (before := _last_index(saved[:start], notes.UNWINDING)) >= 0 and saved[before].why:
            start = before  # A second signal has come.
        is_old, is_forgotten = self._attempt <= self._last_old, self._is_forgotten.get(self._attempt)
        if is_forgotten is None and self._attempt >= self._last_old:
            undo = Undo(saved[start:])
            undo.trust(self._ends[self._attempt] if is_old else None)
            # After a handler that has returned, these may be ordinary changes, to which replay will come again.
            is_forgotten = why != SIGNALLED or not undo.obstacle()
            self.undecided.append((self._attempt, undo if is_forgotten else None))
        if is_forgotten is False:
            return saved
        undone = {note.time for note in saved[start:] if note.kind == notes.UNDO and note.how == COMMITTED}
        rest = saved[start:] if is_old else self._without_consequences(saved[start:])
        kept = self._without_first_looks(saved[:start], rest)
        for previous, note in pairwise(rest):
            is_commit = is_old and note.kind in _KEYED and note.key[OPERATION] == "sql"
            if note.kind == notes.ENDED and note.transaction in undone:
                continue
            if note.kind not in _OF_CLEAN_UP or previous.kind == notes.ASIDE or is_commit:
                kept.append(note)
            elif note.kind == notes.CLOSED:
                self._note_close(note)
        return kept

    def _without_consequences(self, clean_up: list[Note]) -> list[Note]:
        """Leave out the errors that other threads met at the paths that it had changed, since those are put back."""
        changed: set[str] = set()
        begun: dict[Key, int] = {}
        gone: set[int] = set()
        for at, note in enumerate(clean_up):
            if note.kind == notes.UNDO:
                changed.add(note.path)
            elif note.kind == notes.BEGUN:
                begun[note.key] = at
            elif note.kind in (notes.SEEN, notes.MADE) and note.errno and is_within(self._full(note.key), changed):
                gone |= {at, begun.pop(note.key, at)} if note.kind == notes.MADE else {at}
        return _without(clean_up, gone)

    def _without_first_looks(self, saved: list[Note], clean_up: list[Note]) -> list[Note]:
        """A clean-up is noted from its first change. It may have begun by listing a folder that will get more files.

        A task's notes do not tell which step they follow, so of those only the ones at its paths are left out.
        """
        changes = (note for last, note in pairwise(clean_up) if note.kind == notes.BEGUN and last.kind != notes.ASIDE)
        place, heard = next((note.key[:OPERATION] for note in changes), None), _last_index(saved, notes.HEARD)
        if heard < 0 or not place:
            return saved
        paths = {note.path for note in clean_up if note.kind == notes.UNDO}

        def is_first(key: Key) -> bool:
            is_there = key[OPERATION] != "sql" and is_within(self._full(key), paths)
            return key[:OPERATION] == place and (key[STRETCH] >= 0 or is_there)

        return saved[:heard] + [note for note in saved[heard:] if not (note.kind == notes.SEEN and is_first(note.key))]

    def _full(self, key: Key) -> str:
        return os.path.join(self._root, *map(str, key[PATH : PATH + 1]))

    def _without_marker(self, saved: list[Note]) -> list[Note]:
        at, tail = _last_index(saved, notes.MARKER), _last_index(saved, notes.STEP) + 1
        if at < tail:
            return saved
        path, source = saved[at].path, saved[at].source
        found = raw.status(os.path.join(self._root, path), follow=False)
        is_last = all(note.key[PATH] == path for note in saved[at:] if note.kind == notes.MADE)
        is_small = found and (found.st_size <= _LARGEST_MARKER or not stat.S_ISREG(found.st_mode))
        if not (is_small and is_last and (source is None or self._attempt in self._died_again)):
            return saved
        return saved[:tail] + [note for note in saved[tail:] if note.kind not in _KEYED or note.key[PATH] != path]


def _without_looks(saved: list[Note]) -> list[Note]:
    """Those at a database stay if the script went on to make it."""
    made = {note.path: at for at, note in enumerate(saved) if note.kind == notes.OUTDATED}
    looks = {at: note.key[PATH : PATH + 1] for at, note in enumerate(saved) if note.kind == notes.SEEN}
    gone = {at for at, path in looks.items() if not (path and at < made.get(path[0], 0))}
    return [note for at, note in enumerate(saved) if at not in gone]


def _without_failure(saved: list[Note]) -> list[Note]:
    """The changes that failed or were rolled back last, if nothing has followed but the script's death."""
    if notes.STOPPED(False) not in saved:
        return saved
    failed, end = set(), len(saved)
    for at in reversed(range(len(saved))):
        if (note := saved[at]).kind == notes.MADE and _has_left_nothing(note):
            failed.add(note.key)
        elif note.kind == notes.ENDED:
            if note.is_committed or (saved[at - 1].kind == notes.MADE and not _has_left_nothing(saved[at - 1])):
                break
        elif note.kind in _ACTS and not (note.kind == notes.BEGUN and note.key in failed):
            break
        end = at
    return saved[:end] + [note for note in saved[end:] if note.kind not in (notes.BEGUN, notes.MADE, notes.ENDED)]


def _has_left_nothing(change: Note) -> bool:
    if change.errno or change.key[OPERATION] != "sql":
        return bool(change.errno)
    done = notes.executed(change.value)
    return bool(done.error) and not (done.is_partial or (done.number and done.more_changes))


def _without_last_exits(saved: list[Note]) -> list[Note]:
    """Ctrl-C reaches the script's children too. One that failed after the last step began counts as cut short."""
    if notes.STOPPED(True) not in saved:
        return saved
    tail = next((at for at in reversed(range(len(saved))) if saved[at].kind == notes.STEP and saved[at].begins), 0)
    return saved[:tail] + [note for note in saved[tail:] if not _is_failed_exit(note)]


def _without_last_mark(saved: list[Note]) -> list[Note]:
    """Earlier releases marked files as a signal cut a tool short. Its second try has more lines by that point."""
    at = _last_index(saved, notes.MARK)
    if at < 0 or saved[at].key[-2] != _AFTER_STEP or notes.STOPPED(True) not in saved[at:]:
        return saved
    updates = starmap(notes.Update, saved[at].updates)
    if any(one.version or one.was_flushed or not one.has_name for one in updates):
        return saved
    if any(note.kind == notes.STEP and note.begins for note in saved[at:]):
        return saved
    return saved[:at] + [note for note in saved[at + 1 :] if note.kind != notes.QUIET]


def _is_failed_exit(note: Note) -> bool:
    return bool(note.kind == notes.PROCESS and note.event[0] == events.EXIT and events.read(note.event).code)


def _without(saved: list[Note], places: set[int]) -> list[Note]:
    """Leave out the notes at these places, and the `ASIDE` that may stand before each."""
    places = places | {at - 1 for at in places if saved[at - 1].kind == notes.ASIDE}
    return [note for at, note in enumerate(saved) if at not in places]


def _last_index(saved: list[Note], *kinds: int) -> int:
    return next((at for at in reversed(range(len(saved))) if saved[at].kind in kinds), -1)

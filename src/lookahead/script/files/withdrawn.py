"""The changes that a script made to files as it read a stream, which was then cut off and settled as not done.

Another answer is coming, so replay must not take those for its own. They are put in the terms of a clean-up, which a
resume takes back if it can prove that safe, and otherwise parks on. It can for appends with no other writer.
"""

from __future__ import annotations

import os

from lookahead.record import notes
from lookahead.record.notes import OPERATION, PATH, STRETCH, Opened, Update
from lookahead.script.files.cleanups import APPENDED, COPIED, INTERRUPTED

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Container

    from lookahead.record.notes import Note


def as_clean_up(older: list[Note], saved: list[Note], root: str, is_fresh: bool) -> list[Note]:
    """`saved` is one attempt's notes, which follow the `older`. A folder that `is_fresh` has nothing to take back."""
    start = next((at for at, note in enumerate(saved) if note.kind == notes.WITHDRAWN), len(saved))
    tail = [note for note in saved[start:] if note.kind not in (notes.WITHDRAWN, notes.UNWINDING)]
    if start == len(saved):
        return saved
    held = _open_at_end(head := older + saved[:start])
    written = {handle for note in saved[start:] if note.kind == notes.WITHDRAWN for handle in note.handles}
    stuck = [note for handle in sorted(written & held.keys()) for note in _undo(held[handle], root, is_fresh)]
    tail = _without_appends(head, tail, held.keys() & written, held)
    if not (stuck or any(note.kind == notes.MADE and note.key[STRETCH] >= 0 for note in tail)):
        return saved[:start] + tail
    found: list[Note] = [notes.UNWINDING(INTERRUPTED), *stuck]
    opened: dict[int, tuple[str, int]] = {}  # By handle: its path, and the file's size then.
    sizes: dict[str, int] = {}  # How the last handle left each file.
    for note in tail:
        is_keyed = note.kind in (notes.SEEN, notes.BEGUN, notes.MADE)
        if (is_keyed and note.key[STRETCH] < 0) or (note.kind == notes.CLOSED and note.handle not in opened):
            found.append(notes.ASIDE())  # It is another thread's, or the file was open before.
        elif note.kind == notes.MADE and not note.errno and note.key[OPERATION] == "open" and note.value:
            file = Opened(*note.value)
            opened[file.handle] = note.key[PATH], file.size
        elif note.kind == notes.MADE and not note.errno:
            found += _undo(note.key[PATH], root, is_fresh)
        elif note.kind == notes.CLOSED:
            path, size = opened.pop(note.handle)
            is_sole = note.checksums[:1] == (notes.SOLE,) and sizes.get(path, size) == size
            found += _undo(path, root, is_fresh, (size, (note.inode, note.size, note.time)) if is_sole else None)
            sizes[path] = note.size
        found.append(note)
    return saved[:start] + found + [note for path, _ in opened.values() for note in _undo(path, root, is_fresh)]


def _open_at_end(saved: list[Note]) -> dict[int, str]:
    """Return the paths of the files that these notes leave open for writing, by handle."""
    held = {}
    for note in saved:
        if note.kind == notes.MADE and not note.errno and note.key[OPERATION] == "open" and note.value:
            held[Opened(*note.value).handle] = note.key[PATH]
        elif note.kind == notes.CLOSED:
            held.pop(note.handle, None)
    return held


def _without_appends(head: list[Note], tail: list[Note], written: set[int], held: Container[int]) -> list[Note]:
    """Leave out how those files had grown, so that what replay writes there from now on counts as new.

    A log has no sums, so it is not among the `written`. Its first append after a mark has a note all the same.
    """
    quiet = {note.number: note.handle for note in (*head, *tail) if note.kind == notes.QUIET and note.handle in held}
    grown = written | {quiet[note.number] for note in tail if note.kind == notes.WAKES and note.number in quiet}
    kept = []
    for note in tail:
        if note.kind == notes.MARK:
            kept.append(notes.MARK(note.key, [one for one in note.updates if Update(*one).handle not in grown]))
        elif note.kind == notes.WAKES:
            kept += [note] * (note.number not in quiet)
        elif note.kind not in (notes.QUIET, notes.CLOSED, notes.APPENDED) or note.handle not in grown:
            kept.append(note)
    return kept


def _undo(path: str, root: str, is_fresh: bool, append: tuple[int, tuple[int, ...]] | None = None) -> list[Note]:
    """`append` has the size before it and the stamp after it. Without it, the change cannot be taken back."""
    if not path or (is_fresh and not os.path.isabs(path)):
        return []
    path = os.path.join(root, path)
    if append is None:
        return [notes.UNDO(COPIED, path, 0, 0, None)]
    return [notes.UNDO(APPENDED, path, 0, append[1][2], append[0]), notes.AFTER(path, append[1])]

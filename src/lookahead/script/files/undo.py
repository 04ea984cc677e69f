"""Takes back, on a resume, the changes that a script made as it stopped. `cleanups` has noted how."""

from __future__ import annotations

import os
import posix
import stat
from contextlib import suppress

from lookahead.record import notes
from lookahead.script.files import raw, sealed
from lookahead.script.files.cleanups import (
    ABSENT,
    APPENDED,
    COMMITTED,
    COPIED,
    INTERRUPTED,
    RENAMED,
    SPARED,
    digest_of_rows,
    state,
)

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

    from lookahead.record.notes import Note


class Undo:
    """How to take back one clean-up."""

    def __init__(self, saved: list[Note]) -> None:
        self._steps = [note for note in saved if note.kind == notes.UNDO]
        self._after = {note.path: note.state for note in saved if note.kind == notes.AFTER}
        self._is_interrupted = saved[0].why == INTERRUPTED

    def trust(self, ended: int | None) -> None:
        """Format 2 has no notes of how the files were left, so the time of the attempt's end has to tell."""
        for path in {step.path for step in self._steps} if ended else ():
            if not (found := raw.status(path, follow=False)) or found.st_ctime_ns <= (ended or 0):
                self._after[path] = state(path)

    def obstacle(self) -> str | None:
        """Return a file whose change cannot be taken back."""
        first = {step.path: step.how for step in reversed(self._steps)}
        for step in self._steps:
            how, path = step.how, step.path
            if self._is_interrupted and first[path] == ABSENT and not os.path.lexists(path):
                continue  # It was not there before either.
            if how == SPARED:
                if os.path.lexists(path) or (step.detail and sealed.size(step.detail) == step.size):
                    continue
                return str(path)
            if how in (COPIED, COMMITTED) and step.detail is None:
                return str(path)
            now = digest_of_rows(path) if how == COMMITTED else state(path)
            if now is None or self._after.get(path) != now:
                return str(path)
            has_copy = (how == COPIED and stat.S_ISREG(step.mode)) or (how == COMMITTED and step.detail)
            if has_copy and step.size is not None and sealed.size(step.detail) != step.size:
                return str(path)
        return None

    def take_back(self) -> list[tuple[str, int, int]]:
        """Returns the paths that have come back as other files, with their old and new inodes."""
        inodes: dict[str, int] = {}
        names: dict[object, str] = {}  # By stamp: the first name under which a file has come back.
        for step in reversed(self._steps):
            how, path, time, detail = step.how, step.path, step.time, step.detail
            with suppress(FileNotFoundError):
                if how == RENAMED and not os.path.lexists(path):
                    posix.rename(detail, path)
                elif how == ABSENT:
                    with suppress(OSError):
                        if os.path.isdir(path) and not os.path.islink(path):
                            posix.rmdir(path)
                        else:
                            posix.unlink(path)
                elif how == APPENDED and posix.stat(path).st_size > detail:
                    raw.truncate(path, detail)
                    with suppress(PermissionError):
                        posix.utime(path, ns=(time, time))
                elif how == COMMITTED and detail:
                    from lookahead.script.files.databases import images

                    images.load(path, b"".join(sealed.read(detail)))
                elif how == COPIED or (how == SPARED and not os.path.lexists(path)):
                    twin = names.setdefault((step.inode, step.size, time), path) if step.inode else path
                    if twin != path and stat.S_ISREG(step.mode) and os.path.isfile(twin) and not os.path.lexists(path):
                        posix.link(twin, path)
                    else:
                        _bring_back(path, step.mode, time, detail)
                    inodes[path] = step.inode
        found = [(path, old, sum(raw.stamp(raw.status(path))[:1])) for path, old in inodes.items()]
        return [(path, old, new) for path, old, new in found if old != new]


def _bring_back(path: str, mode: int, time: int, detail: Any) -> None:
    if not stat.S_ISREG(mode):
        return raw.make(path, mode, [detail])
    if detail.endswith(sealed.SUFFIX):
        return raw.make(os.path.realpath(path), mode, sealed.read(detail), time)
    with suppress(OSError):  # A removed file gets its inode back, by which an open handle is matched.
        posix.link(detail, path)
    found = raw.status(path)
    if found and os.path.samestat(found, posix.stat(detail)):
        posix.chmod(path, stat.S_IMODE(mode))
        return posix.unlink(detail)
    return raw.make(os.path.realpath(path), mode, raw.read_file(detail), time)

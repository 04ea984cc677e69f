"""Finds the lines that `logging` appended as a local script stopped, such as why it failed.

They stay in the log. The run notes where they begin, so that a resume does not leave out a later, equal line for one.
"""

from __future__ import annotations

import sys
from collections import Counter

from lookahead.process.threads import get_ident
from lookahead.record import notes
from lookahead.script.files import raw
from lookahead.script.files.cleanups import INTERRUPTED

TYPE_CHECKING = False
if TYPE_CHECKING:
    import os
    from typing import Any

    from lookahead.script.files.handle import Handle
    from lookahead.script.files.recorder import Recorder


class LastLines:
    """It goes by inode, since several handlers may share a file."""

    def __init__(self, recorder: Recorder) -> None:
        self._recorder = recorder
        self._earlier = list(recorder.earlier.of(notes.LAST_LINES))
        self.texts: dict[str, list[bytes]] = {}  # By path: each stop's, until replay has added a new line there.
        # Where they begin, how many bytes the script has added since, and how many steps it had made by then.
        self._tails: dict[int, tuple[int, int, int]] = {}

    def count(self, handle: Handle, size: int, signal: int) -> None:
        """The script is about to add to this log. It holds that file's lock, so this notes nothing."""
        steps = self._recorder.steps
        if not (signal or hasattr(sys, "last_value") or _is_handling_error(steps.main_thread)):
            return self.forget(handle)
        start, own, count = self._tails.get(handle.backing, (0, 0, -1))
        if count < 0 or (count != steps.count and signal != INTERRUPTED):
            start, own = sum(sum(raw.stamp(raw.status(fd))[1:2]) for fd in handle.fds[:1]), 0
        self._tails[handle.backing] = start, own + size, steps.count
        return None

    def publish(self, handle: Handle, found: os.stat_result, size: int) -> None:
        """The last bytes of its scratch file are about to be added to the real one, which is as `found`."""
        if size and (tail := self._tails.pop(handle.backing, None)):
            own = min(tail[1], size)
            start, others, _ = self._tails.get(found.st_ino, (found.st_size + size - own, 0, 0))
            self._tails[found.st_ino] = start, others + own, tail[2]

    def has_written(self, handle: Handle, data: bytes) -> bool:
        """Tell whether a stop wrote what the script now adds to the real log, since a buffer had held it back."""
        texts = self.texts.pop(handle.path, [])
        at = next((at for at, text in enumerate(texts) if data and text.startswith(data)), None)
        if at is not None:
            self.texts[handle.path] = [texts[at][len(data) :], *texts[at + 1 :]]
        return at is not None

    def are_awaited(self, handle: Handle) -> bool:
        """Whether a buffer may still hold a stop's lines. Past a mark, the next resume would not look for them."""
        return handle.is_log and any(self.texts.get(handle.path, ())) and _are_records_held()

    def keep_unmatched(self, path: str, texts: list[bytes], there: bytes) -> None:
        """Replay has matched all but `there`. What is left of each stop's lines is their end."""
        left, self.texts[path] = Counter(there.splitlines(True)), []
        for text in reversed(texts):
            lines, start = text.splitlines(True), len(text)
            while lines and left[line := lines.pop()]:
                left[line] -= 1
                start -= len(line)
            self.texts[path].insert(0, text[start:])

    def forget(self, handle: Handle) -> None:
        """The script has gone on."""
        self._tails.pop(handle.backing, None)

    def note(self, handle: Handle, stamp: tuple[int, ...]) -> None:
        """The script has closed this file, or has ended."""
        if handle.is_log and handle.appends and not self._recorder.home.is_fresh:
            start, own, _ = self._tails.get(stamp[0], (0, 0, 0))
            self._recorder.add(notes.LAST_LINES, *stamp, start, own, self._recorder.number())

    def find(self, handle: Handle) -> None:
        """Read those that a log has past the point at which replay is about to go on with it.

        Any that were noted before it was opened lie before that point, or have gone, though the inode may be the same.
        """
        ends: dict[int, int] = {}  # By start. Each handler of a file notes it.
        for note in self._earlier:
            if note.inode == handle.inode and note.own and (note.number is None or note.number > handle.number):
                ends[note.start] = note.size
        spans = ((max(start, handle.size), end) for start, end in sorted(ends.items()) if handle.size < end)
        self.texts[handle.path] = [b"".join(raw.read_file(handle.path, *span)) for span in spans]


def _are_records_held() -> bool:
    kind: Any = getattr(sys.modules.get("logging.handlers"), "BufferingHandler", ())
    handlers = [reference() for reference in getattr(sys.modules.get("logging"), "_handlerList", [])[:]]
    return any(isinstance(one, kind) and getattr(one, "buffer", None) for one in handlers)


def _is_handling_error(thread: int) -> bool:
    """Another thread may be logging for this one, as that of a `QueueListener` does."""
    error: object = sys.exception() if thread == get_ident() else sys._current_exceptions().get(thread)
    return (error[1] if type(error) is tuple else error) is not None

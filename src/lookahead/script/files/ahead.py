"""Which files are ahead of replay, since the script had gone on to change them. The tracer asks, from its own process.

This goes by the order of the record, so no clock has to tell whether a change came before or after what C code does.
"""

from __future__ import annotations

import mmap
import os
from functools import cache

from lookahead.record.notes import OPERATION, PATH, REMOVALS, REMOVED

TYPE_CHECKING = False
if TYPE_CHECKING:
    from lookahead.script.files.earlier import Answer
    from lookahead.script.files.recorder import Recorder

_OF_CONTENT = "open", "truncate", "rename"
_LONGEST_CHANGE = 100_000_000  # Nanoseconds from its note. One that took longer costs at worst a park.


class Ahead:
    """Make it before the tracer is forked."""

    def __init__(self, recorder: Recorder) -> None:
        earlier = recorder.earlier
        real = cache(os.path.realpath)
        self._places: dict[str, int] = {}  # By path: where its count is.
        self._changes: dict[int, int] = {}  # By the id of an answer: the place that it counts in.
        self._closes: dict[int, int] = {}  # The same, by handle.
        self._stamps = set(earlier.closed.values())
        self.folders: set[str] = set()  # Those in which the script has changed something.
        self.made_folders: set[str] = set()
        folders: dict[int, str] = {}  # By the id of an answer.
        self._last_removals: dict[str, int] = {}  # By folder: when the script made it, or last removed from it.

        def place_of(short: str) -> str:
            folder, name = os.path.split(recorder.full(short))
            return os.path.join(real(folder), name)

        self.changed = {place_of(path) for path in earlier.changed if type(path) is str}
        self._by_commands = {place_of(path) for note in earlier.of(REMOVED) for path in note.paths}
        for key, answer in earlier.changes:
            if answer.errno == 0 and key[PATH] and key[OPERATION] != "sql":
                folder, name = os.path.split(recorder.full(key[PATH + (key[OPERATION] == "rename")]))
                self.folders.add(folder := real(folder))
                folders[id(answer)] = folder
                if key[OPERATION] == "mkdir":
                    self.made_folders.add(os.path.join(folder, name))
                    self._last_removals[os.path.join(folder, name)] = answer.time
                if key[OPERATION] in _OF_CONTENT and (key[OPERATION] != "open" or answer.value):
                    place = self._places.setdefault(os.path.join(folder, name), len(self._places))
                    self._changes[id(answer)] = place
                    if key[OPERATION] == "open" and answer.opened.handle in earlier.closed:
                        self._closes[answer.opened.handle] = place
        self._removals: dict[str, int] = {}  # By path: where its count of removals is.
        self._removing: dict[int, int] = {}  # The same, by the id of an answer.
        for key, answer in earlier.changes:
            if answer.errno == 0 and key[OPERATION] in REMOVALS and not recorder.is_trial:
                folder, name = os.path.split(recorder.full(key[PATH]))
                place = len(self._places) + len(self._removals)
                self._removing[id(answer)] = self._removals.setdefault(os.path.join(real(folder), name), place)
                self._last_removals[real(folder)] = answer.time
        self._folders: dict[str, int] = {}  # By folder: where its count of changes is.
        self._filling: dict[int, int] = {}  # The same, by the id of an answer.
        first = len(self._places) + len(self._removals)
        for answer_id, folder in folders.items():
            self._filling[answer_id] = self._folders.setdefault(folder, first + len(self._folders))
        self._counts = memoryview(mmap.mmap(-1, 8 * (first + len(self._folders) + 1))).cast("q")
        for place in *self._changes.values(), *self._closes.values(), *self._removing.values(), *self._filling.values():
            self._counts[place] += 1
        self._totals = self._counts.tolist()

    def take(self, answer: Answer) -> None:
        """Replay has come to this change."""
        for places in self._changes, self._removing, self._filling:
            if (place := places.pop(id(answer), None)) is not None:
                self._counts[place] -= 1

    def close(self, handle: int) -> None:
        if (place := self._closes.pop(handle, None)) is not None:
            self._counts[place] -= 1

    def has(self, path: str) -> bool:
        return path in self._places and self._counts[self._places[path]] > 0

    def has_in(self, folder: str) -> bool:
        """Return whether replay has yet to come to one of the script's changes in this folder."""
        return folder in self._folders and self._counts[self._folders[folder]] > 0

    def has_removed_from(self, folder: str, time: int) -> bool:
        """Return whether the script made this folder, or its last removal there, at that time."""
        return 0 <= time - self._last_removals.get(folder, 0) < _LONGEST_CHANGE

    def is_to_go(self, path: str) -> bool:
        """Return whether the script is yet to remove this path or a folder above it, or a command has."""
        is_removed = self._is_to_go(path) or path in self._by_commands
        return is_removed or (path != "/" and self.is_to_go(os.path.dirname(path)))

    def is_missing(self, path: str) -> bool:
        """Return whether a file, or a folder above it, is gone though the script has not come to removing it yet."""
        place = self._places.get(path := os.path.realpath(path))
        if place is not None and self._counts[place] < self._totals[place] and self._is_to_go(path):
            return True
        while not os.path.lexists(path := os.path.dirname(path)):
            if self._is_to_go(path):
                return True
        return False

    def _is_to_go(self, path: str) -> bool:
        return path in self._removals and self._counts[self._removals[path]] > 0

    def is_level(self, path: str, found: os.stat_result) -> bool:
        """Whether the file is just as the script had written it by the point to which replay has come."""
        return path in self._places and not self.has(path) and (found.st_size, found.st_mtime_ns) in self._stamps

"""What commands have done to a cluster run's folder, for the next runner.

A snapshot has each file that has changed since the one before, whoever changed it. So commands that overlap need no
telling apart, and a lock file that one snapshot has caught is removed by the next. Replay applies them in order.
"""

from __future__ import annotations

import os
import posix
import stat
from bisect import bisect_left
from contextlib import suppress

from lookahead.core.messages import MAX_RESULT
from lookahead.record import notes
from lookahead.record.notes import OPERATION
from lookahead.script.files import raw, room, trees
from lookahead.script.files.contents import RECENT

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Collection, Container, Iterable, Sequence
    from typing import Any

    from lookahead.script.files.contents import Contents
    from lookahead.script.files.recorder import Recorder
    from lookahead.script.files.zones import Zones

_GONE, _IN_PLACE, _NEW, _LINK, _DATABASE, _LOST, _MIXED = range(7)
_COMPANIONS = "-wal", "-shm", "-journal"
_SMALL = 1 << 20


class Snapshots:
    def __init__(self, recorder: Recorder, contents: Contents, zones: Zones) -> None:
        self._recorder, self._contents, self._zones = recorder, contents, zones
        self._saved = [(note.running, note.changes) for note in recorder.earlier.of(notes.SNAPSHOT)]
        self._with: dict[str, list[int]] = {}  # By path: the places of the snapshots that have it.
        for at, (_, changes) in enumerate(self._saved):
            for short in [one[1] for one in changes if one[0] != _MIXED]:
                self._with.setdefault(short, []).append(at)
        self._folders = {one[1] for _, all in self._saved for one in all if stat.S_ISDIR(one[2])}
        self._has_links = any(key[OPERATION] == "link" for key, _ in recorder.earlier.changes)
        self.count = len(self._saved)
        self.databases: set[str] = set()  # Those to which the script has connected.
        self.is_stale = True  # The script may have changed something since the last listing.
        self._applied = 0
        self._listing: trees.Listing = {}
        self._unsure: set[str] = set()  # These may have changed again within their clock's tick.
        self._lost: set[str] = set()
        self._mixed: set[str] = set()

    def begin(self) -> None:
        """A command is about to start, and no other is running. Replay will redo the script's changes up to here."""
        if self.is_stale or self.databases:
            self._list()

    def take(
        self, running: Sequence[int], but: Container[str] = (), also: Collection[str] = (), is_partial: bool = False
    ) -> int:
        """Returns how many snapshots there are now. `also` has changes that replay will not make again."""
        before, unsure, forced = self._listing, self._unsure, trees.scan(also)
        after = forced if is_partial else self._list()
        paths = {*also, *forced} | (
            set() if is_partial else set(trees.changed(before, after)) | (unsure & after.keys())
        )
        for path in self.databases:
            paths |= {path} if path + "-wal" in paths else set()
            paths -= {path + ending for ending in _COMPANIONS}
        changes, room, inodes = [], MAX_RESULT, dict[int, str]()
        for path in sorted(paths):
            if path not in but:
                change, size = self._describe(path, before.get(path), after.get(path), inodes, room)
                changes.append(change)
                room -= size
        if changes:
            self._recorder.add(notes.SNAPSHOT, tuple(running), changes)
            self.count += 1
        return self.count

    def note_mixed(self, paths: Collection[str]) -> None:
        """A command has changed these, which no snapshot can have while the script is writing them too."""
        if paths:
            self._recorder.add(notes.SNAPSHOT, (), [(_MIXED, self._recorder.short(one), 0, 0, ()) for one in paths])
            self.count += 1

    def apply(self, count: int) -> None:
        while self._applied < min(count, len(self._saved)):
            changes: list[Any] = [
                (how, self._recorder.full(path), *rest) for how, path, *rest in self._saved[self._applied][1]
            ]
            self._applied += 1
            for how, path, *_ in reversed(changes):
                self._lost.discard(path)
                self._mixed.add(path) if how == _MIXED else self._mixed.discard(path)
                if how in (_GONE, _NEW, _LINK):
                    with suppress(NotADirectoryError):
                        raw.remove(path)
            for change in changes:
                with room.needed(self._recorder):
                    self._make(*change)
            for _, path, mode, time, _ in reversed(changes):
                if stat.S_ISDIR(mode):
                    raw.make(path, mode, ())
                    posix.utime(path, ns=(time, time))
            self.is_stale = True

    @property
    def is_behind(self) -> bool:
        return self._applied < len(self._saved)

    def covers(self, path: str, count: int) -> bool:
        """Whether a snapshot after the first `count` has this path, so that replay need not change it.

        One that is yet to be applied does not do for a folder, which it may have without the script's files, or for a
        file that the script may first link to, or rename by itself or with its folder.
        """
        short = self._recorder.short(path)
        if self.has_replaced(path, count):
            return short not in self._folders or not os.path.isdir(path)
        parts, earlier = short.split("/"), self._recorder.earlier
        is_needed = short in self._folders or self._has_links
        is_needed |= any(earlier.removals["/".join(parts[: at + 1])] > 0 for at in range(len(parts)))
        return not is_needed and self._with.get(short, [-1])[-1] >= count

    def has_replaced(self, path: str, count: int) -> bool:
        """Whether such a snapshot has been applied already, for another thread."""
        places = self._with.get(self._recorder.short(path), [])
        return bisect_left(places, count) < bisect_left(places, self._applied)

    def has_renamed(self, source: str, target: str, count: int) -> bool:
        """Whether one that has been applied already has the whole of this rename."""
        old, new = self._recorder.short(source), self._recorder.short(target)
        at = next((at for at in self._with.get(old, ()) if count <= at < self._applied), None)
        is_first = at is not None and next((one for one in self._with.get(new, ()) if one >= count), None) == at
        return is_first and any(one[0] == _GONE and one[1] == old for one in self._saved[at or 0][1])

    def have_part_of(self, command: int) -> bool:
        """Whether they may hold some of what an unfinished command did."""
        return any(command in running for running, _ in self._saved)

    def catch_up(self) -> None:
        self.apply(len(self._saved))
        for path in sorted(self._lost)[:1]:
            self._recorder.refuse(
                f"go on without {self._recorder.short(path)}, which was not saved: a command may leave at most "
                f"{MAX_RESULT >> 20} MiB of new content in the run's folder, and it has to be readable"
            )
        for path in sorted(filter(os.path.lexists, self._mixed))[:1]:
            short = self._recorder.short(path)
            self._recorder.refuse(f"go on without what a command did to {short} while the script was writing it too")
        self._lost.clear()
        self._mixed.clear()

    def _list(self) -> trees.Listing:
        recent = raw.now() - RECENT
        self._listing = trees.scan([self._recorder.top[:-1], *self._zones.temporary])
        self._unsure = {
            path
            for path, found in self._listing.items()
            if found.st_ctime_ns > recent and stat.S_ISREG(found.st_mode) and found.st_size <= _SMALL
        } - self.databases
        self.is_stale = False
        return self._listing

    def _describe(
        self, path: str, old: os.stat_result | None, new: os.stat_result | None, inodes: dict[int, str], room: int
    ) -> tuple[tuple[Any, ...], int]:
        """A change, and how much it has added to the trail."""
        short = self._recorder.short(path)
        if new is None:
            return (_GONE, short, 0, 0, ()), 0
        is_folder = stat.S_ISDIR(new.st_mode)
        if new.st_nlink > 1 and not is_folder and inodes.setdefault(new.st_ino, short) != short:
            return (_LINK, short, new.st_mode, 0, inodes[new.st_ino]), 0
        how = _IN_PLACE if is_folder or (old and old.st_ino == new.st_ino) else _NEW
        try:
            if new.st_size > room:
                raise OSError
            pieces: Iterable[bytes] = trees.content(path, new)
            if path in self.databases and how == _IN_PLACE and new.st_size:
                from lookahead.script.files.databases import images

                how, data = _DATABASE, images.dump(path)
                pieces = (data[at : at + raw.CHUNK] for at in range(0, len(data), raw.CHUNK))
            digests, size = self._contents.store(pieces)
        except FileNotFoundError:  # Another command has just removed it.
            return (_GONE, short, 0, 0, ()), 0
        except OSError:
            return (_LOST, short, 0, 0, ()), 0
        return (how, short, new.st_mode, new.st_mtime_ns, digests), size

    def _make(self, how: int, path: str, mode: int, time: int, detail: Any) -> None:
        try:
            if how == _LINK:
                posix.link(self._recorder.full(detail), path)
            elif how == _DATABASE:
                from lookahead.script.files.databases import images

                images.load(path, b"".join(self._contents.load(detail)))
            elif how in (_IN_PLACE, _NEW):
                raw.make(path, mode | 0o700 * stat.S_ISDIR(mode), self._contents.load(detail), time)
        except OSError:
            how = _LOST
        if how == _LOST:
            self._lost.add(path)

"""What commands have done to a cluster run's folder, for the next runner.

A snapshot has each file that has changed since the one before, whoever changed it. So commands that overlap need no
telling apart, and a lock file that one snapshot has caught is removed by the next. Replay applies them in order.
"""

from __future__ import annotations

import os
import posix
import stat
from bisect import bisect_left
from contextlib import contextmanager, nullcontext, suppress
from functools import cached_property

from lookahead.core.packs import MAX_RUN_BYTES
from lookahead.process.threads import get_ident
from lookahead.record import notes
from lookahead.record.notes import OPERATION
from lookahead.script.boundary import transfers
from lookahead.script.files import mappings, raw, room, trees
from lookahead.script.files.contents import RECENT
from lookahead.workspace.chunks import Chunks, Unavailable, timer_stopped
from lookahead.workspace.listing import Listing, Stamp

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable, Collection, Container, Iterable, Iterator, Sequence
    from typing import Any

    from lookahead.script.files.contents import Contents
    from lookahead.script.files.recorder import Recorder
    from lookahead.script.files.zones import Zones

_GONE, _IN_PLACE, _NEW, _LINK, _DATABASE, _LOST, _MIXED = range(7)
_COMPANIONS = "-wal", "-shm", "-journal"
_SMALL = 1 << 20
_LARGEST_DATABASE = 256 << 20  # Of those to which the script has connected, since they are copied in memory.


class Snapshots:
    def __init__(self, recorder: Recorder, contents: Contents, zones: Zones) -> None:
        self._recorder, self._zones = recorder, zones
        self._notes = recorder.earlier.of(notes.SNAPSHOT)
        self._chunks = Chunks(recorder.parts.link, contents)
        self._has_links = any(key[OPERATION] == "link" for key, _ in recorder.earlier.changes)
        self.count = len(self._notes)
        self.databases: set[str] = set()  # Those to which the script has connected.
        self.is_stale = True  # The script may have changed something since the last listing.
        self.has_strayed = False  # A tool has done so since then, and its C code may have mapped a file.
        self._applied = 0
        self._listing = Listing()
        self._unsure: set[str] = set()  # These may have changed again within their clock's tick.
        self._mapped: set[str] = set()  # These were saved while a command may have had them mapped for writing.
        self._lost: set[str] = set()
        self._mixed: set[str] = set()

    @cached_property
    def saved(self) -> list[tuple[Sequence[int], Sequence[Any]]]:
        """The snapshots of earlier attempts: for each, the commands that were running and the changes."""
        try:
            with self._recorder.lock, self._off_the_clock():
                return [(it.running, it.changes or self._chunks.read_manifest(it.manifest)) for it in self._notes]
        except Unavailable as error:
            self._recorder.refuse(f"go on without what commands left in its folder, since {error}")
            return [(note.running, note.changes) for note in self._notes]

    @cached_property
    def _with(self) -> dict[str, list[int]]:
        """By path: the places of the snapshots that have it."""
        places: dict[str, list[int]] = {}
        for at, (_, changes) in enumerate(self.saved):
            for short in [one[1] for one in changes if one[0] != _MIXED]:
                places.setdefault(short, []).append(at)
        return places

    @cached_property
    def _folders(self) -> set[str]:
        return {one[1] for _, changes in self.saved for one in changes if stat.S_ISDIR(one[2])}

    def begin(self) -> None:
        """A command is about to start, and no other is running. Replay will redo the script's changes up to here."""
        if self.is_stale or self.databases:
            self._list(is_at_rest=True)

    def take(
        self, running: Sequence[int], but: Container[str] = (), also: Collection[str] = (), is_partial: bool = False
    ) -> int:
        """Returns how many snapshots there are now. `also` has changes that replay will not make again."""
        unsure, forced = self._unsure, trees.scan(also)
        before = {} if is_partial else self._list(is_at_rest=len(running) <= 1)
        paths = {*also, *forced, *before, *(() if is_partial else unsure)}
        if not is_partial:
            paths |= self._unmapped({path for path in paths if path not in but}, is_at_rest=len(running) <= 1)
        for path in self.databases:
            paths |= {path} if path + "-wal" in paths else set()
            paths -= {path + ending for ending in _COMPANIONS}
        if ordered := [path for path in sorted(paths) if path not in but]:
            inodes, stamps = dict[int, str](), self._listing.stamps
            try:
                with self._off_the_clock():
                    changes = [self._describe(path, before.get(path, stamps.get(path)), inodes) for path in ordered]
                    manifest = self._chunks.commit(changes)
            except BaseException:  # As from a signal's handler.
                changes, manifest = [(_LOST, self._recorder.short(path), 0, 0, ()) for path in ordered], ()
                raise
            finally:
                self._recorder.add(notes.SNAPSHOT, tuple(running), () if manifest else changes, *manifest)
                self.count += 1
        return self.count

    def note_mixed(self, paths: Collection[str]) -> None:
        """A command has changed these, which no snapshot can have while the script is writing them too."""
        if paths:
            self._recorder.add(notes.SNAPSHOT, (), [(_MIXED, self._recorder.short(one), 0, 0, ()) for one in paths])
            self.count += 1

    def apply(self, count: int) -> None:
        while self._applied < min(count, len(self._notes)):
            changes: list[Any] = [
                (how, self._recorder.full(path), *rest) for how, path, *rest in self.saved[self._applied][1]
            ]
            self._applied += 1
            for how, path, mode, *_ in changes:  # A folder comes first, and replaces any link in its place.
                self._lost.discard(path)
                self._mixed.add(path) if how == _MIXED else self._mixed.discard(path)
                if how in (_GONE, _NEW, _LINK):
                    with suppress(NotADirectoryError):
                        raw.remove(path)
                elif stat.S_ISDIR(mode):
                    with suppress(OSError):  # `_make` tries again.
                        raw.make(path, mode | 0o700, ())
            read = self._chunks.reader(digest for one in changes if one[0] != _LINK for digest in one[4])
            with self._off_the_clock():
                for change in changes:
                    self._make(read, *change)
            for _, path, mode, time, _ in reversed(changes):
                if stat.S_ISDIR(mode):
                    raw.make(path, mode, ())
                    posix.utime(path, ns=(time, time))
            self.is_stale = True

    @property
    def is_behind(self) -> bool:
        return self._applied < len(self._notes)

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
        return is_first and any(one[0] == _GONE and one[1] == old for one in self.saved[at or 0][1])

    def have_part_of(self, command: int) -> bool:
        """Whether they may hold some of what an unfinished command did."""
        return any(command in note.running for note in self._notes)

    def catch_up(self) -> None:
        self.apply(len(self._notes))
        for path in sorted(self._lost)[:1]:
            self._recorder.refuse(
                f"go on without {self._recorder.short(path)}, which was not saved: commands may leave at most "
                f"{MAX_RUN_BYTES >> 30} GiB of new content in the run's folder, and it has to be readable"
            )
        for path in sorted(filter(os.path.lexists, self._mixed))[:1]:
            short = self._recorder.short(path)
            self._recorder.refuse(f"go on without what a command did to {short} while the script was writing it too")
        self._lost.clear()
        self._mixed.clear()

    def _unmapped(self, changed: set[str], is_at_rest: bool) -> set[str]:
        """Return the files to save again, since they were being written when they were saved, and no longer are.

        A second write to a page of a memory map changes nothing that a listing would show.
        """
        stamps, earlier = self._listing.stamps, self._mapped
        files = {path for path in earlier | changed if path in stamps and stat.S_ISREG(stamps[path].mode)}
        self._mapped = set() if is_at_rest else set(filter(mappings.may_exist, files - self.databases))
        return (earlier & files) - self._mapped

    @contextmanager
    def _off_the_clock(self) -> Iterator[None]:
        is_main = get_ident() == self._recorder.steps.main_thread
        with transfers.under_way(), timer_stopped() if is_main else nullcontext():
            yield

    def _list(self, is_at_rest: bool) -> dict[str, Stamp | None]:
        """Return the paths that have changed since the last listing, with how they were."""
        recent, tops = raw.now() - RECENT, [self._recorder.top[:-1], *self._zones.temporary]
        changed = self._listing.refresh(tops, is_at_rest and not self.has_strayed)
        stamps = ((path, self._listing.stamps.get(path)) for path in (*changed, *self._unsure))
        self._unsure = {
            path
            for path, now in stamps
            if now and now.changed > recent and stat.S_ISREG(now.mode) and now.size <= _SMALL
        } - self.databases
        self.is_stale = self.has_strayed = False
        return changed

    def _describe(self, path: str, old: Stamp | None, inodes: dict[int, str]) -> tuple[Any, ...]:
        """Return the change that makes a path as it is now, and add its content to the snapshot."""
        short = self._recorder.short(path)
        if not (new := raw.status(path, follow=False)) or (old and path not in self._listing.stamps):
            return _GONE, short, 0, 0, ()
        is_folder = stat.S_ISDIR(new.st_mode)
        if new.st_nlink > 1 and not is_folder and inodes.setdefault(new.st_ino, short) != short:
            return _LINK, short, new.st_mode, 0, inodes[new.st_ino]
        is_same = old and old.inode == new.st_ino and stat.S_IFMT(old.mode) == stat.S_IFMT(new.st_mode)
        how = _IN_PLACE if is_folder or is_same else _NEW
        try:
            if new.st_size > self._chunks.room:
                raise OSError
            pieces: Iterable[bytes] = trees.content(path, new)
            if path in self.databases and how == _IN_PLACE and new.st_size:
                from lookahead.script.files.databases import images

                if new.st_size > _LARGEST_DATABASE:
                    raise OSError
                how, data = _DATABASE, images.dump(path)
                pieces = (data[at : at + raw.CHUNK] for at in range(0, len(data), raw.CHUNK))
            return how, short, new.st_mode, new.st_mtime_ns, self._chunks.add(pieces)
        except FileNotFoundError:  # Another command has just removed it.
            return _GONE, short, 0, 0, ()
        except TimeoutError:  # It is from a signal's handler, so the script has to get it.
            raise
        except OSError:
            return _LOST, short, 0, 0, ()

    def _make(self, read: Callable[[bytes], bytes], how: int, path: str, mode: int, time: int, detail: Any) -> None:
        try:
            if how == _LINK:
                posix.link(self._recorder.full(detail), path)
            elif how == _DATABASE:
                from lookahead.script.files.databases import images

                images.load(path, b"".join(map(read, detail)))
            elif how in (_IN_PLACE, _NEW):
                with room.needed(self._recorder):
                    raw.make(path, mode | 0o700 * stat.S_ISDIR(mode), map(read, detail), time)
        except OSError:
            how = _LOST
        except Unavailable as error:
            self._recorder.refuse(f"go on without {self._recorder.short(path)}, since {error}")
        if how == _LOST:
            self._lost.add(path)

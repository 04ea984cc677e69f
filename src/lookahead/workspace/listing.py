"""Remembers how the files below some paths were, to tell which have changed since."""

from __future__ import annotations

import posix
import stat
from contextlib import suppress

from lookahead.core.tuples import NamedTuple

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Container, Iterable, Iterator

    from lookahead.workspace.watch import Watch

WATCHED_FROM = 2000  # Entries. Fewer are listed in a few milliseconds.


class Stamp(NamedTuple):
    """What differs after any change to a file."""

    changed: int  # In nanoseconds.
    inode: int
    size: int
    mode: int


class Listing:
    def __init__(self, but: Container[str] = ()) -> None:
        """It leaves out the paths in `but`, and all below them, unless they are among the tops."""
        self._but = but
        self.stamps: dict[str, Stamp] = {}  # By path.
        self._tops: set[str] = set()
        self._subfolders: dict[str, list[str]] = {}
        self._watch: Watch | None = None
        self._may_watch = True
        self._just_added: set[str] = set()  # These may have changed between their stamp and their mark.

    def refresh(self, tops: Iterable[str], is_at_rest: bool) -> dict[str, Stamp | None]:
        """Bring `stamps` up to date, and return each path that has changed with the stamp that it had.

        A large folder is not listed again if it `is_at_rest`: no process may have its files mapped for writing.
        """
        old_tops, self._tops = self._tops, set(tops)
        touched = self._watch.touched() if self._watch else None
        changed = None
        if is_at_rest and touched is not None:
            changed = self._look_at(touched | self._just_added, old_tops - self._tops)
        if changed is None:
            changed = self._list_all()
        if self._watch:
            self._add_to_watch(set(filter(self.stamps.__contains__, changed)))
        elif self._may_watch and len(self.stamps) >= WATCHED_FROM:
            self._add_to_watch(set(self.stamps))
        return changed

    def closed_folders(self) -> list[str]:
        """List those that cannot be looked into, so that no stamp shows a change there."""
        modes = ((path, self.stamps[path].mode) for path in self._subfolders.keys() & self.stamps.keys())
        return [path for path, mode in modes if mode & 0o500 != 0o500 and is_closed(path)]

    def _list_all(self) -> dict[str, Stamp | None]:
        self._subfolders = {}
        before, self.stamps = self.stamps, dict(self._walk(self._tops))
        # A file's hard links are reported together, though moving its folder changes no stamp of the others.
        inodes = {stamp.inode for path, stamp in self.stamps.items() if before.get(path) != stamp}
        differing = (path for path, stamp in self.stamps.items() if stamp.inode in inodes)
        return {path: before.get(path) for path in (*differing, *before.keys() - self.stamps.keys())}

    def _look_at(self, touched: set[str], dropped: set[str]) -> dict[str, Stamp | None] | None:
        """As `_list_all`, given what has been touched. Returns None if a folder has been moved or removed."""
        paths = self._tops.union(filter(self.stamps.__contains__, touched))
        # The removal of a folder is not reported for itself while some process has it open.
        paths.update(*(self._subfolders.get(path, ()) for path in touched))
        found = {path: stamp_of(path) for path in paths} | dict.fromkeys(dropped)
        new: list[str] = []
        for path, stamp in found.items():
            if path not in self._subfolders:
                new += [path] if stamp and stat.S_ISDIR(stamp.mode) else []
            elif not stamp or (stamp.inode, stamp.mode) != (self.stamps[path].inode, self.stamps[path].mode):
                return None
            elif path in touched:
                new += [inner for inner in _paths_in(path) if inner not in self.stamps]
        found.update(self._walk(new))
        changed = {path: self.stamps.get(path) for path, stamp in found.items() if self.stamps.get(path) != stamp}
        for path in changed:
            if stamp := found[path]:
                self.stamps[path] = stamp
            else:
                del self.stamps[path]
        return changed

    def _walk(self, tops: Iterable[str]) -> Iterator[tuple[str, Stamp]]:
        paths = list(tops)
        while paths:
            path = paths.pop()
            if (path in self._tops or path not in self._but) and (stamp := stamp_of(path)):
                yield path, stamp
                if stat.S_ISDIR(stamp.mode):
                    self._subfolders.get(path.rpartition("/")[0], []).append(path)
                    self._subfolders[path] = []
                    paths += _paths_in(path)

    def _add_to_watch(self, paths: set[str]) -> None:
        from lookahead.workspace.watch import Watch

        try:
            self._watch = self._watch or Watch()
            for path in paths:
                self._watch.add(path, stat.S_ISDIR(self.stamps[path].mode))
            self._just_added = paths
        except OSError:
            if self._watch:
                self._watch.close()
            self._watch, self._may_watch = None, False


def is_closed(folder: str) -> bool:
    return not posix.access(folder, posix.R_OK | posix.X_OK, effective_ids=True)


def stamp_of(path: str) -> Stamp | None:
    try:
        found = posix.lstat(path)
    except OSError:
        return None
    return Stamp(found.st_ctime_ns, found.st_ino, found.st_size, found.st_mode)


def _paths_in(folder: str) -> list[str]:
    with suppress(OSError):
        return [f"{folder}/{name}" for name in posix.listdir(folder)]
    return []

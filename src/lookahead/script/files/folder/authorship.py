"""Finds what has changed in a cluster run's private places, and which of that is proved to be the script's own work.

A path's stamp is read before and after each of the script's operations on it. If it never differs in between, nobody
else has changed it. Any other path is *unproved*, whether a command, a server or the script's C code has changed it.
"""

from __future__ import annotations

import stat
from collections import Counter

from lookahead.process.threads import RLock, pause
from lookahead.script.files import raw
from lookahead.script.files.contents import RECENT
from lookahead.workspace.listing import Listing, Stamp, stamp_of

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Collection, Iterable

    from lookahead.script.files.recorder import Recorder
    from lookahead.script.files.zones import Zones

    Survey = dict[str, tuple[Stamp | None, Stamp | None, bool]]  # By path: its old and new stamps, and if it is proved.


class Authorship:
    def __init__(self, recorder: Recorder, zones: Zones, commands: Collection[int]) -> None:
        """`commands` are those that are running at any time."""
        self._recorder, self._zones, self._commands = recorder, zones, commands
        self._listing = Listing(but=recorder.home.mounts)
        self._lock = RLock()  # Never held while waiting, since a writer takes it inside its buffer's lock.
        self._known: dict[str, Stamp | None] = {}  # As the last survey found each path, or the script has left it.
        self._busy: Counter[str] = Counter()  # The operations that are under way.
        self._touched: set[str] = set()
        self._unproved: set[str] = set()
        self._tallies: Counter[str] = Counter()
        self._by_tools: dict[int, Counter[str]] = {}  # What each call in progress has added to those.
        self._newest = 0  # The time of the latest change.
        self.unsettled: set[str] = set()  # Replay may fail to put these in place, so they are saved after any change.

    @property
    def paths(self) -> Collection[str]:
        """All that the last survey has found."""
        return self._listing.stamps

    def begin(self) -> None:
        """Take the private places as each attempt finds them."""
        self._listing.refresh(self._zones.tops(), True)
        self._known = dict(self._listing.stamps)
        self._newest = max((stamp.changed for stamp in self._listing.stamps.values()), default=0)

    def has_changed(self, path: str) -> bool:
        """Tell whether a survey would find this path unproved."""
        with self._lock:
            return not self._busy[path] and stamp_of(path) != self._known.get(path)

    def enter(self, paths: Iterable[str], is_exclusive: bool = True) -> None:
        """The script begins an operation. Unless it `is_exclusive`, a command's change could hide behind it."""
        with self._lock:
            for path in paths:
                may_hide = self._commands and (self._busy[path] or not is_exclusive)
                if may_hide or self.has_changed(path):
                    self._unproved.add(path)
                self._busy[path] += 1

    def leave(self, paths: Iterable[str], weight: int, growth: int | None = None) -> None:
        """It has ended. Its `weight` is 0 if it was to change nothing. An append knows the file's `growth`."""
        bodies = self._recorder.steps.bodies()
        with self._lock:
            for path in paths:
                old, new = self._known.get(path), stamp_of(path)
                if (left := self._busy.pop(path, 1) - 1) > 0:
                    self._busy[path] = left
                if old == new and not weight:
                    continue
                has_more = self._commands and growth is not None and not (old and new and new.size == old.size + growth)
                if has_more or path in self.unsettled or (self._commands and not weight):
                    self._unproved.add(path)
                elif path not in self._unproved:
                    self._known[path] = new
                self._touched.add(path)
                self._tallies[path] += weight
                for body in bodies:
                    self._by_tools.setdefault(body.scope.number, Counter())[path] += weight
                if not (old and new and old.inode == new.inode) and (folder := path.rpartition("/")[0]) in self._known:
                    self._follow_folder(folder)

    def carry(self, source: str, target: str) -> None:
        """The script is about to give a file another name."""
        with self._lock:
            if source in self._unproved or source in self.unsettled:
                self._unproved.add(target)

    def doubt(self, paths: Iterable[str]) -> None:
        """Have the next survey find these unproved."""
        with self._lock:
            self._unproved.update(paths)

    def doubt_closed_folders(self) -> None:
        self.doubt(self._listing.closed_folders())

    def accept(self, path: str) -> None:
        """Replay has made this path as the run had it."""
        with self._lock:
            self._known[path] = stamp_of(path)
            self._touched.add(path)

    def end_tool(self, step: int, is_skipped: bool) -> set[str]:
        """Return the paths that a tool has changed, if replay will not make those changes."""
        with self._lock:
            tallies = self._by_tools.pop(step, None)
            if not (tallies and is_skipped):
                return set()
            outer = [self._by_tools.get(one.scope.number) for one in self._recorder.steps.bodies()]
            for counter in self._tallies, *outer:
                if counter is not None:
                    counter.subtract(tallies)
            return set(tallies)

    def tally(self, path: str) -> int:
        """Return a sum over the script's operations on this path and the folders above it, in whatever order."""
        total = 0
        while path:
            total, path = total + self._tallies[path], path.rpartition("/")[0]
        return total

    def stamp(self, path: str) -> Stamp | None:
        return self._known.get(path)

    def is_busy(self, path: str) -> bool:
        return path in self._busy

    def survey(self, is_at_rest: bool) -> Survey:
        """Return what has changed since the last time. If it `is_at_rest`, no other process has a file mapped."""
        listed, found = self._listing.refresh(self._zones.tops(), is_at_rest), {}
        with self._lock:
            unproved, touched, self._unproved, self._touched = self._unproved, self._touched, set(), set()
            for path in {*listed, *unproved, *touched}:
                if path in self._busy and path not in unproved:
                    self._touched.add(path)
                    continue
                old, new = self._known.pop(path, None), None if self._is_below_link(path) else stamp_of(path)
                if not self._zones.is_own(path):  # It was temporary.
                    continue
                if new:
                    self._known[path], self._newest = new, max(self._newest, new.changed)
                found[path] = old, new, path not in unproved and (old == new or _is_same_folder(old, new))
        return found

    def await_tick(self) -> None:
        """Return once any further change is sure to give a file another stamp. Their clock is a coarse one."""
        while 0 <= self._newest - raw.now() < RECENT:
            pause(0.0005)

    def _is_below_link(self, path: str) -> bool:
        """Tell whether a link has taken the place of a folder above it, so that it now names another file."""
        while path and not (stamp := self._listing.stamps.get(path := path.rpartition("/")[0])):
            pass
        return bool(path and stamp and stat.S_ISLNK(stamp.mode))

    def _follow_folder(self, folder: str) -> None:
        if not self._commands and _is_same_folder(self._known[folder], new := stamp_of(folder)):
            self._known[folder] = new


def _is_same_folder(old: Stamp | None, new: Stamp | None) -> bool:
    """The names in a folder are paths of their own."""
    return bool(old and new and stat.S_ISDIR(new.mode) and (old.inode, old.mode) == (new.inode, new.mode))

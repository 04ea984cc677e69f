"""Puts the changes of checkpoints in place on replay, and keeps account of those that it cannot.

C code's changes are saved as anyone's are, but replay makes them again too, and the script's memory goes with replay's
version. So that version stands, unless a command may have had a part in the saved one.
"""

from __future__ import annotations

import os
import posix
import stat
from contextlib import suppress

from lookahead.core.packs import MAX_RUN_BYTES
from lookahead.script.files import raw, room
from lookahead.script.files.earlier import is_within
from lookahead.script.files.folder.changes import DATABASE, GONE, IN_PLACE, LEFT, LINK, LOST, MIXED, NEW, Change
from lookahead.script.files.folder.saving import COMPANIONS, OpenFiles, content_of, extras_of
from lookahead.workspace.chunks import Unavailable, digest_of

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable, Container, Iterable, Sequence

    from lookahead.script.files.folder.authorship import Authorship
    from lookahead.script.files.handles import Handles
    from lookahead.script.files.recorder import Recorder
    from lookahead.workspace.chunks import Chunks

_NOT_SAVED = (
    "go on without {}, which was not saved: a run may leave at most "
    f"{MAX_RUN_BYTES >> 30} GiB of new content in its folder, and that has to be readable"
)
_SHARED = "go on without what a command did to {} while the script was writing it too"
_READ_TOO_SOON = "rely on what C code has read of {}, which a running command may have changed before that"
_RENAMED = "go on without {}, which C code has now made under another name"
_EXTRA = "go on though C code has made {}, which the run did not have at this point"


class Restorer:
    def __init__(
        self, recorder: Recorder, authorship: Authorship, handles: Handles, chunks: Chunks, databases: Container[str]
    ) -> None:
        self._recorder, self._authorship, self._handles, self._chunks = recorder, authorship, handles, chunks
        self._databases = databases
        self.waiting: dict[str, list[Change]] = {}  # By path: those whose tally replay does not have.
        self._times: dict[str, Change] = {}  # Of the paths that are left to replay.
        self._doubts: dict[str, str] = {}  # By path: why it is not as the run had it.
        self._recorded: set[str] = set()  # The paths that checkpoints have found.
        self._extra: set[str] = set()  # The others that C code has made.
        self._absent: dict[str, str] = {}  # By path: why the script must not use it.
        self._made: set[str] = set()  # What C code had changed at the last look.
        self._held: set[int] = set()  # The inodes that it had open then.
        self._modes: dict[str, int] = {}  # Of the folders that are writable only for the moment.

    def made_by_c(self) -> set[str]:
        """Return the paths that C code has changed since the last call. On replay, no other process is at work."""
        made = set()
        for path, (old, new, is_proved) in self._authorship.survey(True).items():
            if is_proved or (path.endswith(COMPANIONS) and path.rpartition("-")[0] in self._databases):
                continue
            if not new:
                self._extra.discard(path)
            elif "/__pycache__" not in path:  # Python checks what it finds there.
                if not old and path not in self._recorded:
                    self._extra.add(path)
                if not old or sum(raw.stamp(raw.status(path, follow=False))[2:]) >= self._recorder.began:
                    made.add(path)
        return made

    def look(self, changes: Iterable[Change], is_needed: bool) -> None:
        """Find what C code has done, before the checkpoints with these changes are put in place."""
        self._made = self.made_by_c() if is_needed else set()
        self._held = OpenFiles(self._handles).by_c if is_needed and (self._made or self._extra) else set()
        for change in changes:
            self._extra.discard(change.path)
            self._recorded.discard(change.path) if change.how == GONE else self._recorded.add(change.path)
            self._times[change.path] = change

    def check_reads(self, changes: Iterable[Change], read: Container[str]) -> None:
        """Park if C code has `read` a path which the run may have had with one of these changes by then."""
        for path in [change.path for change in changes if change.how != LEFT and change.path not in self._made]:
            if path in read or os.path.dirname(path) in read:
                self._recorder.refuse(_READ_TOO_SOON.format(self._recorder.short(path)))

    def hold_to(self, changes: Sequence[Change], had_commands: bool, is_exact: bool) -> None:
        """Make these paths as a checkpoint has them. It `is_exact` if all of the script is just where it was then."""
        extra = [] if had_commands or not changes else self._closed_extra()
        for change in [change for change in changes if change.how != LEFT]:
            path, may_replace = change.path, had_commands and is_exact and _inode(change.path) not in self._held
            for ending in COMPANIONS if change.how == DATABASE else ():  # Its image has all that they held.
                self._doubts.pop(path + ending, None)
                self.waiting.pop(path + ending, None)
            if self._absent.get(path) == _RENAMED:
                self._doubts |= {path: _RENAMED} if had_commands else {}
            elif extra and change.how != GONE and not raw.status(path, follow=False):
                self._extra.remove(extra.pop())
                self._absent[path] = _RENAMED
            elif path in self._made and change.how != DATABASE and not may_replace:
                if self.is_as(change):  # So what the run did to it next can follow.
                    self._doubts.pop(path, None)
                    if _inode(path) not in self._held:
                        self._made.discard(path)
                elif had_commands or path in self._doubts or path in self.waiting:
                    self._doubts[path] = _SHARED
                self.waiting.pop(path, None)
            else:
                is_own_file = change.how == NEW and path in self._made and not change.origin
                self.waiting.setdefault(path, []).append(change._replace(how=IN_PLACE) if is_own_file else change)
                self._made.discard(path)
        self.settle(is_exact)

    def drop_extra(self, is_exact: bool) -> None:
        """Remove the files that C code has made and no checkpoint has found, since a command had taken them away."""
        for path in reversed(self._closed_extra()):
            if is_exact:
                self.put([Change(GONE, path)])
                self._absent[path] = _EXTRA
                self._extra.remove(path)
            else:
                self._doubts[path] = _EXTRA

    def _closed_extra(self) -> list[str]:
        return sorted(path for path in self._extra if _inode(path) not in self._held)

    def settle(self, is_exact: bool = False) -> None:
        """Put in place each waiting change whose time has come."""
        due = []
        for path, changes in self.waiting.copy().items():
            ready = [at for at, change in enumerate(changes) if is_exact or self._is_due(change)]
            if ready:
                change, self.waiting[path] = changes[ready[-1]], changes[ready[-1] + 1 :]
                was_replaced = any(one.how in (GONE, NEW) for one in changes[: ready[-1]])
                due.append(change._replace(how=NEW) if was_replaced and _is_file(change, IN_PLACE) else change)
                if not self.waiting[path]:
                    del self.waiting[path]
        if due:
            self.put(sorted(due, key=lambda change: change.path))

    def put(self, changes: Sequence[Change]) -> None:
        """Make these changes, in which a folder comes before what is in it."""
        kept = {one.path: self._set_aside(one.origin, at) for at, one in enumerate(changes) if one.origin}
        for change in changes:
            self._doubts.pop(change.path, None)
            with suppress(OSError):  # `_make` tries again.
                if change.how in (GONE, NEW, LINK) or kept.get(change.path):
                    self._make_room(change.path)
                    raw.remove(change.path)
                elif stat.S_ISDIR(change.mode):  # It replaces any link in its place.
                    self._make_room(change.path)
                    raw.make(change.path, change.mode | 0o700, ())
                if aside := kept.get(change.path):
                    with raw.permit:
                        posix.rename(aside, change.path)
        different = [one for one in changes if one.how != LINK and not self.is_as(one)]
        read = self._chunks.reader(digest for one in different for digest in one.detail)
        for change in *different, *(one for one in changes if one.how == LINK):
            self._make(read, change)
        for path, mode in sorted(self._modes.items(), reverse=True):
            with suppress(OSError):
                posix.chmod(path, mode)
        self._modes.clear()
        for change in reversed(changes):
            if stat.S_ISDIR(change.mode):
                with suppress(OSError):
                    posix.chmod(change.path, stat.S_IMODE(change.mode))
            _set_extras(change)
            self._set_time(change)
            self._authorship.accept(change.path)
            if change.how != GONE:
                self._absent.pop(change.path, None)

    def before_use(self, paths: Iterable[str]) -> None:
        """Park if the script has the name of a file that is not there, since C code has named it anew."""
        for path in paths if self._absent else ():
            why, short = self._absent.pop(path, None), self._recorder.short(path)
            if why == _EXTRA and any(short in key for key in self._recorder.earlier.answers.copy()):
                continue  # The run knew it by the same name.
            if why and not raw.status(path, follow=False):
                self._recorder.refuse(why.format(short))

    def refuse_lost(self, paths: Sequence[str]) -> None:
        """No checkpoint is left to bring what was not saved. Park before the script can print what it finds there."""
        for lost, why in self._doubts.copy().items():
            if why == _NOT_SAVED and any(is_within(path, (lost,)) for path in paths):
                self._recorder.refuse(why.format(self._recorder.short(lost)))

    def conclude(self) -> None:
        """Replay has passed all checkpoints. Park if a path is not as the run had it."""
        self.settle()
        later = self.made_by_c() if self._times else set()
        self._authorship.doubt(later)
        for change in self._times.values():
            if change.path not in later and self._is_due(change) and self._set_time(change):
                self._authorship.accept(change.path)
        doubts = {path: why for path, why in self._doubts.items() if why != _EXTRA or path in self._extra}
        for path, why in sorted((doubts | dict.fromkeys(self.waiting, _SHARED)).items())[:1]:
            self._recorder.refuse(why.format(self._recorder.short(path)))
        self._authorship.doubt([*doubts, *self.waiting])  # An operator has accepted these as they are.
        for settled in self._times, self._doubts, self.waiting, self._extra, self._recorded:
            settled.clear()

    def _is_due(self, change: Change) -> bool:
        authorship = self._authorship
        tally = sum(map(authorship.tally, (change.path, *change.names)))
        return tally == change.tally and not authorship.is_busy(change.path)

    def is_as(self, change: Change) -> bool:
        found = raw.status(change.path, follow=False)
        if not found or found.st_mode != change.mode:
            return not found and change.how == GONE
        if change.how == LINK:
            return found.st_ino == _inode(self._recorder.full(change.detail))
        with suppress(OSError):
            pieces = content_of(change.path, found, change.how == DATABASE, self._handles)
            return tuple(map(digest_of, pieces)) == tuple(change.detail)
        return False

    def _set_aside(self, path: str, number: int) -> str:
        """Give a file a name that nothing else will take, so that it can move to its new one with its inode."""
        for folder in self._recorder.top, raw.scratch_folder() + "/":
            with suppress(OSError), raw.permit:
                posix.link(path, aside := f"{folder}.lookahead-{posix.getpid()}-moved-{number}", follow_symlinks=False)
                return aside
        return ""

    def _make_room(self, path: str) -> None:
        """Make its folder writable until `put` ends."""
        found = raw.status(folder := os.path.dirname(path), follow=False)
        if found and stat.S_ISDIR(found.st_mode) and found.st_mode & 0o700 != 0o700:
            posix.chmod(folder, found.st_mode | 0o700)
            self._modes[folder] = stat.S_IMODE(found.st_mode)

    def _make(self, read: Callable[[bytes], bytes], change: Change) -> None:
        how, path = change.how, change.path
        try:
            self._make_room(path)
            if how == LINK:
                with raw.permit:
                    posix.link(self._recorder.full(change.detail), path, follow_symlinks=False)
            elif how == DATABASE:
                with room.needed(self._recorder), raw.permit:
                    self._load(path, change.mode, b"".join(map(read, change.detail)))
            elif how in (IN_PLACE, NEW):
                with room.needed(self._recorder), raw.permit:
                    raw.make(path, change.mode | 0o700 * stat.S_ISDIR(change.mode), map(read, change.detail))
        except OSError:
            how = LOST
        except Unavailable as error:
            self._recorder.refuse(f"go on without {self._recorder.short(path)}, since {error}")
        if how in (LOST, MIXED):
            self._doubts[path] = _NOT_SAVED if how == LOST else _SHARED

    def _load(self, path: str, mode: int, image: bytes) -> None:
        """Give a database its very bytes, if the script had closed it. SQLite would write other counters there."""
        from lookahead.script.files.databases import images

        if image != images.without_counters(image) and _inode(path) not in OpenFiles(self._handles).all:
            for ending in COMPANIONS:
                raw.remove(path + ending)
            raw.make(path, mode, [image])
        else:
            images.load(path, image)
            posix.chmod(path, stat.S_IMODE(mode))

    def _set_time(self, change: Change) -> bool:
        with suppress(OSError), raw.permit:
            if change.time and posix.lstat(change.path).st_mtime_ns != change.time:
                posix.utime(change.path, ns=(change.time, change.time), follow_symlinks=False)
                return True
        return False


def _set_extras(change: Change) -> None:
    """As far as this runner's user and disk allow."""
    path, extras = change.path, dict(change.extras)
    if change.how not in (IN_PLACE, NEW, DATABASE) or not (found := raw.status(path, follow=False)):
        return
    with suppress(OSError):
        if owner := extras.pop("", None):
            posix.lchown(path, *owner)
    if (old := dict(extras_of(path, found)).keys() - {""}) or extras or (owner and not stat.S_ISLNK(change.mode)):
        with suppress(OSError):
            posix.chmod(path, stat.S_IMODE(change.mode) | stat.S_IWUSR)
            for name in old:
                posix.removexattr(path, name)
            for name, value in extras.items():
                posix.setxattr(path, name, value)
        with suppress(OSError):
            posix.chmod(path, stat.S_IMODE(change.mode))


def _inode(path: str) -> int:
    return sum(raw.stamp(raw.status(path, follow=False))[:1])


def _is_file(change: Change, how: int) -> bool:
    return change.how == how and not stat.S_ISDIR(change.mode)

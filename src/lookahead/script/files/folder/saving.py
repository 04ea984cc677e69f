"""Describes how the paths of a survey are now, and saves the content of those that replay would not make by itself."""

from __future__ import annotations

import posix
import stat
from contextlib import suppress

from lookahead.script.files import mappings, raw, trees
from lookahead.script.files.folder.changes import DATABASE, GONE, IN_PLACE, LEFT, LINK, LOST, MIXED, NEW, Change
from lookahead.workspace.chunks import with_fine_tail
from lookahead.workspace.listing import is_closed

TYPE_CHECKING = False
if TYPE_CHECKING:
    import os
    from collections.abc import Iterable
    from typing import Any

    from lookahead.script.files.folder.authorship import Authorship, Survey
    from lookahead.script.files.handles import Handles
    from lookahead.script.files.recorder import Recorder
    from lookahead.workspace.chunks import Chunks

COMPANIONS = "-wal", "-shm", "-journal"
_RUNNERS = "user.lookahead"  # A runner labels each attempt's folder with this attribute.
_MAGIC = b"SQLite format 3\0"
_LARGEST_DATABASE = 256 << 20  # Of those that the script has open, since they are copied in memory.


class OpenFiles:
    """The inodes that this process has open."""

    def __init__(self, handles: Handles) -> None:
        self.all: set[int] = set()
        self.by_c: set[int] = set()  # For writing, by C code or a memory map. Part of their content may be in memory.
        for fd in map(int, posix.listdir("/proc/self/fd")):
            with suppress(OSError):
                if stat.S_ISREG((found := posix.fstat(fd)).st_mode) and found.st_nlink:
                    self.all.add(found.st_ino)
                    handle = handles.by_fd.get(fd)
                    if (not handle or handle.mapped >= 0) and posix.lstat(f"/proc/self/fd/{fd}").st_mode & stat.S_IWUSR:
                        self.by_c.add(found.st_ino)


def content_of(path: str, found: os.stat_result, is_image: bool, handles: Handles) -> Iterable[bytes]:
    """Return a path's content in the pieces in which it is saved."""
    if not is_image:
        return with_fine_tail(trees.content(path, found))
    from lookahead.script.files.databases import images

    data = images.dump(path)
    if found.st_ino in OpenFiles(handles).all:
        data = images.without_counters(data)
    return with_fine_tail(data[at : at + raw.CHUNK] for at in range(0, len(data), raw.CHUNK))


def extras_of(path: str, found: os.stat_result) -> tuple[tuple[str, Any], ...]:
    """Return the extended attributes that programs have given a path, and under no name its owner, if not we."""
    extras: list[tuple[str, Any]] = []
    if (owner := (found.st_uid, found.st_gid)) != (posix.geteuid(), posix.getegid()):
        extras.append(("", owner))
    with suppress(OSError):
        names = sorted(posix.listxattr(path, follow_symlinks=False))
        extras += [(one, posix.getxattr(path, one)) for one in names if one.startswith("user.") and one != _RUNNERS]
    return tuple(extras)


class Saver:
    def __init__(self, recorder: Recorder, authorship: Authorship, handles: Handles, chunks: Chunks) -> None:
        self._recorder, self._authorship, self._handles, self._chunks = recorder, authorship, handles, chunks
        self.databases: set[str] = set()  # Those to which the script has connected.
        self._survey: Survey = {}
        self._held: set[str] = set()  # These were left out since C code had them open.
        self.inexact: set[str] = set()  # The databases that were saved while the script had them open.
        self._mapped: set[str] = set()  # These were saved while a command may have had them mapped for writing.

    def describe(self, had_commands: bool, is_at_rest: bool) -> list[Change]:
        """Return the changes since the last checkpoint, and add their content to the chunks."""
        authorship = self._authorship
        self._look_again(is_at_rest)
        if had_commands:
            authorship.doubt_closed_folders()
        self._survey = survey = authorship.survey(is_at_rest)
        if all(is_proved for _, _, is_proved in survey.values()):
            return [self._left(path) for path in sorted(survey) if survey[path][1]]
        authorship.await_tick()
        opened = OpenFiles(self._handles)
        images = self._fold_databases(survey, opened)
        old_names, new_names = dict[int, list[str]](), dict[int, list[str]]()
        for path, (old, new, _) in sorted(survey.items()):
            for stamp, names in (old, old_names), (new, new_names):
                if stamp and not stat.S_ISDIR(stamp.mode):
                    names.setdefault(stamp.inode, []).append(path)
        changes = []
        for path, (old, new, is_proved) in sorted(survey.items()):
            if new and new.inode in opened.by_c and not (is_proved or had_commands or path in images):
                self._held.add(path)
                is_proved = True
            if is_proved:
                changes += [self._left(path)] if new else []
                continue
            before, now = (old_names.get(new.inode, []), new_names.get(new.inode, [])) if new else ([], [])
            others = [one for one in {*before, *now} - {path} if authorship.tally(one)]
            tally = sum(map(authorship.tally, (path, *others)))
            keeper = path if path in before else next((one for one in now if one in before), now[0] if now else path)
            if not new and raw.status(path, follow=False):
                continue  # A link has replaced its folder.
            if new and keeper != path:
                change = Change(LINK, path, new.mode, 0, self._recorder.short(keeper))
            else:
                is_replaced = bool(old and new and old.inode != new.inode and not stat.S_ISDIR(new.mode))
                change = self._save(path, DATABASE if path in images else NEW if is_replaced else IN_PLACE)
                if new and before and path not in before and (new.inode in opened.all or len(before) > 1):
                    change = change._replace(origin=self._recorder.short(before[0]))
            if authorship.is_busy(path) or tally != sum(map(authorship.tally, (path, *others))):
                change = Change(MIXED, path)
            if change.how in (LOST, MIXED):
                authorship.doubt([path])
            elif not is_at_rest and change.how != DATABASE and stat.S_ISREG(change.mode) and mappings.may_exist(path):
                self._mapped.add(path)
            short = self._recorder.short
            changes.append(change._replace(path=short(path), tally=tally, names=tuple(map(short, others))))
        return changes

    def give_up(self) -> set[str]:
        """Return the paths that the last checkpoint was to save, and leave them for the next."""
        paths = {path for path, (_, _, is_proved) in self._survey.items() if not is_proved}
        self._authorship.doubt(paths)
        return paths

    def _look_again(self, is_at_rest: bool) -> None:
        """Save again the files that were being written, and no longer are. A write to a memory map may not show."""
        closed = {path for path in self._mapped if is_at_rest or not mappings.may_exist(path)}
        if self._held or self.inexact:
            opened = OpenFiles(self._handles)
            for paths, held in (self._held, opened.by_c), (self.inexact, opened.all):
                closed |= {path for path in paths if sum(raw.stamp(raw.status(path))[:1]) not in held}
        for paths in self._mapped, self._held, self.inexact:
            paths -= closed
        self._authorship.doubt(closed)

    def _fold_databases(self, survey: Survey, opened: OpenFiles) -> set[str]:
        """Make each database one with the files beside it, and return those that SQLite has to copy."""
        images = set()
        for path in self.databases.copy():
            family = [path, *(path + ending for ending in COMPANIONS)]
            is_unproved = any(not survey[one][2] for one in family[:2] if one in survey)
            old, new = survey[path][:2] if path in survey else (self._authorship.stamp(path),) * 2
            is_same = old and new and old.inode == new.inode and stat.S_ISREG(new.mode) and new.size
            if is_unproved and new and is_same and new.inode in opened.all:
                images.add(path)
                self.inexact.add(path)
            elif is_unproved and new and is_same and new.size <= _LARGEST_DATABASE and _is_database(path):
                images.add(path)
            elif is_unproved:
                for one in family:
                    stamps = survey[one][:2] if one in survey else (self._authorship.stamp(one),) * 2
                    survey[one] = *stamps, False
                continue
            for one in family[1:]:
                survey.pop(one, None)
            if is_unproved:
                survey[path] = old, new, False
        return images

    def _left(self, path: str) -> Change:
        tally, found = self._authorship.tally(path), raw.status(path, follow=False)
        return Change(LEFT, self._recorder.short(path), 0, found.st_mtime_ns if found else 0, (), tally)

    def _save(self, path: str, how: int) -> Change:
        try:
            found = posix.lstat(path)
            if stat.S_ISDIR(found.st_mode) and is_closed(path):
                raise PermissionError  # Nothing can be said of what is in it.
            if found.st_size > (min(self._chunks.room, _LARGEST_DATABASE) if how == DATABASE else self._chunks.room):
                raise OSError
            digests = self._chunks.add(content_of(path, found, how == DATABASE, self._handles))
            return Change(how, path, found.st_mode, found.st_mtime_ns, digests, extras=extras_of(path, found))
        except (FileNotFoundError, NotADirectoryError):
            return Change(GONE, path)
        except TimeoutError:  # It is from a signal's handler, so the script has to get it.
            raise
        except OSError:
            return Change(LOST, path)


def _is_database(path: str) -> bool:
    """Ask only of a file that this process does not have open, since closing it frees SQLite's locks."""
    with suppress(OSError):
        return b"".join(raw.read_file(path, 0, len(_MAGIC))) == _MAGIC
    return False

"""What tool bodies changed in the run's folder: saved with their results, and made again when they are skipped."""

from __future__ import annotations

import os
import stat
from contextlib import suppress

from lookahead.core.identity import digest
from lookahead.core.messages import MAX_RESULT
from lookahead.script.journal import Journal
from lookahead.script.past import Past
from lookahead.script.state import Unsaveable
from lookahead.script.trail import Content

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Iterable

Change = tuple[str, int, str]  # A path in the folder, its mode (0 if it is gone), and the digest of its content.
Listing = dict[str, tuple[int, int, int]]


class Folder:
    """A cluster gives each attempt a fresh folder. A local run finds its own as it was left, changes and all."""

    def __init__(self, fresh: bool, journal: Journal, past: Past) -> None:
        self.fresh = fresh
        self.rewritten: set[str] = set()  # Paths that this attempt has emptied, removed or restored.
        self._root = os.path.join(os.getcwd(), "")
        self._journal, self._contents, self._versions = journal, past.contents, past.versions
        self._saved = set(past.contents)
        self._latest: dict[str, tuple[int, str]] = {}  # The size and digest last saved of each file.
        self._displaced: dict[str, tuple[int, bytes]] = {}

    def inside(self, path: str) -> str | None:
        """The path from the top of the folder, if it lies in it."""
        path = os.path.abspath(path)
        return path[len(self._root) :] if path.startswith(self._root) else None

    def listing(self) -> Listing:
        """For bodies whose writes cannot be seen one by one, such as those of a subprocess."""
        found = {}
        for folder, folders, files in os.walk(self._root):
            folders[:] = [name for name in folders if name != "__pycache__"]
            for name in folders + files:
                path = os.path.join(folder, name)
                with suppress(OSError):
                    status = os.lstat(path)
                    found[path[len(self._root) :]] = status.st_ino, status.st_size, status.st_ctime_ns
        return found

    def save(self, paths: set[str], before: Listing | None) -> list[Change]:
        if before is not None:
            paths = paths | {path for path, _ in before.items() ^ self.listing().items()}
        changes, total = [], 0
        for path in sorted(paths):
            mode, data = self._read(path)
            whole = digest(data)
            if whole not in self._saved:
                size, base = self._latest.get(path, (0, ""))
                if digest(data[:size]) != base:
                    size, base = 0, ""
                if (total := total + len(data) - size) > MAX_RESULT:
                    raise Unsaveable(f"wrote more than {MAX_RESULT >> 20} MiB in the run's folder")
                self._journal.add(Content(whole, base, data[size:]))
                self._journal.flush()
                self._saved.add(whole)
            self._latest[path] = len(data), whole
            changes.append((path, mode, whole))
        return changes

    def restore(self, changes: Iterable[Change]) -> None:
        """A file is left alone if something other than the run's tools has changed it since."""
        for path, mode, wanted in changes:
            now = self._read(path)
            found = digest(now[1])
            if (now[0], found) == (mode, wanted):
                continue
            if not (self.fresh or path in self.rewritten):
                if now[0] and (found not in self._versions[path] or stat.S_ISDIR(now[0])):
                    continue
                if now[0]:
                    self._displaced[path] = now
                self.rewritten.add(path)
            self._write(path, mode, self._content(wanted))

    def put_back(self) -> None:
        """Replay has stopped part way: undo its rolling back of files that were further on."""
        for path, (mode, data) in self._displaced.items():
            with suppress(OSError):
                self._write(path, mode, data)

    def _content(self, whole: str) -> bytes:
        tails = []
        while whole:
            _, whole, tail = self._contents[whole]
            tails.append(tail)
        return b"".join(reversed(tails))

    def _read(self, path: str) -> tuple[int, bytes]:
        full = self._root + path
        try:
            status = os.lstat(full)
            if stat.S_ISLNK(status.st_mode):
                return status.st_mode, os.fsencode(os.readlink(full))
            if not stat.S_ISREG(status.st_mode):
                return status.st_mode, b""
            if status.st_size <= MAX_RESULT:
                with open(full, "rb") as file:
                    return status.st_mode, file.read()
        except (FileNotFoundError, NotADirectoryError):
            return 0, b""
        except OSError as error:
            raise Unsaveable(f"wrote {path}, which cannot be read back") from error
        raise Unsaveable(f"wrote {path}, which has more than {MAX_RESULT >> 20} MiB")

    def _write(self, path: str, mode: int, data: bytes) -> None:
        full = self._root + path
        now = os.lstat(full).st_mode if os.path.lexists(full) else 0
        if now and (stat.S_IFMT(now) != stat.S_IFMT(mode) or stat.S_ISLNK(now)):
            if stat.S_ISDIR(now):
                import shutil

                shutil.rmtree(full)
            else:
                os.remove(full)
        if mode:
            os.makedirs(full if stat.S_ISDIR(mode) else os.path.dirname(full), exist_ok=True)
        if stat.S_ISLNK(mode):
            os.symlink(data, full)
        elif stat.S_ISREG(mode):
            with open(os.open(full, os.O_WRONLY | os.O_CREAT), "wb") as file:  # In place: the script may have it open.
                file.write(data)
                file.truncate()
            os.chmod(full, stat.S_IMODE(mode))

"""Files that the run had written, and that were gone when it resumed.

Something may have consumed such a file, so it is not made again. The user is told, and the run parks if it goes on to
need the content.
"""

from __future__ import annotations

import errno
import os
import posix

from lookahead.core.errors import say
from lookahead.record import notes
from lookahead.script.files import raw

TYPE_CHECKING = False
if TYPE_CHECKING:
    from lookahead.script.files.recorder import Recorder
    from lookahead.script.files.zones import Zones

_MOST_NAMED = 5
_MOST_LOOKS = 16  # Beyond these, it is quicker to list a folder.


class Vanished:
    def __init__(self, recorder: Recorder, zones: Zones) -> None:
        self._recorder, self._zones = recorder, zones
        self._gone: set[str] = set()
        self._told: set[str] = set()
        self._shortened: set[str] = set()  # An append has begun these anew.
        self._written: dict[str, set[str]] = {}  # By folder: the names of the files that the script has written.

    def find(self) -> None:
        """Call before replay changes anything."""
        earlier = self._recorder.earlier
        is_old = earlier.has_commands and earlier.old_attempts  # No notes tell what those removed.
        for short, attempt in earlier.left.items():
            path = self._recorder.full(short)
            if raw.status(path, follow=False) or self._zones.is_rebuilt(path, attempt):
                self.written(path)
            elif not is_old or raw.nearest(path).st_mtime_ns > earlier.last_times[earlier.last_writer]:
                self._gone.add(path)

    def tell(self) -> None:
        """Call as replay goes live."""
        gone = sorted(path for path in self._gone - self._told if not os.path.lexists(path))
        self._told |= self._gone
        if gone and not (self._recorder.home.is_fresh or self._recorder.is_trial):
            names = ", ".join(gone[:_MOST_NAMED]) + f" and {len(gone) - _MOST_NAMED} more" * (len(gone) > _MOST_NAMED)
            say(f"the run had written files that something has since removed, and they are not made again: {names}")

    def written(self, path: str) -> None:
        if not self._zones.is_fresh(path):
            folder, name = os.path.split(path)
            self._written.setdefault(folder, set()).add(name)

    def after_command(self) -> None:
        """Note which of the script's files are gone. The run has gone on without those, so they have not vanished."""
        for folder, names in self._written.items():
            if names and (gone := _missing(folder, names)):
                names -= gone
                self._recorder.add(notes.REMOVED, *(self._recorder.short(os.path.join(folder, one)) for one in gone))

    def opening(self, path: str, flags: int) -> None:
        """Call before an open that is not in the record."""
        if path not in self._gone:
            return
        if flags & (os.O_TRUNC | os.O_EXCL):
            return self.forget(path)
        if flags & os.O_CREAT and not raw.status(path):
            self._shortened.add(path)
        if flags & os.O_ACCMODE != os.O_WRONLY and (path in self._shortened or not raw.status(path)):
            self._refuse(path)

    def failed(self, path: str, number: int | None) -> None:
        """An open for writing has failed, perhaps since the whole folder has gone."""
        for gone in sorted(self._gone) if number == errno.ENOENT else ():
            if os.path.dirname(gone) == os.path.dirname(path):
                self._refuse(gone)

    def forget(self, path: str) -> None:
        """The script is replacing or removing it."""
        self._gone.discard(path)

    def _refuse(self, path: str) -> None:
        with self._recorder.lock, self._recorder.quiet:
            self._recorder.refuse(f"go on without {path}, which the run had written and something else has removed")


def _missing(folder: str, names: set[str]) -> set[str]:
    if len(names) <= _MOST_LOOKS:
        return {name for name in names if not raw.status(os.path.join(folder, name), follow=False)}
    try:
        return names.difference(posix.listdir(folder))
    except OSError:
        return set(names)

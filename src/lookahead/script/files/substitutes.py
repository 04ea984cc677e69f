"""Files that replay makes under another name than the run did, as when the name holds the process id.

No name is exempt because of its look. Replay makes such a *substitute* only if the record shows what it stands for:

* A temporary file or folder, which the run made at the same point and in the same folder, and then renamed or removed.
* A *twin* in the run's own folder, whose name differs only in the process id. It is removed once the substitute has all
  of its content.

Any other name that the record lacks parks the run, since the change may have been made already under the old name.
"""

from __future__ import annotations

import os
import posix
from collections import Counter
from contextlib import suppress

from lookahead.record import notes
from lookahead.record.notes import OPERATION, PATH
from lookahead.script.files import pids, raw
from lookahead.script.files.earlier import is_within

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Iterator

    from lookahead.record.notes import Key
    from lookahead.script.files.handles import Handles
    from lookahead.script.files.recorder import Recorder


class Substitutes:
    def __init__(self, recorder: Recorder, handles: Handles) -> None:
        self._recorder, self._earlier, self._handles = recorder, recorder.earlier, handles
        self._paths: set[str] = set()  # The substitutes.
        self._keys: list[Key] = []  # The changes that have been made to them.
        self._replaced: set[str] = set()  # What they stand for, named as in the record.
        self._twins: dict[str, str] = {}  # The substitute of each twin that has not been removed yet.
        self._twin_folders: set[str] = set()

    def admit(self, path: str, key: Key) -> bool:
        """Return whether a change that the record lacks makes a substitute, or concerns one."""
        if not self._earlier.attempts:
            return False
        is_new = key[OPERATION] in ("open", "mkdir") and not os.path.lexists(path)
        if not ((is_new and self._begin(path, key)) or is_within(path, self._paths)):
            return False
        self._recorder.stand_for_old.add(key)  # It is nothing new, and another thread may be waiting for this one.
        if key[OPERATION] != "rename":
            self._keys.append(key)
        return True

    def is_replaced(self, short: str) -> bool:
        """Return whether a substitute stands for this path of the record, or for a folder above it."""
        return is_within(short, self._replaced)

    def may_repeat(self, key: Key) -> bool:
        """Return whether this change may be one that the run made here under another name."""
        return any(not self._earlier.answers[other][0].is_late for other in self._unreached(key))

    def other_rename(self, key: Key, source: str) -> Key | None:
        """Return the rename by which the run gave this file, which is gone, another name than replay would."""
        others = (other for other in self._unreached(key) if other[PATH] == key[PATH])
        return None if not self._earlier.attempts or os.path.lexists(source) else next(others, None)

    def drop_twins(self, is_final: bool = False) -> None:
        """Remove each twin whose substitute has all of it. Once replay `is_final`, any other twin parks the run."""
        recorder = self._recorder
        has_twins = self._twins or self._twin_folders
        if not (has_twins and (is_final or (not recorder.is_behind() and recorder.is_alone()))):
            return
        with recorder.lock, recorder.quiet:
            for old, new in self._twins.copy().items():
                self._handles.flush([handle.number for handle in self._handles.at_path(new) if is_final])
                if not os.path.isfile(old):
                    del self._twins[old]
                elif os.path.isfile(new) and self._has_all(new, old):
                    self._drop_twin(old, new)
                elif is_final and recorder.is_alone():
                    recorder.refuse(f"go on with {new} in place of {old}, though it lacks a part of that")
                    del self._twins[old]
            for old in sorted(self._twin_folders, reverse=True):
                with suppress(OSError), raw.permit:  # It stays if it is not empty.
                    posix.rmdir(old)
            if not self._twins and recorder.is_alone():
                self._twin_folders.clear()

    def forget(self, path: str) -> None:
        """Strike a substitute from the record as it is thrown away, or the next replay would have to come to it too."""
        full = self._recorder.full
        for key in [key for key in self._keys if is_within(full(key[PATH]), {path})]:
            self._keys.remove(key)
            self._recorder.add(notes.VOID, key)

    def take_back(self) -> None:
        """Remove the substitutes, since replay is parking. The record then no longer has them."""
        if self._recorder.steps.is_resuming and not self._recorder.is_trial:
            for key in self._keys:
                self._recorder.add(notes.VOID, key)
            for path in self._paths:
                self._recorder.add(notes.REMOVED, self._recorder.short(path))
                raw.remove(path)

    def _begin(self, path: str, key: Key) -> bool:
        """Find what a new file or folder stands for. Return False if the record has nothing."""
        recorder, earlier = self._recorder, self._earlier
        names = {pids.renamed(key[PATH], posix.getpid(), old) for old in earlier.pids} - {key[PATH]}
        twins = [name for name in names if earlier.answers.get((*key[:PATH], name))]
        temporary = next((other[PATH] for other in self._unreached(key) if earlier.removals[other[PATH]] > 0), None)
        if any(earlier.removals[name] > 0 for name in twins):
            self._replaced.update(twins)
        elif twins and path.startswith(recorder.root):
            self._replaced.update(twins)
            self._twin_folders.update(map(recorder.full, twins if key[OPERATION] == "mkdir" else ()))
            for old in [recorder.full(name) for name in twins if name in earlier.left]:
                if not os.path.lexists(old):
                    recorder.refuse(f"write {path} in place of {old}, which something has consumed")
                self._twins[old] = path
        elif temporary and not twins:
            self._replaced.add(temporary)
        else:
            return False
        self._paths.add(path)
        return True

    def _unreached(self, key: Key) -> Iterator[Key]:
        """Yield the recorded changes like this one that replay has neither come to nor made a substitute for."""
        alike = self._earlier.changes_like(key)
        while alike and not self._is_waiting(alike[0]):
            alike.popleft()
        return filter(self._is_waiting, alike)

    def _is_waiting(self, key: Key) -> bool:
        answers = self._earlier.answers[key]
        return bool(answers) and not (answers[0].errno or key in self._earlier.chores or self.is_replaced(key[PATH]))

    def _has_all(self, new: str, old: str) -> bool:
        ids = [posix.getpid(), *self._earlier.pids]
        had, has = (pids.without_addresses(pids.without(b"".join(raw.read_file(path)), ids)) for path in (old, new))
        return has.startswith(had) or not Counter(had.splitlines()) - Counter(has.splitlines())

    def _drop_twin(self, old: str, new: str) -> None:
        del self._twins[old]
        self._paths = {path for path in self._paths if not is_within(new, {path})}  # It is the only copy now.
        self._keys = [key for key in self._keys if is_within(self._recorder.full(key[PATH]), self._paths)]
        self._recorder.add(notes.REMOVED, self._recorder.short(old))
        self._recorder.flush()
        raw.remove(old)
        with suppress(OSError), raw.permit:  # Its folders may have the old id in their names, and be empty now.
            while (old := os.path.dirname(old)) != (new := os.path.dirname(new)):
                posix.rmdir(old)

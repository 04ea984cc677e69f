"""Files in a local run's folder that changed, with no note, while a signal was stopping the script.

A live run is not traced, so this is all that shows of a clean-up's writes by C code. They cannot be told from another
program's, so a resume parks, and leaves it to the operator to take them back. If another run was at work in the
folder, they are taken for its changes, since one Ctrl-C often stops several.
"""

from __future__ import annotations

import os
import posix
import sys
from collections import deque
from contextlib import suppress
from itertools import islice
from types import ModuleType

from lookahead.core.settings import state_folder
from lookahead.record import notes
from lookahead.script.files import neighbours, raw

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Iterable, Iterator

    from lookahead.script.files.recorder import Recorder

_MOST_ENTRIES = 20_000  # The nearest come first.
_BESIDE_A_DATABASE = "", "-wal", "-shm", "-journal"


def note(recorder: Recorder, since: int, known: Iterable[str]) -> None:
    """Call as the script ends. Its changes to the `known` paths have notes."""
    if not _has_native_code():
        return
    changed = {}
    for entry in islice(_entries(recorder.root), _MOST_ENTRIES):
        stamp = raw.stamp(raw.status(entry.path)) if entry.is_file(follow_symlinks=False) else ()
        if stamp and since <= stamp[2] <= raw.now() + raw.LONGEST_TICK:
            changed[entry.path] = stamp
    if changed:
        names: list[str | int] = [1, 2, *(path + end for path in known for end in _BESIDE_A_DATABASE)]
        ours = {raw.stamp(raw.status(name))[:1] for name in names}
        paths = {path for path, stamp in changed.items() if stamp[:1] not in ours}
        paths = paths and paths - neighbours.being_written()
        if paths and not neighbours.other_run(recorder.home.state, recorder.root, recorder.began, raw.now()):
            for path in sorted(paths):
                recorder.add(notes.UNNOTED, path, changed[path])


def check(recorder: Recorder) -> None:
    """Park while any is as it was left."""
    for path, stamp in {one.path: one.stamp for one in recorder.earlier.of(notes.UNNOTED)}.items():
        if stamp and tuple(stamp) == raw.stamp(raw.status(path)):
            recorder.refuse(f"go on with {path}, which C code may have written as the run stopped")
            recorder.add(notes.UNNOTED, path, ())


def _has_native_code() -> bool:
    """Tell whether any is loaded besides Python's and the runtime's."""
    specs = (vars(module).get("__spec__") for module in list(sys.modules.values()) if type(module) is ModuleType)
    packages = {spec.name.partition(".")[0] for spec in specs if spec and str(spec.origin).endswith(".so")}
    return "ctypes" in sys.modules or bool(packages - sys.stdlib_module_names - {"msgpack"})


def _entries(root: str) -> Iterator[os.DirEntry[str]]:
    folders, state = deque([root]), os.path.abspath(state_folder())
    while folders:
        with suppress(OSError), posix.scandir(folders.popleft()) as entries:
            for entry in entries:
                yield entry
                if entry.is_dir(follow_symlinks=False) and entry.path != state and entry.name != "__pycache__":
                    folders.append(entry.path)

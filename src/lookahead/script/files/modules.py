"""The user's own modules, where the run itself rewrites them, as an agent does that imports the code it has written.

Replay imports such a module as it was, and one from outside the script's folder too. Any other is imported as it is
now, so a bug can be mended before a resume.
"""

from __future__ import annotations

import os
import sys
from functools import wraps

from lookahead.core.marks import hide_runtime_frames
from lookahead.process import origin
from lookahead.record import notes
from lookahead.record.notes import OPERATION, PATH
from lookahead.script.files import raw
from lookahead.script.files.earlier import is_within

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

    from lookahead.script.files.operations import Operations
    from lookahead.script.files.stand_ins import StandIns


_IMPORTERS = "importlib", "_frozen_importlib", "lookahead.transport.imports"


def install(stand_ins: StandIns) -> None:
    operations, loader = stand_ins.operations, sys.modules["_frozen_importlib_external"].SourceFileLoader
    plain, versions = loader.get_code, dict[str, set[object]]()
    for key, answers in operations.earlier.answers.items():
        if key[OPERATION] == "import":
            versions.setdefault(key[PATH], set()).update(answer.value[1:3] for answer in answers)
    rewritten = {path for path in versions if len(versions[path]) > 1 or path in operations.earlier.changed}
    rewritten.update(path for path in versions if is_within(path, operations.earlier.renamed))
    rewritten.update(note.path for note in operations.earlier.of(notes.EDITED))

    @wraps(plain)
    def get_code(self: Any, name: str) -> Any:
        try:
            is_followed = type(self.path) is str and origin.is_users(self.path) and stand_ins.is_scripts()
            source = (
                _source(operations, path, rewritten) if is_followed and (path := stand_ins.path(self.path)) else None
            )
            return plain(self, name) if source is None else self.source_to_code(source, self.path)
        except BaseException as error:
            hide_runtime_frames(error)
            raise

    plain_data = loader.get_data

    @wraps(plain_data)
    def get_data(self: Any, path: Any) -> Any:
        """`py_compile` and `pkgutil` read through this."""
        try:
            is_import = str(sys._getframe(1).f_globals.get("__name__")).startswith(_IMPORTERS)
            is_read = not is_import and type(path) is str and stand_ins.is_scripts()
            return stand_ins.read_bytes(path) if is_read else plain_data(self, path)
        except BaseException as error:
            hide_runtime_frames(error)
            raise

    loader.get_code, loader.get_data = get_code, get_data


def follow_searches(stand_ins: StandIns) -> None:
    """A module that the script did not find is missing on replay too, though a later command may have installed it."""
    finder = sys.modules["_frozen_importlib_external"].PathFinder
    plain = finder.find_spec

    @wraps(plain)
    def find_spec(_: Any, name: str, path: Any = None, target: Any = None) -> Any:
        frame: Any = sys._getframe(1)
        while frame and str(frame.f_globals.get("__name__")).startswith(_IMPORTERS):
            frame = frame.f_back
        if not (frame and origin.is_users(frame.f_code.co_filename) and stand_ins.is_recording()):
            return plain(name, path, target)
        specs: list[Any] = []

        def search() -> bool:
            specs.append(plain(name, path, target))
            return specs[0] is not None

        is_replayed, is_found = stand_ins.operations.ask("module", name, search)
        if is_found and is_replayed and not search():
            with stand_ins.operations.recorder.quiet:
                stand_ins.operations.recorder.refuse(f"go on without the module {name}, which the run had found")
        return specs[0] if is_found else None

    finder.find_spec = classmethod(find_spec)


def after_command(operations: Operations, began: int) -> None:
    """Note the modules that it has changed."""
    for path in list(operations.imported):
        if not (found := raw.status(path)) or found.st_ctime_ns >= max(began, operations.recorder.began + 1):
            operations.imported.discard(path)
            operations.recorder.add(notes.EDITED, operations.recorder.short(path))


def _source(operations: Operations, path: str, rewritten: set[str]) -> bytes | None:
    """None if the real file will do."""
    recorder, contents = operations.recorder, operations.contents
    key = recorder.key("import", short := recorder.short(path))
    with recorder.lock, recorder.quiet:
        if operations.zones.is_fresh(path):
            operations.use(path)
            return None
        operations.imported.add(path)
        if not (answer := operations.earlier.take(key)):
            if found := raw.status(path):
                recorder.add(
                    notes.SEEN, key, 0, contents.note(path, -1, found, found.st_ctime_ns > recorder.began, False)
                )
            return None
        script = os.path.dirname(getattr(sys.modules["__main__"], "__file__", None) or recorder.root)
        may_be_mended = short not in rewritten and path.startswith((recorder.root, script + "/"))
        if may_be_mended or contents.is_at(path, answer.value):
            return None
        if (pieces := contents.find(path, answer.value)) is None and short in rewritten:
            recorder.refuse(f"import {path}, which the run has changed since")
        return None if pieces is None else b"".join(pieces)

"""The user's own modules, where the run itself rewrites them, as an agent does that imports the code it has written.

Replay imports such a module as it was, and one from outside the script's folder too. Any other is imported as it is
now, so a bug can be mended before a resume. The same goes for the lines that a traceback shows.
"""

from __future__ import annotations

import os
import stat
import sys
from contextlib import suppress
from functools import wraps

from lookahead.core.marks import hide_runtime_frames
from lookahead.process import origin
from lookahead.record import notes
from lookahead.record.notes import OPERATION, PATH
from lookahead.script.files import raw
from lookahead.script.files.earlier import is_within
from lookahead.transport.imports import when_imported

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

    from lookahead.record.notes import Key
    from lookahead.script.files.earlier import Earlier
    from lookahead.script.files.operations import Operations
    from lookahead.script.files.recorder import Recorder
    from lookahead.script.files.stand_ins import StandIns

    Cached = tuple[int, float | None, list[str]]  # A file's size, time and lines.


_IMPORTERS = "importlib", "_frozen_importlib", "lookahead.transport.imports"
_MISSING: Cached = -1, -1, []


def install(stand_ins: StandIns) -> None:
    operations, loader = stand_ins.operations, sys.modules["_frozen_importlib_external"].SourceFileLoader
    plain, rewritten = loader.get_code, _rewritten(operations.earlier, "import")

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


def follow_tracebacks(stand_ins: StandIns) -> None:
    """`traceback` has `linecache` check each file, and then takes the lines from its cache."""
    rewritten = _rewritten(stand_ins.operations.earlier, "traceback")

    def follow(linecache: Any) -> None:
        plain = linecache.checkcache

        @wraps(plain)
        def checkcache(filename: Any = None) -> None:
            plain(filename)
            is_traceback = sys._getframe(1).f_globals.get("__name__") == "traceback"
            if not (is_traceback and type(filename) is str and origin.is_users(filename) and stand_ins.is_recording()):
                return
            is_made_up = filename.startswith("<") or linecache.cache.get(filename, ())[1:2] == (None,)
            if not is_made_up and (path := stand_ins.path(filename)):
                entry = _cached_as_it_was(stand_ins.operations, path, rewritten)
                if entry is _MISSING and len(lazy := linecache.cache.get(filename, ())) == 1:
                    with suppress(ImportError, OSError):  # `linecache` had asked the loader of the frame's module.
                        entry = 0, None, _lines(lazy[0]() or "")
                if entry:
                    linecache.cache[filename] = *entry, filename

        linecache.checkcache = checkcache

    when_imported("linecache", follow)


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


def _rewritten(earlier: Earlier, operation: str) -> set[str]:
    """Return which of the paths that the record has under this operation the run has changed."""
    versions: dict[tuple[str, int], set[object]] = {}
    for key, answers in earlier.answers.items():
        for answer in answers if key[OPERATION] == operation else ():
            attempt = answer.attempt if operation == "traceback" else 0  # Between two, it may have been mended.
            versions.setdefault((key[PATH], attempt), set()).add(answer.value and answer.value[1:3])
    rewritten = {path for (path, _), seen in versions.items() if len(seen) > 1 or None in seen}
    rewritten.update(path for path, _ in versions if path in earlier.changed or is_within(path, earlier.renamed))
    return rewritten | {note.path for note in earlier.of(notes.EDITED)}


def _may_be_mended(recorder: Recorder, path: str, rewritten: set[str]) -> bool:
    script = os.path.dirname(getattr(sys.modules["__main__"], "__file__", None) or recorder.root)
    return recorder.short(path) not in rewritten and path.startswith((recorder.root, script + "/"))


def _note(operations: Operations, key: Key, path: str, found: os.stat_result) -> None:
    is_changing = found.st_ctime_ns > operations.recorder.began
    operations.recorder.add(notes.SEEN, key, 0, operations.contents.note(path, -1, found, is_changing, False))


def _cached_as_it_was(operations: Operations, path: str, rewritten: set[str]) -> Cached | None:
    """Return what `linecache` had got for a traceback, or None if the real file will do."""
    recorder, contents = operations.recorder, operations.contents
    key = recorder.key("traceback", recorder.short(path))
    with recorder.lock, recorder.quiet:
        if operations.zones.is_fresh(path):
            operations.use(path)
            return None
        operations.imported.add(path)
        if not (answer := operations.earlier.take(key)):
            if (found := raw.status(path)) and stat.S_ISREG(found.st_mode):
                with suppress(OSError):
                    _note(operations, key, path, found)
            elif not found:
                recorder.add(notes.SEEN, key, 0, None)
            return None
        if not (version := answer.value):
            return _MISSING if raw.status(path) else None
        if _may_be_mended(recorder, path, rewritten) or contents.is_at(path, version):
            return None
        if (pieces := contents.find(path, version)) is None:
            return None
        lines = []
        with suppress(SyntaxError, UnicodeDecodeError):
            lines = _lines(sys.modules["_frozen_importlib_external"].decode_source(b"".join(pieces)))
        seconds, rest = divmod(version[2], 10**9)
        return version[1], seconds + rest * 1e-9, lines


def _lines(text: str) -> list[str]:
    return [line + "\n" for line in text.removesuffix("\n").split("\n")] if text else []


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
                _note(operations, key, path, found)
            return None
        if _may_be_mended(recorder, path, rewritten) or contents.is_at(path, answer.value):
            return None
        if (pieces := contents.find(path, answer.value)) is None and short in rewritten:
            recorder.refuse(f"import {path}, which the run has changed since")
        return None if pieces is None else b"".join(pieces)

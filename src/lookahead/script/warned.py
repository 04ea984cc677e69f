"""Gives a warning, or a log's record, the line of the script that caused it.

Python blames the frame that has called `sqlite3`'s C code, or with `stacklevel=2` a tool's body, and that is the
runtime's. So `warnings.warn` does not count our frames, and C code's warning is issued again for the right one.
"""

from __future__ import annotations

import sys

from lookahead.core.marks import hide_runtime_frames
from lookahead.script.patches import replace
from lookahead.transport.imports import when_imported

TYPE_CHECKING = False
if TYPE_CHECKING:
    from types import FrameType
    from typing import Any

_CALLERS_OF_TOOLS = "lookahead.script.calls.wrappers", "lookahead.script.runtime"
_DATABASES = "lookahead.script.files.databases."
_BELOW_SCRIPT, _PAST_ALL = "lookahead.script.boot", 1 << 30


def install() -> None:
    when_imported("warnings", _show_for_callers)
    when_imported("warnings", _warn_for_callers)
    when_imported("logging", _log_for_callers)


def _is_runtimes(frame: FrameType) -> bool:
    return str(frame.f_globals.get("__name__")).startswith("lookahead.")


def _log_for_callers(logging: Any) -> None:
    is_internal = logging._is_internal_frame
    logging._is_internal_frame = lambda frame: _is_runtimes(frame) or is_internal(frame)


def _warn_for_callers(warnings: Any) -> None:
    """The filters go by the module that is blamed, and by default show a deprecation only for the script's own."""
    plain, get_frame = warnings.warn, sys._getframe

    def warn(message: Any, category: Any = None, stacklevel: Any = 1, source: Any = None, **options: Any) -> None:
        if not _PAST_ALL:  # Python has emptied this module, and a destructor warns.
            return plain(message, category, stacklevel + 1, source, **options)  # type: ignore[no-any-return]
        try:
            if isinstance(stacklevel, int):
                skipped = options.get("skip_file_prefixes", ())  # From Python 3.12 on.
                stacklevel = _level(get_frame(), max(stacklevel, 2 if skipped else 1), skipped)
            plain(message, category, stacklevel, source, **options)
        except BaseException as error:
            hide_runtime_frames(error)
            raise

    replace(warnings, "warn", warn)


def _level(own: FrameType, wanted: int, skipped: tuple[str, ...]) -> int:
    """Return the `stacklevel` that leads from `own` to the frame that its caller wants, were ours not there."""
    frame, level, is_caller = own.f_back, 1, True
    while frame and wanted and frame.f_globals.get("__name__") != _BELOW_SCRIPT:
        file = frame.f_code.co_filename
        is_counted = not (("importlib" in file and "_bootstrap" in file) or file.startswith(skipped))  # By Python.
        level += is_counted
        wanted -= is_caller or (is_counted and not _is_runtimes(frame))
        frame, is_caller = frame.f_back, False
    return _PAST_ALL if wanted else level


def _show_for_callers(warnings: Any) -> None:
    show = vars(warnings)["_showwarnmsg"]

    def show_for_caller(warning: Any) -> None:
        frame: Any = sys._getframe().f_back
        while frame and frame.f_code.co_filename != warning.filename:
            frame = frame.f_back
        if not (frame and str(frame.f_globals.get("__name__")).startswith((_DATABASES, *_CALLERS_OF_TOOLS))):
            show(warning)
            return
        while frame and _is_runtimes(frame):
            frame.f_globals.pop("__warningregistry__", None)  # Or it would be shown once for all of the script's lines.
            frame = frame.f_back
        if frame:
            names = frame.f_globals
            place = frame.f_code.co_filename, frame.f_lineno, names.get("__name__", "<string>")
            warnings.warn_explicit(
                warning.message, warning.category, *place, names.setdefault("__warningregistry__", {})
            )

    vars(warnings)["_showwarnmsg"] = show_for_caller

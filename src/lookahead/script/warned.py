"""Gives a warning, or a log's record, the line of the script that caused it.

Python blames the frame that has called `sqlite3`'s C code, or with `stacklevel=2` a tool's body, and that is the
runtime's. So such a warning is issued again for the right frame.
"""

from __future__ import annotations

import sys

from lookahead.transport.imports import when_imported

TYPE_CHECKING = False
if TYPE_CHECKING:
    from types import FrameType
    from typing import Any

_CALLERS_OF_TOOLS = "lookahead.script.calls.wrappers", "lookahead.script.runtime"
_DATABASES = "lookahead.script.files.databases."


def install() -> None:
    when_imported("warnings", _show_for_callers)
    when_imported("logging", _log_for_callers)


def _is_runtimes(frame: FrameType) -> bool:
    return str(frame.f_globals.get("__name__")).startswith("lookahead.")


def _log_for_callers(logging: Any) -> None:
    is_internal = logging._is_internal_frame
    logging._is_internal_frame = lambda frame: _is_runtimes(frame) or is_internal(frame)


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

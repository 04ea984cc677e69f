"""Gives a warning of `sqlite3`'s the line of the script that caused it.

Python blames the frame that has called into C, which is one of this package's. It would then hide a deprecation, since
it shows those only for the main script. So such warnings pass the filters, and are issued again for the right frame.
"""

from __future__ import annotations

import os
import sys
import warnings

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

_FOLDER = os.path.dirname(__file__)


def install() -> None:
    show = vars(warnings)["_showwarnmsg"]

    def show_for_caller(warning: Any) -> None:
        frame: Any = sys._getframe().f_back
        if os.path.dirname(warning.filename) != _FOLDER:
            show(warning)
            return
        while frame and frame.f_code.co_filename != warning.filename:
            frame = frame.f_back
        while frame and str(frame.f_globals.get("__name__")).startswith("lookahead."):
            frame.f_globals.pop("__warningregistry__", None)  # Or it would be shown once for all of the script's lines.
            frame = frame.f_back
        if frame:
            names = frame.f_globals
            place = frame.f_code.co_filename, frame.f_lineno, names.get("__name__", "<string>")
            warnings.warn_explicit(
                warning.message, warning.category, *place, names.setdefault("__warningregistry__", {})
            )

    vars(warnings)["_showwarnmsg"] = show_for_caller
    warnings.filterwarnings("always", module=rf"{__package__}\.")

"""The script's objects that a body reaches by printing or logging, though its code does not name them."""

from __future__ import annotations

import io
import sys

from lookahead.script.data.paths import is_a, peek
from lookahead.script.data.roles import role_of

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

METHODS = "emit filter flush format write"


def of_print() -> list[Any]:
    return [stream for stream in (sys.stdout, sys.stderr) if role_of(type(stream)).users]


def of_logging() -> list[Any]:
    """Handlers of the script's own classes, and the streams in memory or of the script's that others write to."""
    if not (root := getattr(sys.modules.get("logging"), "root", None)):
        return []
    found = []
    for name, logger in {"": root, **root.manager.loggerDict}.items():
        for handler in getattr(logger, "handlers", ()):
            one = handler if role_of(type(handler)).users else peek(handler, "stream")
            if role_of(type(one)).users or (is_a(one, io.StringIO) and one not in (sys.stdout, sys.stderr)):
                found.append((name, one))
    return [one for _, one in sorted(found, key=lambda pair: pair[0])]

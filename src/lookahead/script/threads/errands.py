"""Tells whether a thread is making a request on behalf of a task."""

from __future__ import annotations

from _contextvars import ContextVar

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

current: ContextVar[Any] = ContextVar("lookahead.errand", default=None)  # A `tasks.Errand`, or None.

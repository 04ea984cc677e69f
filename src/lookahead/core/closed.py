"""Closed functions: tools that wait without HTTP, and whose result cannot depend on when they run."""

from __future__ import annotations

from typing import Any

from lookahead.core.marks import Tool


def digest_of(tool: Tool, args: tuple[Any, ...], kwargs: dict[str, Any]) -> str | None:
    """What identifies this call as a whole, or None if its body has to run on the real thread."""
    return None

"""Temporary files and folders. They get made-up names, and what is written there stays in the pass."""

from __future__ import annotations

import contextlib
from collections.abc import Callable
from typing import Any

from lookahead.shadow.calls import call
from lookahead.shadow.models.registry import model
from lookahead.shadow.source import nested_code
from lookahead.shadow.state import MADE_UP, S


def _name(suffix: Any = None, *args: Any, **kwargs: Any) -> str:
    S.unseen_writes, S.oldest_change = True, -1
    S.samples[MADE_UP] = S.samples.get(MADE_UP, 0) + 1
    return f"/{MADE_UP}/{S.samples[MADE_UP]}{suffix if type(suffix) is str else ''}"


class _Folder(contextlib.nullcontext[str]):
    def __init__(self, *args: Any, **kwargs: Any) -> None:
        self.name = self.enter_result = _name(*args, **kwargs)

    def cleanup(self) -> None:
        pass


def model_tempfile(tempfile: Any, open_: Callable[[str, Any], Any]) -> None:
    model(tempfile.mkdtemp)(_name)
    model(tempfile.TemporaryDirectory)(_Folder)
    model(tempfile.NamedTemporaryFile)(lambda mode="w+b", *args, suffix=None, **kwargs: open_(_name(suffix), mode))
    for code in nested_code(tempfile._TemporaryFileWrapper.__getattr__.__code__):  # A method of the real file.
        model(code)(lambda method, *args, **kwargs: call(method.__wrapped__, args, kwargs))

"""Tracebacks that name the script's lines as the real ones would, since scripts put them in prompts."""

from __future__ import annotations

import ast
import sys
from types import TracebackType
from typing import Any

from lookahead.core.marks import without_runtime_frames
from lookahead.shadow import entries
from lookahead.shadow.state import Dead, S
from lookahead.shadow.syntax.routines import Routine


def note(error: BaseException, raised: int, routine: Routine, node: Any) -> None:
    """`error` has come out of `node`. If it is `Dead`, that goes for each error set aside since there were `raised`."""
    for one in [aside for _, aside in S.raised[raised:]] if type(error) is Dead else [error]:
        passed = S.passed.setdefault(id(one), (one, []))[1]
        if passed[-1:] != [(routine, node)]:
            passed.append((routine, node))


def restore(error: BaseException) -> TracebackType | None:
    """The library's own frames, under one made-up frame for each interpreted call that the error passed."""
    traceback: TracebackType | None = without_runtime_frames(error.__traceback__)
    while traceback and traceback.tb_frame.f_code.co_filename == entries.FILENAME:
        traceback = traceback.tb_next
    for routine, node in S.passed.get(id(error), (None, ()))[1]:
        stand_in = ast.Expression(ast.Call(ast.Name("here", ast.Load()), [], []))
        for part in ast.walk(stand_in.body):
            ast.copy_location(part, node)
        code = compile(stand_in, routine.code.co_filename, "eval").replace(co_name=routine.code.co_name)
        frame, lasti = eval(code, {"here": _caller})
        traceback = TracebackType(traceback, frame, lasti, node.lineno)
    return traceback


def line_of(error: BaseException) -> str:
    passed = S.passed.get(id(error), (None, ()))[1]
    return next((f"{routine.source.name}:{node.lineno}" for routine, node in passed), "")


def _caller() -> tuple[Any, int]:
    frame = sys._getframe(1)
    return frame, frame.f_lasti

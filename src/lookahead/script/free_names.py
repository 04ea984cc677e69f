"""Tells a retry that writes an earlier file again under the next free name from one that skips finished items.

Both find the earlier files there, and then make one with a like name. But the first has looked in a loop that ends at
a free name, or has made again the step that such a file came from.
"""

from __future__ import annotations

import ast
import os
import re
import sys
from collections.abc import Container, Iterable
from itertools import pairwise

from lookahead.process import origin
from lookahead.script.boundary import flow


class FreeNames:
    def __init__(self, sources: Iterable[tuple[str, str]]) -> None:
        """`sources` pairs each earlier file with what was asked last before that file was complete."""
        self._files_from: dict[str, list[str]] = {}
        for path, asked in sources:
            self._files_from.setdefault(asked, []).append(path)
        self._due: dict[tuple[str, str], set[str]] = {}  # By stem: those whose work is redone, and has to go somewhere.
        self._changed: set[str] = set()

    def note_step(self, asked: str) -> None:
        for path in self._files_from.pop(asked, ()):
            self._expect(path)

    def note_found(self, path: str) -> None:
        """The script is finding that this earlier file is there."""
        if any(_seeks_free_name(flow.path_to(place)) for place in origin.places(sys._getframe(), 1)):
            self._expect(path)

    def note_change(self, path: str) -> None:
        self._changed.add(path)
        self._due.get(_stem(path), set()).discard(path)

    def may_repeat(self, path: str, rewritten: Container[str]) -> bool:
        """Whether a new file at this path may stand for an earlier one. Other attempts have `rewritten` some."""
        return any(one not in rewritten for one in self._due.get(_stem(path), set()).copy())

    def _expect(self, path: str) -> None:
        if path not in self._changed:
            self._due.setdefault(_stem(path), set()).add(path)


def _stem(path: str) -> tuple[str, str]:
    """The folder, and the name's letters. So `a.txt`, `a_1.txt`, `a (2).txt` and `a.txt.3` have the same."""
    return os.path.dirname(path), re.sub(r"[\W\d_]", "", os.path.basename(path))


def _seeks_free_name(path: list[ast.AST]) -> bool:
    """Whether a loop goes round because this call finds a file, and ends once it finds none."""
    path = flow.in_function(flow.with_search_as_loop(path))
    is_negated = False
    for inner, node in pairwise(path) if flow.loop_of(path) else ():
        is_negated ^= isinstance(node, ast.UnaryOp)
        if isinstance(node, ast.While | ast.If) and inner is node.test:
            return not is_negated if isinstance(node, ast.While) else _leaves(node.body if is_negated else node.orelse)
        if isinstance(node, ast.Try) and inner in node.body:  # It makes the file, or fails if that is there.
            return _leaves([*node.body, *node.orelse, *getattr(inner, "body", ())])
        if isinstance(node, flow.LOOPS):
            break
    return False


def _leaves(block: list[ast.stmt]) -> bool:
    """A loop that returns a constant only checks that files are there."""
    returned = (one.value for one in block if isinstance(one, ast.Return) and one.value)
    return any(isinstance(one, ast.Break) for one in block) or not all(type(one) is ast.Constant for one in returned)

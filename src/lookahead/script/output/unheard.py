"""Finds the output that would get past hooks which begin only with the second thread or task."""

from __future__ import annotations

import gc
import sys
from _io import BufferedRandom, BufferedWriter, TextIOWrapper
from types import BuiltinFunctionType

from lookahead.process import cpython

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Sequence
    from typing import Any

# In words from the start of a text file, and of a buffered one. Python offers no other look that does not flush.
_PENDING = 17
_BUFFER, _START, _END = 7, 11, 12
_HAS_LAYOUT = sys.version_info < (3, 14) and not sys.abiflags


def text_in(file: object) -> bytes:
    """Return what a text file has yet to pass on to its buffer."""
    if not (_HAS_LAYOUT and type(file) is TextIOWrapper):
        return b""
    pending = next((one for one in gc.get_referents(file) if id(one) == _word(file, _PENDING)), b"")
    pieces = pending if type(pending) is list else [pending]
    return b"".join(piece.encode() if isinstance(piece, str) else piece for piece in pieces)


def bytes_in(file: object) -> bytes:
    """Return what a buffered file has yet to pass on to its raw one."""
    if not (_HAS_LAYOUT and type(file) in (BufferedWriter, BufferedRandom)):
        return b""
    memory, start, end = (_word(file, place) for place in (_BUFFER, _START, _END))
    if not (memory and start < end < 1 << 63):
        return b""
    return bytes(cpython.function("PyBytes_FromStringAndSize")(cpython.Word(memory + start), cpython.Word(end - start)))


def saved_writes(files: Sequence[object]) -> list[Any]:
    """Return the built-in `write` methods of these files that anyone has kept."""
    methods = (one for one in gc.get_referrers(*files) if type(one) is BuiltinFunctionType)
    return [one for one in methods if one.__name__ == "write"]


def _word(value: object, place: int) -> int:
    return int(cpython.Word.from_address(id(value) + 8 * place).value)

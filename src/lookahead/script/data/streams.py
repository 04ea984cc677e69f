"""Open files and other streams in a tool's reach. A flush can show in what is written, so only plain files get one."""

from __future__ import annotations

import io
import sys

from lookahead.core.errors import Unsaveable
from lookahead.script.data import state
from lookahead.script.data.paths import features, fields_of, is_a, is_users_module, peek, words

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

_BUFFERS = io.BufferedWriter, io.BufferedRandom, io.BufferedReader


def is_standard(file: Any) -> bool:
    streams = sys.stdin, sys.stdout, sys.stderr, sys.__stdin__, sys.__stdout__, sys.__stderr__
    return any(file is stream or file is peek(stream, "buffer") for stream in streams)


def is_object(stream: Any) -> bool:
    """Whether it is watched by its attributes, like any other object."""
    kind = type(stream)
    is_own = any(is_users_module(base.__module__) for base in kind.__mro__)
    return kind.__module__ == "tempfile" or (is_own and not is_a(stream, (io.TextIOWrapper, io.FileIO, *_BUFFERS)))


def watcher_of(stream: Any) -> state.Kind | None:
    """For one that is being written to."""
    if is_a(stream, io.StringIO | io.BytesIO):
        return state.MEMORY_FILE
    bottom = _layers(stream)[-1]
    if bottom is None or is_standard(stream) or is_object(stream):
        return None
    if not is_object(bottom) and (bottom.closed or not bottom.writable()):
        return None
    return state.FILE if is_a(bottom, io.FileIO) or type(bottom).__module__ == "socket" else ENCODER


def _layers(stream: Any) -> list[Any]:
    """It and those below it. The last is None if it has been detached."""
    if is_a(stream, (io.TextIOWrapper, *_BUFFERS)):
        return [stream, *_layers(peek(stream, "buffer" if is_a(stream, io.TextIOWrapper) else "raw"))]
    return [stream]


def _progress(stream: Any) -> object:
    """The counters of a stream that transforms what it is given, as a compressor does."""
    *upper, bottom = _layers(stream)
    upper += [part for part in fields_of(bottom) if type(part) is io.BufferedWriter and not is_a(part.raw, io.FileIO)]
    return [words(layer) for layer in upper], features(fields_of(bottom))


def _encoder_change(stream: Any, before: object) -> None:
    if _progress(stream) != before:
        raise Unsaveable(f"wrote to a {type(_layers(stream)[-1]).__name__}, whose state cannot be saved")


ENCODER = state.Kind(_progress, _encoder_change, None)

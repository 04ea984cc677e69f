"""Gives a loop over an aiohttp response its chunks one at a time, as a server that paces them would.

aiohttp joins all that has come. But a response that started early, or was saved in batches, comes all at once.
"""

from __future__ import annotations

import functools
from typing import Any

from lookahead.transport import failures

MARK = "_lookahead_is_relayed"
"""The attribute of a protocol whose bytes come from the runtime."""


def hook(aiohttp: Any) -> None:
    for name in "iter_any", "iter_chunked":
        setattr(aiohttp.StreamReader, name, _by_chunk(getattr(aiohttp.StreamReader, name)))


def _by_chunk(original: Any) -> Any:
    @functools.wraps(original)
    def iterate(stream: Any, *args: Any, **kwargs: Any) -> Any:
        iterator, limits = original(stream, *args, **kwargs), (*args, *kwargs.values())
        if hasattr(getattr(stream, "_protocol", None), MARK) and all(type(n) is int and n > 0 for n in limits):
            iterator.read_func = functools.partial(_read, stream, iterator.read_func, limits)
        return iterator

    return iterate


async def _read(stream: Any, read_all: Any, limits: tuple[int, ...]) -> Any:
    try:
        while not (stream._buffer or stream._eof or stream._exception):
            await stream._wait("read" if limits else "readany")
        end = next((end for end in stream._http_chunk_splits or () if end > stream._cursor), None)
        if end is None or stream._exception or not stream._buffer:
            return await read_all()
        return stream._read_nowait(min((end - stream._cursor, *limits)))
    except BaseException as error:
        failures.hide_our_frames(error)
        raise

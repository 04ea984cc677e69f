"""A shadow process's connections to the agent. They block, as the process has nothing else to do."""

from __future__ import annotations

import os
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any

from lookahead.core import wire
from lookahead.shadow.processes.protocol import Failed


def send(link: int, message: object) -> None:
    data = memoryview(wire.pack(message))
    while data:
        data = data[os.write(link, data) :]


def receive(link: int, before_read: Callable[[int], None] | None = None) -> Iterator[Any]:
    """`before_read` is given the link, and may do other work until that has something to read."""
    reader = wire.reader()
    while True:
        if before_read:
            before_read(link)
        if not (data := os.read(link, 1 << 16)):
            return
        reader.feed(data)
        yield from reader


@contextmanager
def last_words(link: int) -> Iterator[None]:
    """The block is all that this process does. The agent hears of its failure."""
    try:
        yield
    except BaseException as error:
        send(link, Failed(f"the shadow failed ({describe(error)})", for_good=False))
    finally:
        os._exit(0)


def describe(error: BaseException) -> str:
    """Reports are stored, and an error's text may hold a secret, so it is left out unless asked for."""
    if not os.environ.get("LOOKAHEAD_DEBUG"):
        return type(error).__name__
    import traceback

    return "".join(traceback.format_exception(error, limit=-3))

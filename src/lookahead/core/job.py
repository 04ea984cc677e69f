"""What a cluster is asked to run, and the limits on its size."""

from __future__ import annotations

from typing import NamedTuple

from lookahead.core.wire import record

MIB = 1 << 20
MAX_STDIN = 8 * MIB
MAX_ARGUMENTS = MIB  # Arguments, options and environment together.
MAX_OUTPUT = 64 * MIB  # Of each stream.


@record
class Job(NamedTuple):
    """Everything about a submitted run but its environment, which is kept apart because it holds secrets."""

    bundle: str  # The hash of the script's folder.
    script: str  # A file in that folder.
    args: tuple[str, ...] = ()
    sequential: bool = False
    routes: tuple[str, ...] = ()
    volatile_headers: tuple[str, ...] = ()
    max_waste: float | None = None
    time_limit: float | None = None  # Seconds, for each attempt.
    memory_limit: int | None = None  # Resident bytes of the script and its children.
    stdin: bytes = b""
    line_buffered: bool = False  # Flush standard output at each line, as Python does on a terminal.
    code: str = ""  # The hash of the folder's Python files alone.

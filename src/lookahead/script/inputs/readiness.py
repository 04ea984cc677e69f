"""Whether a pipe was ready in time. Replay has a command's output at once, so it gives the recorded answer."""

from __future__ import annotations

import sys
from functools import partial
from stat import S_ISFIFO

from lookahead.process.origin import is_users
from lookahead.script.files import raw
from lookahead.script.inputs import polls
from lookahead.script.patches import replace, wrap
from lookahead.script.threads.strands import is_for_script
from lookahead.transport.imports import when_imported

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable, Iterable
    from typing import Any

    from lookahead.script.inputs.hooks import Recorder

    Look = Callable[[float], Any]

# Beyond the script's own timeout, for output that had come by then to come again: its first piece, and the others.
_PATIENCE, _LESS_PATIENCE = 5.0, 0.25

listeners: list[Callable[[set[int]], None]] = []
"""Each is given the inodes of the pipes for which a wait has run out, live or on replay."""


def install(recorder: Recorder) -> None:
    patience = _PATIENCE

    def in_time(look: Look, is_ready: Callable[[Any], bool], timeout: float, kind: str, pipes: set[int]) -> Any:
        """What `look` gives, or None if the wait for these pipes ran out."""
        if (found := as_recorded(look, is_ready, timeout, kind)) is None:
            for tell in listeners:
                tell(pipes)
        return found

    def as_recorded(look: Look, is_ready: Callable[[Any], bool], timeout: float, kind: str) -> Any:
        nonlocal patience
        live: list[Any] = []
        wait, patience = timeout + patience, _PATIENCE

        def was_ready() -> bool:
            live.append(look(timeout))
            return is_ready(live[0])

        if not recorder.recorded(kind, was_ready):
            return None
        if live or is_ready(found := look(wait)):
            patience = _LESS_PATIENCE
            return live[0] if live else found
        while recorder.recorded(kind, bool):  # Replay has read at once what had come in several pieces.
            pass
        return None

    def follow_select(module: Any) -> None:
        real = module.select

        def select(readers: Any, writers: Any, others: Any, timeout: Any = None, /) -> Any:
            is_timed = isinstance(timeout, int | float) and timeout >= 0 and type(readers) in (list, tuple)
            is_timed = is_timed and not writers and is_users(sys._getframe(1).f_code.co_filename)
            if not (is_timed and (pipes := _pipes(readers))):
                return real(readers, writers, others, timeout)
            return in_time(partial(real, readers, writers, others), any, timeout, "ready", pipes) or ([], [], [])

        replace(module, "select", select)
        polls.install(module, poll)

    def poll(look: Callable[[float], Any], fds: Iterable[Any], timeout: float) -> Any:
        return in_time(look, bool, timeout, "polled", pipes) or [] if (pipes := _pipes(fds)) else look(timeout)

    def follow_selectors(module: Any) -> None:
        follow_selector(module.DefaultSelector, "ready")
        for other in {module.PollSelector, module.SelectSelector} - {module.DefaultSelector}:
            follow_selector(other, "polled")

    def follow_selector(owner: type, kind: str) -> None:
        @wrap(owner, "select")
        def _(select: Any, selector: Any, timeout: float | None = None) -> Any:
            if timeout is None or not (is_for_script() and (pipes := _pipes(selector.get_map() or ()))):
                return select(selector, timeout)
            return in_time(lambda seconds: select(selector, seconds), bool, max(timeout, 0), kind, pipes) or []

    when_imported("select", follow_select)
    when_imported("selectors", follow_selectors)


def _pipes(files: Iterable[Any]) -> set[int]:
    """Their inodes, if all are pipes. Standard input does not count, as replay takes that from the record."""
    fds = [file.fileno() if hasattr(file, "fileno") else file for file in files]
    found = [raw.status(fd) if type(fd) is int and fd > 0 else None for fd in fds]
    inodes = [one.st_ino for one in found if one and S_ISFIFO(one.st_mode)]
    return set(inodes) if len(inodes) == len(found) else set()

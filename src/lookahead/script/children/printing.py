"""What children print to the script's own stdout and stderr: passed on in a live run, and printed again on replay."""

from __future__ import annotations

import os
import posix
from collections import deque
from contextlib import suppress
from functools import partial

from lookahead.process import descriptors
from lookahead.process.origin import start_relay
from lookahead.process.threads import RLock, wait_for_events

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable, Iterable

    from lookahead.script.children.last_prints import LastPrints
    from lookahead.script.children.parts import Commands
    from lookahead.script.children.relay import Relay
    from lookahead.script.replay.tool_call import ToolCall

_SENT, _LOOK_SECONDS = -1, 0.01  # The first is in place of a piece's target.


class Printing:
    def __init__(self, parts: Commands) -> None:
        self._parts, self._lock = parts, RLock()
        self._relays: list[Relay] = []
        self._last_prints: LastPrints | None = None
        self._due: deque[tuple[int, int, int, bytes, int]] = deque()  # Stream, after how much, whose, what, and where.
        self._targets: set[int] = set()  # Of those pieces: what their streams were as their commands began.
        self._tools: dict[int, dict[int, Relay]] = {}  # By step: those for its children that are not recorded.

    def relays(self, fds: Iterable[int], keep: Callable[[int, bytes], None] | None) -> dict[int, Relay]:
        """A relay in place of each of these standard streams. `keep` hears what is about to be printed."""
        from lookahead.script.children.relay import Relay

        parts, made = self._parts, dict[int, Relay]()
        for fd in sorted(set(fds)):
            parts.prefix.ask()
            try:
                with parts.steps.quiet:
                    if 1 in made and os.path.sameopenfile(1, fd):
                        made[fd] = made[1]
                    else:
                        made[fd] = Relay(fd, partial(self._emit, keep, parts.steps.bodies()), self._let_go)
                        self._hold(made[fd].source, made[fd].target)
            except (OSError, RuntimeError):  # There is no such stream, or no room for another descriptor or thread.
                continue
        with self._lock:
            self._relays = [relay for relay in {*self._relays, *made.values()} if not relay.is_done]
        return made

    def _hold(self, source: int, target: int) -> None:
        from lookahead.script.children.last_prints import LastPrints

        if not self._parts.home.is_fresh:
            with self._lock:
                self._last_prints = self._last_prints or LastPrints()
            self._last_prints.hold(source, target)

    def _let_go(self, source: int) -> None:
        if self._last_prints:
            with self._parts.steps.quiet:
                self._last_prints.drop(source)

    def for_tool(self) -> dict[int, int]:
        """The descriptors that an unrecorded child is to get in place of 1 and 2."""
        parts = self._parts
        step = parts.steps.bodies()[0].scope.number
        if step not in self._tools:
            self._tools[step] = self.relays({1, 2} - parts.files.handles.by_fd.keys(), None)
        return {fd: relay.fd for fd, relay in self._tools[step].items()}

    def tool_left(self, step: int) -> None:
        self.release(self._tools.pop(step, {}).values())

    def release(self, relays: Iterable[Relay]) -> None:
        """Whoever still holds these has to keep its output, even after a crash."""
        with self._parts.steps.quiet:
            for relay in set(relays):
                relay.release()

    def schedule(self, owner: int, printed: Iterable[tuple[int, int, bytes, bool]]) -> None:
        """On replay, each piece comes once as much has been printed as had been at the time."""
        with self._lock:
            pieces = list(printed)
            targets = {fd: self._target_for(fd) for fd in {piece[0] for piece in pieces}}
            new = [(fd, size, 0 if is_late else owner, data, targets[fd]) for fd, size, data, is_late in pieces]
            is_mixed = bool(self._due and new)
            self._due += new
            if is_mixed:
                self._due = deque(sorted(self._due, key=lambda piece: piece[:2]))

    def _target_for(self, fd: int) -> int:
        try:
            same = next((one for one in self._targets if os.path.samestat(posix.fstat(one), posix.fstat(fd))), None)
            self._targets.add(target := same or descriptors.copy(fd))
            if not same and descriptors.is_read_by_script(target):
                with self._parts.steps.quiet:
                    start_relay(self._send_once_replaced, fd, target)
        except OSError:  # There is no such stream, or no room for another descriptor.
            return fd
        return target

    def _send_once_replaced(self, fd: int, target: int) -> None:
        """A script that has captured its own output may read that pipe to its end before it waits for the child."""
        with self._parts.steps.quiet, suppress(OSError):
            pipe = posix.fstat(target)
            with suppress(OSError):
                while target in self._targets and os.path.samestat(pipe, posix.fstat(fd)):
                    wait_for_events({}, _LOOK_SECONDS)
            with self._lock:
                if target in self._targets and os.path.samestat(pipe, posix.fstat(target)):
                    data = b"".join(piece[3] for piece in self._due if piece[-1] == target)
                    self._due = deque((*one[:4], _SENT if one[-1] == target else one[-1]) for one in self._due)
                    try:
                        self._parts.streams.send(target, data)
                    finally:
                        self._drop_targets()

    def _drop_targets(self) -> None:
        for target in self._targets - {piece[-1] for piece in self._due}:
            self._targets.remove(target)
            descriptors.release_copy(target)

    def catch_up(self, owner: int | None = None, everything: bool = False) -> None:
        """Call before the script prints, or once it has waited for the process `owner`."""
        for relay in self._relays:
            relay.drain()
        if self._due:
            with self._lock:
                streams = self._parts.streams
                due, self._due = self._due, deque()
                for piece in due:
                    fd, size, whose, data, target = piece
                    if everything or whose == owner or size <= streams.sizes[fd]:
                        streams.pass_on(fd, data, is_sent=True)
                        if target != _SENT:
                            streams.send(target, data)
                    else:
                        self._due.append(piece)
                self._drop_targets()

    def stop(self) -> None:
        self.catch_up(everything=True)
        for relay in self._relays:
            relay.stop()
        if self._last_prints:
            self._last_prints.dismiss()

    def forget(self) -> None:
        """In a forked child."""
        relays, self._relays, self._due = self._relays, [], deque()
        self._drop_targets()
        for relay in relays:
            relay.abandon()
        if self._last_prints:
            self._last_prints.close()

    def _emit(
        self, keep: Callable[[int, bytes], None] | None, bodies: list[ToolCall], fd: int, target: int, data: bytes
    ) -> None:
        streams, is_local = self._parts.streams, not self._parts.home.is_fresh
        if is_local:  # A kill would lose what has left the relay's pipe and not yet reached its target.
            streams.send(target, data)
        if keep:
            keep(fd, data)
        for body in bodies:  # In case replay has to skip it.
            if not body.has_ended:
                body.printed(-fd, data)
        streams.pass_on(fd, data, is_sent=True)
        if not is_local:
            streams.send(target, data)

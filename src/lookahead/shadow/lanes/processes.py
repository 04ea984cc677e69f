"""The keeper, the leader, the checker and the lanes: how each is forked, and how it asks the agent for an answer."""

from __future__ import annotations

import _signal
import _socket
import array
import contextlib
import gc
import os
import resource
import sys
import threading
from collections.abc import Iterable
from traceback import walk_tb
from types import FrameType, TracebackType
from typing import Any, NoReturn

from lookahead.core import marks
from lookahead.core.messages import Call, Part, Request
from lookahead.shadow.lanes import descriptors, world
from lookahead.shadow.lanes.loops import Stacks
from lookahead.shadow.lanes.protocol import CHECKER, EARLY_KEEPER, KEEPER, LEADER, Answered, Asked, Awaits, Halted
from lookahead.shadow.lanes.runtime import LaneRuntime, frames
from lookahead.shadow.lanes.start import keeping_event_loop
from lookahead.shadow.processes import forking, sandbox
from lookahead.shadow.processes.doorkeeper import Doorkeeper
from lookahead.shadow.processes.fork import Scene, connect
from lookahead.shadow.processes.links import receive, send
from lookahead.shadow.processes.protocol import Filters, Joined
from lookahead.shadow.source import package_of
from lookahead.shadow.state import cpu_time

_CPU_SECONDS = 20
"""That a process may spend between two requests."""


def serve(address: str, scene: Scene, reading: dict[int, int], megabytes: float, script: int) -> None:
    """Become the keeper. This returns only in the leader and the checker, which are then inside the sandbox."""
    sys.dont_write_bytecode = True
    role = EARLY_KEEPER if scene.lanes and scene.lanes.key else KEEPER
    link = connect(address, Joined(role, cpu_time(), megabytes, os.getpid(), script))
    doorkeeper = Doorkeeper()
    messages = receive(link, doorkeeper.serve_until_readable)
    filters: Filters = next(messages)
    sandbox.confine_snapshot(reading)
    sandbox.load(filters.snapshot)
    world.install(scene, reading)
    forking.carry_on()
    gc.freeze()  # A collection would copy every page of the heap.
    keepers_end, leaders_end = _socket.socketpair()
    leaders_end.setblocking(True)
    for role in LEADER, CHECKER:
        own = connect(address, Joined(role, snapshot=os.getpid()))
        if not descriptors.fork_apart(lambda: doorkeeper.fork(filters)):
            os.close(link)
            keepers_end.close()
            sandbox.load(filters.passes)
            sandbox.load(filters.lanes)
            return _Walker(own, leaders_end).take_over(scene)
        os.close(own)
    for order in messages:
        own = connect(address, Joined(order.key, snapshot=os.getpid()))
        keepers_end.sendmsg([b"."], [(_socket.SOL_SOCKET, _socket.SCM_RIGHTS, array.array("i", [own]))])
        os.close(own)
    os._exit(0)  # The others die with their parents.


class _Walker:
    """The leader, the checker or a lane."""

    _spent: float  # Its CPU time at its last message.

    def __init__(self, link: int, keeper: _socket.socket) -> None:
        self._keeper, self._has_lanes, self._stacks = keeper, False, Stacks()
        self._use(link)

    def take_over(self, scene: Scene) -> None:
        """Put this process in the place of the script's runtime."""
        marks.runtime = LaneRuntime(scene, self.ask, self.fetch)
        world.end_at_the_unknown(lambda reason: self._halt(reason, ((one, one.f_lineno) for one in frames())))
        before_exit_handlers: Any = vars(threading)["_register_atexit"]
        before_exit_handlers(self._halt, "on stand-in answers, lanes came to the script's end and met no more calls")
        sys.excepthook = self._halt_at_error
        _signal.signal(_signal.SIGCHLD, _signal.SIG_IGN)  # The kernel then reaps the lanes.
        gc.enable()

    def ask(self, key: str, call: Call, request: Request) -> tuple[Part, ...]:
        """Tell the agent of a request, and wait for the answer to go on with."""
        usage, spent = resource.getrusage(resource.RUSAGE_SELF), cpu_time()
        megabytes = min(usage.ru_minflt * resource.getpagesize(), usage.ru_maxrss << 10) / 1e6
        send(self._link, Asked(key, call, request, spent - self._spent, megabytes, *self._stacks.look(frames())))
        self._spent = spent
        answer = self._hear()
        if answer.leaves_lane and self._fork_lane():
            answer = self._hear()
        sandbox.limit_cpu(int(self._spent) + _CPU_SECONDS)
        return answer.parts

    def fetch(self, key: str, call: Call, packed: bytes) -> tuple[Part, ...]:
        send(self._link, Awaits(key, call, packed))
        return self._hear().parts

    def end(self) -> NoReturn:
        """Run no more of the script. Lanes would die with the leader, so that waits for them."""
        try:
            os.close(self._link)
            if self._has_lanes:
                os.wait()  # With SIGCHLD ignored, this lasts until all have ended.
        finally:
            os._exit(0)

    def _halt(self, reason: str, stack: Iterable[tuple[FrameType, int]] = ()) -> NoReturn:
        """Tell the agent why and where this process stops, and end it. The stack has its innermost frame first."""
        with contextlib.suppress(Exception):
            places = ((frame.f_code.co_filename, line) for frame, line in stack)
            lines = (f"{os.path.basename(file)}:{line}" for file, line in places if package_of(file) is not None)
            send(self._link, Halted(next(lines, ""), reason))
        self.end()

    def _halt_at_error(self, kind: type[BaseException], _: BaseException, traceback: TracebackType | None) -> NoReturn:
        """Name only the error's type, since its text may hold a secret."""
        reason = f"lanes stopped at {kind.__name__}, which a stand-in answer or the sandbox may have caused"
        self._halt(reason, reversed(list(walk_tb(traceback))))

    def _use(self, link: int) -> None:
        self._link, self._answers, self._spent = link, receive(link), 0.0

    def _hear(self) -> Answered:
        answer: Answered | None = next(self._answers, None)
        return answer or self.end()

    def _fork_lane(self) -> bool:
        """Fork a lane, and return whether this process is it."""
        _, ((_, _, data),), _, _ = self._keeper.recvmsg(1, _socket.CMSG_SPACE(4))
        (link,) = array.array("i", data)
        with keeping_event_loop():
            self._has_lanes = bool(descriptors.fork_apart(sandbox.fork))
        os.close(link if self._has_lanes else self._link)
        if not self._has_lanes:
            self._use(link)
        return not self._has_lanes

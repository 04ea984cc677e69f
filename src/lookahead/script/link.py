"""The script's end of the socket to its agent. It has no thread of its own: whoever waits, reads.

One waiter reads at a time, and the others follow. A follower names the topic that it waits for, and only a message on
that topic wakes it, so a message costs the same however many are waiting. A reader that leaves wakes one successor.
"""

from __future__ import annotations

import _socket
from collections import deque
from contextlib import suppress
from functools import partial
from time import monotonic

from lookahead.core import wire
from lookahead.core.errors import say
from lookahead.core.messages import (
    Awaited,
    Early,
    Granted,
    Kept,
    Notice,
    Offered,
    Park,
    Part,
    Polled,
    Rest,
    Snapshot,
    TrailKept,
    Worked,
)
from lookahead.process import threads
from lookahead.process.threads import CROWD, POLLIN, POLLOUT, RLock, allocate_lock, are_green, wait_for_events
from lookahead.script.boundary.slot_waits import SlotWaits

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from typing import Any, NoReturn, Protocol

    class Dormant(Protocol):
        """Stands in for an agent that has not been started."""

        def keep(self, message: object, data: bytes) -> None: ...
        def wake(self, is_waiting: bool) -> bytearray | None: ...
        def end(self) -> None: ...


dormant: dict[int, Dormant] = {}
"""By descriptor, for the links that are yet to be made."""

_AT_ONCE = _socket.MSG_DONTWAIT | getattr(_socket, "MSG_NOSIGNAL", 0)
_SHORTEST_POLL, _DORMANT_POLL = 0.002, 0.11
_LONG_WAIT = 0.5
_LONGEST_POLL = 1.0  # A signal handler that calls a tool may read the message that its thread was waiting for.


class Link:
    def __init__(
        self,
        fd: int,
        on_park: Callable[[Park], NoReturn],
        on_lost: Callable[[], NoReturn],
        on_rest: Callable[[float], None] = lambda _: None,
    ) -> None:
        self._fd, self._socket = fd, _socket.socket(fileno=fd)
        self._on_park, self._on_lost, self._on_rest = on_park, on_lost, on_rest
        self._dormant = dormant.pop(fd, None)
        self._reader = wire.reader()
        self._unsent = bytearray()
        self._sending, self._is_in_push = RLock(), False
        self._reading: Any = RLock()
        self._pushing = allocate_lock()  # Held by the one follower that keeps trying a full socket.
        self._followers: dict[Any, None] = {}  # The lock that each sleeps on, oldest first.
        self._waking: Any = None  # That of the one who was last roused.
        self._roused: deque[Any] = deque()  # The locks of followers who have news. Each wakes the next.
        self._listeners: dict[object, list[Callable[[], object]]] = {}  # By topic.
        self.inboxes: dict[str, deque[Any]] = {}  # For each key asked for: its `Part`, `Granted` and `Kept` messages.
        self.in_flight: dict[str, str | None] = {}  # The call id of each request that the agent has yet to finish.
        self.slot_waits = SlotWaits(self.inboxes)
        self.offered: set[str] = set()
        self.awaited: set[str] = set()
        self.snapshot: str | None = None  # The address at which the agent wants one.
        self.lanes: str | None = None  # The same for a fork for lanes.
        self.has_polled = False  # The agent says so, and the wait has yet to be counted.
        self.trail_kept = self.early_calls = 0
        self.waiting: set[object] = set()  # A token for each wait that is under way.
        self.waited_long_at = float("-inf")  # When the last one ended that a fault may have drawn out.
        self._noticed = False
        self.on_work: Callable[[Worked], None] = lambda _: None

    def queue(self, message: object) -> None:
        """Have a message go with the next one that is sent."""
        data = wire.pack(message)
        with self._sending:
            if self._dormant:
                self._dormant.keep(message, data)
            else:
                self._unsent += data

    def send(self, message: object) -> None:
        """Never blocks: what the socket cannot take now goes during the next wait."""
        self.queue(message)
        self.push()

    def push(self, is_waiting: bool = False) -> None:
        with self._sending:
            if self._is_in_push:  # A finaliser or a signal's handler has queued more, which the outer call sends.
                return
            if self._dormant and (kept := self._dormant.wake(is_waiting)):
                self._dormant, self._unsent = None, kept
            try:
                self._is_in_push = True
                while self._unsent:
                    del self._unsent[: self._socket.send(self._unsent, _AT_ONCE)]
            except BlockingIOError:
                pass
            except OSError:
                self._unsent.clear()  # The agent is gone, which the next read reports.
            finally:
                self._is_in_push = False

    def drain(self) -> None:
        """Block until all that was queued is on the socket."""
        self.push()
        self.wait(lambda: not self._unsent)

    def poll(self) -> None:
        """Take in what has arrived, without waiting."""
        if self._reading.acquire(blocking=False):
            self._read(0)
            self._hand_over()

    def wait(self, ready: Callable[[], object], deadline: float | None = None, topic: object = None) -> None:
        """Wait until `ready`. The `topic` is the key or the trail's length that it hangs on, or None for any news."""
        if type(self._reading) is RLock and are_green():  # They share one real thread, which would hold it for all.
            self._reading = allocate_lock()
        began = monotonic()
        self.waiting.add(token := object())
        try:
            while not ready():
                seconds = self._longest_poll()
                if deadline is not None and (seconds := min(seconds, deadline - monotonic())) <= 0:
                    return
                if self._reading.acquire(blocking=False):
                    self.push(is_waiting=True)
                    self._read(0 if ready() else seconds)
                else:
                    self._follow(ready, topic, deadline)
        finally:
            if (now := monotonic()) - began > _LONG_WAIT:
                self.waited_long_at = now
            self.waiting.discard(token)
            self._hand_over()

    def listen(self, topic: object, wake: Callable[[], object]) -> None:
        """Have `wake` called once, on any thread, when there is news on this topic. Somebody has to be reading."""
        (listeners := self._listeners.setdefault(topic, [])).append(wake)
        if self._listeners.get(topic) is not listeners:  # There is no lock, which a signal's handler could wait behind.
            _call(wake)

    def forget(self, topic: object, wake: Callable[[], object]) -> None:
        """Undo `listen`."""
        if wake in (listeners := self._listeners.get(topic, [])):
            listeners.remove(wake)
            if not listeners:
                self.wake(topic)

    def wake(self, topic: object) -> None:
        """Have those who wait for this topic look again."""
        for wake in tuple(self._listeners.pop(topic, ())):
            _call(wake)

    def wait_beside(self, fd: int, events: int, deadline: float) -> None:
        """Wait until something has arrived, or another descriptor has one of these poll events. It may end early."""
        seconds = max(0.0, min(self._longest_poll(), deadline - monotonic()))
        if self._unsent or self._dormant:
            self.push(is_waiting=True)
        if self._reading.acquire(blocking=False):
            self._read(seconds, {fd: events})
            self._hand_over()
        else:
            wait_for_events({fd: events}, min(seconds, _SHORTEST_POLL))

    def abandon(self) -> None:
        """Get the last words out before the process ends, reading nothing more."""
        with self._sending, suppress(OSError):
            if self._dormant:
                self._dormant.end()
            self._socket.setblocking(True)
            self._socket.sendall(self._unsent)
            self._unsent.clear()

    def await_end(self, seconds: float) -> None:
        with suppress(OSError):
            self._socket.settimeout(seconds)
            while self._socket.recv(1 << 16):
                pass

    def close(self) -> None:
        self._socket.close()

    def detach(self) -> None:
        """Its descriptor has been closed by others, and may be theirs now."""
        self._socket.detach()

    def _longest_poll(self) -> float:
        return _DORMANT_POLL if self._dormant else _LONGEST_POLL

    def _follow(self, ready: Callable[[], object], topic: object, deadline: float | None) -> None:
        """Another thread is reading: sleep until it has read something on this topic, or has left."""
        woken, is_pusher = threads.lock_to_wait_on(), False
        woken.acquire()
        rouse = partial(self._rouse, woken)
        try:
            self._followers[woken] = None
            self.listen(topic, rouse)
            seconds = self._longest_poll() * (1 if topic is None else 1 + len(self._followers) // CROWD)
            if self._unsent:
                self.push()
            if self._unsent and (is_pusher := self._pushing.acquire(blocking=False)):
                seconds = _SHORTEST_POLL
            if deadline is not None:
                seconds = max(0.0, min(seconds, deadline - monotonic()))
            if self._reading.acquire(blocking=False):  # The reader left before it could know of this follower.
                self._reading.release()
            elif not ready():
                threads.step_aside()
                woken.acquire(timeout=seconds)
        finally:
            if is_pusher:
                self._pushing.release()
            self._followers.pop(woken, None)
            self.forget(topic, rouse)
            self._wake_next()

    def _rouse(self, woken: Any) -> None:
        """Hundreds that woke at once would spend their time contending for the interpreter."""
        self._roused.append(woken)
        self._wake_next()

    def _wake_next(self) -> None:
        with suppress(IndexError):
            while self._waking not in self._followers:
                self._waking = woken = self._roused.popleft()
                _call(woken.release)

    def _hand_over(self) -> None:
        """Wake the newest follower if nobody is reading. It is the likeliest to stay."""
        if self._followers and self._reading.acquire(blocking=False):
            self._reading.release()
            with suppress(KeyError):
                _call(self._followers.popitem()[0].release)

    def _read(self, seconds: float, beside: dict[int, int] | None = None) -> None:
        """Called with the reading lock, which it releases."""
        try:
            events = {self._fd: POLLIN | (POLLOUT if self._unsent else 0), **(beside or {})}
            if seconds:
                threads.step_aside()
            if not seconds or self._fd in wait_for_events(events, seconds):
                self._receive()
        finally:
            self._reading.release()
            self.wake(None)

    def _receive(self) -> None:
        try:
            data = self._socket.recv(1 << 16, _socket.MSG_DONTWAIT)
        except BlockingIOError:
            return
        except ConnectionError:
            data = b""
        if not data:
            self._on_lost()
        self._reader.feed(data)
        for message in self._reader:
            kind = type(message)
            if kind in (Part, Granted, Kept):
                if (inbox := self.inboxes.get(message.key)) is not None:
                    inbox.append(message)
                    self.wake(message.key)
            elif kind is TrailKept:
                before, self.trail_kept = self.trail_kept, max(self.trail_kept, message.length)
                for length in range(before, message.length) if self._listeners else ():
                    self.wake(length + 1)
            elif kind is Awaited:
                if message.key in self.inboxes:
                    self.awaited.add(message.key)
            elif kind is Early:
                self.early_calls += 1
            elif kind is Offered:
                self.offered.add(message.key)
            elif kind is Worked:
                self.on_work(message)
            elif kind is Snapshot:
                self._note_snapshot(message)
            elif kind is Polled:
                self.has_polled = True
            elif kind is Rest:
                self._on_rest(message.seconds)
            elif kind is Notice and not self._noticed:
                self._noticed = True
                say(message.text)
            elif kind is Park:
                self._on_park(message)

    def _note_snapshot(self, message: Snapshot) -> None:
        if message.for_lanes:
            self.lanes = message.address
        else:
            self.snapshot = message.address
        for key in list(self.in_flight) if len(self.in_flight) < CROWD else ():
            self.wake(key)


def _call(wake: Callable[[], object]) -> None:
    with suppress(RuntimeError):  # It has been woken already.
        wake()

"""The slot of a quota that a tool call holds while it waits in some way other than HTTP."""

from __future__ import annotations

from collections import deque
from contextlib import nullcontext, suppress
from math import inf
from time import monotonic

from lookahead.core.errors import Unsaveable
from lookahead.core.messages import Call, Leave, Need, Part, Put
from lookahead.process import origin, patience
from lookahead.process.threads import allocate_lock, are_green, get_ident, pause
from lookahead.record import values
from lookahead.script.calls import idle_slots
from lookahead.script.calls.slot_line import lines
from lookahead.script.threads.baton import Bell, seldom

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable, Iterator

    from lookahead.script.boundary.slot_waits import Times
    from lookahead.script.calls.tools import Habits
    from lookahead.script.liaison import Liaison
    from lookahead.script.threads.strands import Strand

# Seconds for which a generator may be left alone: in all while a call waits, and otherwise at a stretch.
_PATIENCE, _LONGEST_REST = 2.0, 10.0
_LOOK, _POLL = 0.05, 0.001
_BLOCKING = {"Condition.wait", "Lock.acquire", "RLock.acquire", "Body._await_grant", "Slot.wait", "Response._ask"}


class Slot:
    def __init__(self, liaison: Liaison, call: Call, habits: Habits, is_async: bool) -> None:
        self._liaison, self._call, self._habits, self.is_async = liaison, call, habits, is_async
        self.key: str | None = None  # Under which it is held or asked for.
        self.request = ""  # The key of the tool's latest HTTP request, which has a slot of its own.
        self.has_sent = False  # The tool has reached a server in another way.
        self.is_at_work = False  # It is in a crossing, or has sent in a way whose end nobody sees.
        self.thread = 0  # That on which it last did so.
        self.helpers: list[Strand] = []  # The tool's threads and jobs.
        self.processes: list[Callable[[], bool]] = []  # Whether each that it has started is still running.
        self.sockets: list[Callable[[], bool]] = []  # Whether each that it has used is still open.
        self.rank = 0.0  # See `slot_line`.
        self.was_taken = False  # A call of higher rank has taken its slot away.
        self.asks = 0
        self._name, self._has_lost = "", False
        self._idle_since = inf
        self._gives_way = False  # Its generator has been in a waiting call's way, and keeps no slot across a yield.
        self._watching = allocate_lock()
        self._times: Times | None = None  # Of its present wait, and of the work that follows.

    def ask(self, key: str) -> None:
        self.key = key
        self._liaison.link.inboxes[key] = deque()
        if not self._name:
            self._liaison.link.slot_waits.begin(self._liaison.steps.strands.current(), key)
        need = Need(key, self._call, None, reading=idle_slots.reading(self._call.quota))
        will_request = self._habits.http and not (self.has_sent or self._habits.has_strayed)
        track = self._liaison.steps.strands.current().track
        self._liaison.link.send(need._replace(will_request=will_request, track=track))

    def line_up(self, name: str, rank: float) -> None:
        self._name, self.rank = name, inf if self.has_sent else rank
        self._end_times()
        self._times = self._liaison.link.slot_waits.begin(self._liaison.steps.strands.current())
        lines[self._call.quota].join(self, self.is_async)

    def send_need(self) -> None:
        """Each has its own key, since the grant of an earlier one may be on its way."""
        self.asks += 1
        self._liaison.link.listen(key := f"{self._name}.{self.asks}", self._wake)
        self.ask(key)
        self._wake()

    def _wake(self) -> None:
        self._liaison.link.wake(self)

    def step_back(self) -> None:
        """It does so only once with a slot that is granted, or a loop of requests could keep it from beginning."""
        assert self.key
        if self._liaison.link.inboxes[self.key]:
            if self._has_lost or self.has_sent:
                return self.begin()
            self._has_lost = True
        return self._hand_back(unused=True)

    def gives_way_at_once(self) -> bool:
        return not self.is_async or (self._habits.gives_way and not self._habits.has_strayed)

    def sends(self) -> None:
        """From here on, no other thread takes its slot away."""
        with lines[self._call.quota].lock if self._name else nullcontext():
            self.has_sent = self.is_at_work = True
            self.thread = get_ident()

    def is_idle(self) -> bool:
        return not (self.is_at_work or any(is_live() for is_live in (*self.processes, *self.sockets)))

    def is_blocked(self) -> bool:
        """Tell whether the tool waits for a lock or a slot, and has no thread or process that could use its own."""
        if any(is_running() for is_running in (*self.processes, *(helper.is_running for helper in self.helpers))):
            return False
        with origin.all_frames() as frames:
            frame = frames.get(self.thread)
            while frame and not origin.is_users(frame.f_code.co_filename):
                if frame.f_code.co_qualname in _BLOCKING:
                    return True
                frame = frame.f_back
        return False

    def give_way(self) -> None:
        self.was_taken = True
        self.release(for_request=True)

    def begin(self) -> None:
        """It waits no longer."""
        with (line := lines[self._call.quota]).lock:
            line.holders[self] = patience.now()
            if times := self._times:
                times.left = monotonic()
            line.stop_waiting(self)
        self._wake()

    def is_granted(self) -> bool:
        if not self._name:
            return not self.key or bool(self._liaison.link.inboxes[self.key])
        with (line := lines[self._call.quota]).lock:
            if line.has(self) and self.key and self._liaison.link.inboxes[self.key]:
                self.begin()
            return not line.has(self)

    def take_answer(self) -> bytes | None:
        """A closed function's pickled value, if that has come instead of a grant."""
        inboxes = self._liaison.link.inboxes
        if self._name or not self.key or type(answer := inboxes[self.key][0]) is not Part:
            return None
        del inboxes[self.key]
        self.key = None
        return answer.data

    def wait(self, closed_key: str | None) -> None:
        with idle_slots.wanted(self._call.quota):
            self._liaison.wait(self.is_granted, closed_key, topic=self if self._name else self.key)

    def await_grant(self) -> Iterator[Bell]:
        """For a task. Nobody else may be reading the link, so those at the front of the line share that out."""
        link, bell = self._liaison.link, Bell()
        topic = self if self._name else self.key
        while True:
            link.listen(topic, bell.ring)
            try:
                if self.is_granted():
                    return
                line = lines[self._call.quota]
                bell.seconds = _POLL * max(1, line.asking) if self.key else seldom(line.length)
                yield bell
            finally:
                link.forget(topic, bell.ring)
            link.poll()

    def release(self, error: str = "", for_request: bool = False) -> None:
        """A tool's requests count against a rate, and its slot only if it has sent something before them."""
        self._habits.gives_way |= for_request and bool(self.key)
        self._end_times()
        unused = bool(self.request) or (for_request and not self.has_sent)
        if not self._name:
            return self._hand_back(error, unused)
        with (line := lines[self._call.quota]).lock:
            self._hand_back(error, unused)
            line.holders.pop(self, None)
            line.stop_waiting(self)
        return self._wake()

    def _end_times(self) -> None:
        times, self._times = self._times, None
        if times:
            times.ended = monotonic()

    def _hand_back(self, error: str = "", unused: bool = False) -> None:
        key, self.key = self.key, None
        if key and self._liaison.link.inboxes.pop(key, None) is not None:
            self._liaison.link.send(Leave(key, error, unused))
            self._liaison.link.wake(key)

    def rest(self) -> None:
        """Its generator has yielded. What that has started goes on, so it keeps the slot."""
        if self._gives_way or are_green() or not self.has_sent:
            self.release()
        elif self.key:
            self._idle_since = monotonic()
            self._start_watching()

    def go_on(self) -> None:
        self._idle_since = inf

    def _start_watching(self) -> None:
        if self._watching.acquire(blocking=False):
            self.start_thread(self._watch)

    def start_thread(self, work: Callable[[], None]) -> None:
        with self._liaison.steps.quiet:
            origin.start_relay(work)

    def _watch(self) -> None:
        """A call that waits, here or in a worker, may be the very one that the generator's reader is waiting for."""
        in_the_way = 0.0
        while self.key:
            pause(_LOOK)
            in_the_way += _LOOK * (self._idle_since < inf and idle_slots.is_wanted(self._call.quota))
            if in_the_way > _PATIENCE or monotonic() - self._idle_since > _LONGEST_REST:
                self._gives_way = True
                self.release()
        self._watching.release()
        if self.key and self._idle_since < inf:  # It has taken a slot again meanwhile.
            self._start_watching()

    def put(self, key: str, value: object, quick: bool) -> None:
        """Hand in a closed function's value, which frees the slot too."""
        with suppress(Unsaveable):
            self.hand_in(key, values.pickled(value), quick)

    def hand_in(self, key: str, data: bytes, quick: bool) -> None:
        liaison, part = self._liaison, Part(key, 0, data, True)
        held, self.key = self.key, None
        liaison.link.inboxes.pop(key, None)
        if held or liaison.shadowed:
            liaison.tell(Put(part), late=quick and not held)
        else:
            liaison.link.queue(Put(part))  # Nothing waits for it.

"""Plays one recorded run through a runner's real session, against the simulator.

It waits for each answer and each commit that the script waited for, and its plans keep their places between its calls.
"""

import asyncio
import re
import time
from collections import defaultdict
from contextlib import suppress
from typing import NamedTuple
from urllib.parse import urlsplit

from lookahead.core.messages import Arrived, Exit, Kept, Need, Output, Plan, Trail, TrailKept
from lookahead.core.nodes import Envelope, Resting, Usage
from lookahead.runner.attempt import Attempt
from lookahead.runner.habits import Habits
from replay.recording import Event, is_call

_ORIGIN = re.compile(r"(https?)://([^:/]+):[0-9]+")
KEY_HEADER, KEY_FIELD = "x-stamp", "stamp"  # The simulator logs that header under this name.


class Wait(NamedTuple):
    """A script's wait for a call. The times are Unix times."""

    run: str
    key: str
    asked_at: float
    answered_at: float


class _NoHabits(Habits):
    """The recorded messages already say what the real run's habits were."""

    def note_given(self, *_):
        pass


def with_requests(message, change):
    """Return the message with `change` applied to the key and the request of each of its calls."""
    if type(message) is Plan:
        return message._replace(add=tuple(with_requests(guess, change) for guess in message.add))
    request = getattr(message, "request", None)
    return message._replace(request=change(message.key, request)) if request else message


def with_places(message, change):
    """Return the message with `change` applied to each of its tuples of places, as `runner.habits` means them."""
    names = [name for name in ("safe_places", "unsafe_places") if getattr(message, name, None)]
    return message._replace(**{name: change(getattr(message, name)) for name in names})


def aimed_at(sim):
    """Return a function that turns a recorded message to this simulator, which has other ports."""
    tls = sim.stats()["tls"]
    ports = {"http": urlsplit(sim.url).port, "https": tls["port"]}

    def turn_text(text):
        return _ORIGIN.sub(lambda found: f"{found[1]}://{found[2]}:{ports[found[1]]}", text, count=1)

    def turn_request(_, request):
        trust = request.trust._replace(roots=tls["certificate"]) if request.url.startswith("https") else request.trust
        return request._replace(url=turn_text(request.url), trust=trust)

    return lambda message: with_places(with_requests(message, turn_request), lambda it: tuple(map(turn_text, it)))


def ending_of(events):
    """Return the events of a run that ends at once, and tells its gateway what the real one had learnt."""
    return [Event(0.0, event.message) for event in events if type(event.message) in (Usage, Exit)]


def from_middle(events, start):
    """Return the events from the first call after `start`, with a summary of what was said before it."""
    first = next(n for n, it in enumerate(events) if it.at >= start and type(it.message) in (Need, Exit))
    guesses, entries, output, places = {}, [], defaultdict(bytes), None
    for _, message, _ in events[: first + 1]:
        if type(message) is Trail:
            entries += message.entries
        elif type(message) is Output:
            output[message.stream] += message.data
        elif type(message) is Need:
            guesses.pop(message.key, None)
            places = places if message.safe_places is None else message.safe_places
        elif type(message) is Plan:
            guesses = {key: guess for key, guess in guesses.items() if key not in message.drop}
            guesses |= {guess.key: guess for guess in message.add}
            guesses |= {key: guesses[key]._replace(odds=odds) for key, odds in message.odds.items() if key in guesses}
    at, call, answered_at = events[first]
    summary = [Trail(0, tuple(entries), False), *(Output(stream, 0, data) for stream, data in output.items())]
    if type(call) is Exit:
        return [Event(at, message) for message in (*summary, call)]
    going_on = (
        Event(at, call._replace(safe_places=places), answered_at),
        Event(at, Plan(tuple(guesses.values()), {}, ())),
    )
    return [*(Event(at, message) for message in summary), *going_on, *events[first + 1 :]]


class Player(Attempt):
    """A runner's real attempt, in which the recording stands for the script and its agent."""

    def __init__(self, home, assign, send, deliver, link, tape):
        """What passes on its line is noted on the `tape`."""

        def note_and_send(message):
            if type(message) is Envelope:
                tape.said(message.message)
            send(message)

        self._tape = tape
        super().__init__(home, assign, note_and_send, deliver, {}, (), link)

    def receive(self, message):
        self._tape.heard(message)
        super().receive(message)

    async def play(self, events, counts, waits):
        """Play these events, and add to the `counts` and the `waits`."""
        self.uplink._habits, self._agent = _NoHabits(), (ears := _Ears(counts))
        zero, call, asked_at = time.monotonic() - events[0].at, None, 0.0
        for event in events:
            at, message, _ = event
            if call and (at >= call.answered_at or type(message) in (Need, Exit)):
                await ears.saved[key := call.message.key].wait()
                counts["calls"] += 1
                self._tape.calls += 1
                waits.append(Wait(self.assign.run, key, asked_at, ears.saved_at[key]))
                zero, call = time.monotonic() - min(at, call.answered_at), None
            if (seconds := zero + at - time.monotonic()) > 0.001:
                with suppress(TimeoutError):  # The answer may come sooner than it did.
                    async with asyncio.timeout(seconds):
                        await (ears.saved[call.message.key] if call else asyncio.Event()).wait()
            if is_call(message):
                call, asked_at = event, time.time()
            self._say(with_requests(message, self._with_own_names))
            if type(message) is Trail and message.awaited:
                await ears.saved[message.first + len(message.entries)].wait()
                counts["trail_waits"] += 1

    def _say(self, message):
        if type(message) in (Resting, Usage):
            self.line.tell(message)
        elif type(message) is Exit:
            self._agent = None
            self._conclude(message)
        else:
            self._to_session(message)

    def _with_own_names(self, key, request):
        """The simulator's log then names the run and the call."""
        own = {"authorization": f"Bearer {self.assign.run}", KEY_HEADER: key}
        headers = (header for header in request.headers if header[0].lower() not in own)
        return request._replace(headers=(*headers, *own.items()))


class _Ears:
    """Hears what a session tells its agent."""

    def __init__(self, counts):
        self.saved = defaultdict(asyncio.Event)  # By a call's key, or by a length of the trail.
        self.saved_at = {}
        self._counts, self._last_parts = counts, {}

    def from_gateway(self, message):
        if type(message) is Arrived:
            part = message.part
            self._counts["parts"] += 1
            self._counts["wrong"] += bool(part.failure or (part.head and part.head.status != 200))
            if part.last:
                self._last_parts[part.key] = part.number
        elif type(message) is Kept and self._last_parts.get(message.key) == message.number:
            self.saved[message.key].set()
            self.saved_at[message.key] = time.time()
        elif type(message) is TrailKept:
            self.saved[message.length].set()

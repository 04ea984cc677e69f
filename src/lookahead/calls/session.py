"""One script's calls: get-or-start by key, plans, and resuming from the record."""

from __future__ import annotations

import asyncio
import math
import re
import time
from collections.abc import Awaitable, Callable, Coroutine, Iterable, Sequence
from functools import partial
from typing import Any

from lookahead.calls.bookings import Sleep
from lookahead.calls.clearance import Clearance
from lookahead.calls.context import Context
from lookahead.calls.counterpart import Counterpart
from lookahead.calls.delays import Delays
from lookahead.calls.flight import Flight
from lookahead.calls.history import History
from lookahead.calls.home import Home
from lookahead.calls.hub import Hub
from lookahead.calls.line import Line, joined_lines
from lookahead.calls.occurrence import Company, Occurrence
from lookahead.calls.proposals import Proposals
from lookahead.calls.recorder import Recorder
from lookahead.calls.saving import InTouch
from lookahead.calls.sequels import Sequels
from lookahead.calls.spacing import Spacing
from lookahead.calls.states import End, On, ParkAt, State
from lookahead.calls.waste import Cost
from lookahead.core.errors import PARKED
from lookahead.core.identity import fences_of, is_lookup_key, write_of
from lookahead.core.limits import PASSED
from lookahead.core.messages import (
    ALONE,
    CALM,
    Arrived,
    Asleep,
    Closed,
    Exit,
    Failure,
    Granted,
    Guess,
    Heard,
    Kept,
    Leave,
    Loose,
    Made,
    Need,
    Output,
    Overdue,
    Park,
    Part,
    Plan,
    Pull,
    Put,
    Request,
    Trail,
    TrailKept,
)
from lookahead.core.parking import UNKNOWN_OUTCOME
from lookahead.dialects import asks_model
from lookahead.quota.fairness import ANYONE, Owner
from lookahead.store.base import Ending, Kind
from lookahead.store.record import Record, Span, loose_row, span_of
from lookahead.transport.framing import has_events

Orphan = Callable[[str, int], Awaitable[bool | None]]

_INTERRUPT_SECONDS = 0.25  # If Ctrl-C ends the script this soon after a hang-up, the call is left open for a resume.
_INTERRUPTED = -2
_RIVAL = "this step was cut short, and a node that is silent may still be carrying it out, so it is not repeated"
_CUT = "this streamed answer was cut off by a crash, after the script had printed or acted on its start"
_FEED_CUT = "this stream of events was cut off by a crash, and a new one may lack those that came before it"
_EVENT = re.compile(rb"^data: ?\S", re.MULTILINE)


def _has_fed(need: Need, parts: Sequence[Part], effects: Iterable[str]) -> bool:
    """Whether these begin a feed that has given an event. One with a body is a question, unless `effects` follow it."""
    request, head = need.request or need.own, parts[0].head
    if not is_lookup_key(need.key) or (request and asks_model(request, need.call.quota)):
        return False
    if request and request.body and not any(write_of(key) > fences_of(need.key)[1] for key in effects):
        return False
    return bool(head and has_events(head) and _EVENT.search(b"".join(part.data for part in parts)))


def _park_on(need: Need, reason: str) -> Park:
    return Park(f"{reason}: {need.about}" if need.about else reason, need.call.line, need.key, need.call_id)


def _sendable(request: Request | None) -> Request | None:
    return request if request and request.portable else None


class Session(Context[Flight]):
    def __init__(
        self,
        hub: Home,
        run: str,
        epoch: int,
        send: Callable[[Any], None],
        max_waste: float | None = None,
        orphan: Orphan | None = None,
        owner: Owner = ANYONE,
        line: Line | None = None,
        history: History | None = None,
    ) -> None:
        """`send` reaches the attempt's agent, and must not call back into the session.

        `orphan` is given the key and epoch of an earlier intent that has no outcome. It returns once the store
        says what became of it, or never will, and says whether a silent node could still send it.
        With no `line` to a gateway, its `hub` serves the session too. `epoch` is the one that starts the script.
        `history` takes the place of the hub's.
        """
        self.owner = owner
        self.counterpart: Counterpart | None = None  # If that is in this process.
        if line is None:
            assert isinstance(hub, Hub)
            line, far = joined_lines(epoch)
            self.counterpart = Counterpart(hub, far, run, epoch, owner)
        self._calls: dict[str, Occurrence] = {}
        proposals = Proposals(max_waste, history or hub.history, owner.program)
        super().__init__(hub, (run, epoch), line, Recorder(line, epoch, self._fenced), proposals, self._calls, send)
        if self.counterpart:
            self.slots.obey(self.counterpart.hub.terms)
        self.ended: asyncio.Future[Ending | None] = asyncio.get_running_loop().create_future()
        """Set once the script's exit or parking is saved, or to None if another attempt has taken the run."""
        self.has_concluded = False  # The script has exited or parked.
        self.has_finished = False  # It has run to its end.
        self.await_alone: Callable[[], Awaitable[bool]] | None = None  # Whether the run's earlier scripts have ended.
        self._sequels = Sequels(self.line, self.recorder, self.send)
        self._orphan, self.asks_first = orphan, orphan is not None
        self.delays = Delays(self._calls)
        self._company = Company(self.delays, Spacing(), Clearance(), self._end_call)
        self._ending: asyncio.Task[None] | None = None  # Saves the run's end once its leftovers are gone.
        self._spent: set[str] = set()  # Keys whose whole result the attempt has.
        self._copies: dict[str, Occurrence] = {}  # The first guess at each lookup that is yet to be made, by digest.
        self._foreseen: set[str] = set()  # Those that were replayed for a guess, and are not needed yet.
        self._record = Record()  # What is left to replay.
        self._resumed_at = self.recorder.mark
        self._closings: dict[Occurrence, None] = {}  # Streams that the script has just left.
        self._given_up: set[Occurrence] = set()  # Side effects that the script left before their answer began.
        self._lookups: set[asyncio.Task[None]] = set()
        self._maybe_cut: set[str] = set()  # Side effects whose streams an earlier gateway may still be reading.
        self._behind_cut: dict[str, Need] = {}  # These wait to know, since the script's session may have died with one.
        self._calming: dict[str, asyncio.Task[None]] = {}
        self.held_up_at = -math.inf  # When the script last stopped waiting for a move, or for word of another node.
        if (earlier := hub.sessions.get(run)) and earlier.epoch < epoch:
            earlier.detach()
        hub.sessions[run] = self

    # The attempt's life.

    async def open(self, fresh: bool = False) -> Record:
        """For a session with no gateway: load the run's record, unless it is known to be empty, and take its seats."""
        assert self.counterpart
        record = Record() if fresh else Record(await self.counterpart.scribe.read(*Kind))
        self.resume_from(record)
        await self.counterpart.claims.take_seats(is_new=not (record.trail or record.parts))
        return record

    def resume_from(self, record: Record) -> None:
        self.recorder.resume_from(record)
        self._recall_waste(self.timeline.resume_from(record))
        self._resumed_at = self.recorder.mark
        self._record.parts, self._record.intents, self._record.marks = dict(record.parts), record.intents, record.marks

    def _recall_waste(self, spans: Sequence[Span]) -> None:
        """The limits on waste hold for a run, over all its attempts."""
        used = {span.key for span in spans if span.fate in ("needed", "early")}
        for span in spans:
            if span.effect or not span.key or span.fate == "failed":
                continue
            waste, cost = self.waste(span.quota), Cost(span.ended - span.started, span.tokens)
            if span.fate != "unused":
                waste.recall(cost, was_used=span.fate in ("needed", "early"))
            elif span.key not in used:  # Its result is saved, and this attempt may yet claim it.
                waste.finished(span.key, cost, needed=False)

    def receive(self, message: Any) -> None:
        handler = _HANDLERS.get(type(message))
        if handler and not self.detached:
            handler(self, message)

    def detach(self) -> None:
        """The script is gone. Needed calls and side effects that the gateway has sent are finished and saved."""
        if self.detached:
            return
        self.detached = True
        if self.counterpart:
            self.counterpart.detach()
        self._given_up.clear()  # A resumed script will want their outcomes.
        self._close_left_calls()
        self.proposals.clear()
        for call in list(self._calls.values()):
            call.detach()
        self._calls.clear()
        for flight in self.revoked.values():
            flight.hang_up()
        for task in (*self._lookups, *self._calming.values()):
            task.cancel()
        self._sequels.close()
        self._record = Record()
        self.recorder.save_spans()
        self.hub.watch(asyncio.create_task(self._linger()))

    def hang_up(self, effects: bool = False) -> None:
        """After `detach`, stop draining and finishing calls too. Side effects go on, unless `effects` is set."""
        for flight in list(self.flights):
            if flight.owner and flight.effect and not effects:
                continue
            if flight.owner:
                flight.owner.handle(On.ABORTED)
            flight.hang_up()

    def cut_short(self, streams_only: bool) -> None:
        """After `detach`, hang up on calls that may never end. What has come of each stays saved."""
        for flight in list(self.flights):
            if flight.is_streaming or not streams_only:
                if call := flight.owner:
                    call.handle(On.GIVEN_UP)
                if not (streams_only and flight.is_drained_briefly):
                    flight.hang_up()

    @property
    def is_in_touch(self) -> bool:
        """Whether the script is waiting for nothing but its own calls."""
        return not (self._lookups or self.recorder.is_behind or self.slots.awaits_funds or self.outlet.is_held_up)

    async def idle(self) -> None:
        """Wait until nothing is in flight, and everything is saved."""
        while self.flights:
            self._landed.clear()
            await self._landed.wait()
        await (asyncio.shield(self._ending) if self._ending else self.leftovers.cleared())
        await self.flushed()
        self.recorder.save_spans()
        await self.flushed()

    async def _linger(self) -> None:
        await self.idle()
        self.outlet.close()
        if self.hub.sessions.get(self.run) is self:
            del self.hub.sessions[self.run]

    def _fenced(self) -> None:
        self.detach()
        self._end_with(None)

    def _end_with(self, ending: Ending | None) -> None:
        if not self.ended.done():
            self.ended.set_result(ending)

    def _finish(self, ending: Ending) -> None:
        if ending.code == _INTERRUPTED:
            self._closings.clear()
        self.has_concluded, self.has_finished = True, not (ending.park or PASSED in ending.notes)
        self.detach()
        if not ending.park:
            self.timeline.close()
        if self.leftovers:
            self._ending = self.hub.watch(asyncio.create_task(self._end_once_cleared(ending)))
        else:
            self.recorder.end(ending, lambda: self._end_with(ending))

    async def _end_once_cleared(self, ending: Ending) -> None:
        await self.leftovers.cleared()
        self.recorder.end(ending, lambda: self._end_with(ending))

    # Messages.

    def _on_need(self, need: Need) -> None:
        key = need.key
        if need.safe_places is not None:
            self.safe_places.own = need.safe_places
        self._hang_up_given_up()
        self.waste(need.call.quota).claimed(key)
        self.timeline.needed(key)
        self._credit_copy(key)
        if call := self._calls.get(key):
            self.proposals.reached(call)
            call.need(need, _sendable(need.request))
            self.proposals.launch_soon()
        elif key in self._foreseen:
            self._foreseen.remove(key)
        elif self._replay(key):
            return
        elif key in self._record.intents and key in self._record.parts:
            self._maybe_cut.add(key)
            self._ask_around(self._look_up_stream(need))
        elif key in self._record.intents or key in self._spent:
            self._ask_around(self._look_up(need))
        elif key.startswith(CALM) and need.call.tool:
            self._answer(key, self.delays.answer(need.call.tool))
        elif key.startswith(f"{CALM}0.") and need.call.line:
            self._answer(key, 0.0, need.call.line)
        elif key.startswith(CALM):
            self._calming[key] = self.hub.watch(asyncio.create_task(self._say_if_calm(key, need.call.line)))
            self._calming[key].add_done_callback(lambda _: self._calming.pop(key, None))
        elif key.startswith(ALONE) and self.await_alone:
            self._ask_around(self._grant_once_alone(need))
        elif key in self._record.parts:
            self._restart_stream(need)
        elif self._maybe_cut and not need.sent:
            self._behind_cut[key] = need
        else:
            self._start(need)

    def _credit_copy(self, key: str) -> None:
        """Count as a hit the early copy of a lookup that the script makes after a write, which let the shadow go on."""
        copy = self._copies.pop(fences_of(key)[0], None) if is_lookup_key(key) else None
        if copy and copy.key != key and copy.state is State.EARLY and not self.waste(copy.call.quota).is_strict:
            self.waste(copy.call.quota).withdraw(copy)
            self.proposals.reached(copy)
            self.proposals.launch_soon()

    def _ask_around(self, work: Coroutine[Any, Any, None]) -> None:
        self._lookups.add(task := self.hub.watch(asyncio.create_task(work)))
        task.add_done_callback(self._lookups.discard)
        task.add_done_callback(lambda _: setattr(self, "held_up_at", time.monotonic()))

    def _answer(self, key: str, seconds: float, calls: str = "") -> None:
        self.send(Arrived(Part(key, 0, b"%f%s" % (seconds, self.delays.list(calls)), True)))
        self.send(Kept(key, 0))

    async def _say_if_calm(self, key: str, calls: str) -> None:
        seconds = int(key.removeprefix(CALM).partition(".")[0]) / 1000
        while True:
            in_touch_for = await self.line.ask(InTouch())
            if in_touch_for is not None and self.is_in_touch:
                held_up_at = max(self.held_up_at, self.slots.held_up_at, self.outlet.held_up_at)
                held_up_at = max(held_up_at, self.recorder.stalled_at)
                owed = seconds - min(in_touch_for, time.monotonic() - held_up_at)
                if owed <= 0 and not calls:
                    return self.send(Granted(key))
                return self._answer(key, max(owed, 0.01) if owed > 0 else 0.0, calls)
            await asyncio.sleep(0.05)

    async def _is_alone(self) -> bool:
        return self.await_alone is None or await self.await_alone()

    async def _grant_once_alone(self, need: Need) -> None:
        if await self._is_alone():
            self.send(Granted(need.key))
        else:
            self._park(_park_on(need._replace(key=need.key.removeprefix(ALONE)), _RIVAL))

    def _start(self, need: Need) -> None:
        if self.detached:
            return
        if not need.effect:
            self.waste(need.call.quota).missed()
        self._calls[need.key] = call = Occurrence(self, self._company, need.key, need.call, None)
        call.need(need, _sendable(need.request))

    def _replay(self, key: str) -> bool:
        parts = self._record.whole(key)
        if parts:
            del self._record.parts[key]
            self._spent.add(key)
            for part in parts:
                self.send(Arrived(part))
            self.send(Kept(key, parts[-1].number))
        return bool(parts)

    async def _look_up(self, need: Need) -> None:
        """Ask the store again about a side effect that an earlier attempt left open, or a key that is asked twice."""
        key, may_land = need.key, None
        if self._orphan and key not in self._spent:
            start, park = self._record.parts.get(key, ()), _park_on(need, UNKNOWN_OUTCOME)
            is_earlier = self._record.intents[key] != self.epoch
            if is_earlier and await self._sequels.begin(key, start, True, lambda _: self._park(park)):
                self._spent.add(key)
                return
            may_land = await self._orphan(key, self._record.intents[key])
        if need.may_repeat and not (may_land or _sendable(need.request)):
            may_land = not await self._is_alone()
        record = await self.recorder.read(key)
        if parts := record.whole(key):
            self._record.parts[key] = parts
            self._replay(key)
        elif key in record.intents and need.may_repeat and may_land:
            self._park(_park_on(need, _RIVAL))
        elif key in record.intents and need.may_repeat:
            # The script asks again under another key, since this one's outcome may yet be saved by its sender.
            self.send(Arrived(Part(key, 0, b"", True, None, Failure("ours", UNKNOWN_OUTCOME))))
            self.send(Kept(key, 0))
        elif key in record.intents:
            self._park(_park_on(need, UNKNOWN_OUTCOME))
        else:
            self._start(need)

    async def _look_up_stream(self, need: Need) -> None:
        await self._look_up(need)
        self._maybe_cut.discard(need.key)
        waiting, self._behind_cut = self._behind_cut, {}
        for other in waiting.values():
            self.receive(other)

    def _restart_stream(self, need: Need) -> None:
        """Only the start of this answer is saved. Its rest cannot be had, and another answer would not match it.

        A script that has used the start gets it again. It may have wanted no more, and parks only if it reads on.
        """
        now, then = self._resumed_at, self._record.marks.get(need.key, self._resumed_at)
        start = self._record.parts[need.key]
        is_used = now.is_past(then) if need.is_consumed is None else need.is_consumed or now.has_printed_since(then)
        if is_used or _has_fed(need, start, self._record.intents):
            failure = Failure("ours", _CUT if is_used else _FEED_CUT)
            self._ask_around(self._finish_stream(need.key, start, failure))
        elif need.may_write_unseen:
            self._ask_around(self._finish_or_ask_afresh(need, start))
        else:
            self._ask_afresh(need)

    def _ask_afresh(self, need: Need) -> None:
        self._restarted.add(need.key)
        self.stream_failed_at = time.monotonic()  # So another failure can be kept from the script.
        self.recorder.forget(need.key, lambda: self._start(need))

    async def _finish_or_ask_afresh(self, need: Need, start: list[Part]) -> None:
        """The start may be in a file with no note of that, so a relay's rest is better than another answer."""
        if not await self._sequels.begin(need.key, start, False, partial(self._cut, need.key, Failure("ours", _CUT))):
            self._ask_afresh(need)

    async def _finish_stream(self, key: str, start: list[Part], failure: Failure) -> None:
        """A relay may have the rest after all."""
        if not await self._sequels.begin(key, start, False, partial(self._cut, key, failure)):
            for part in start:
                self.send(Arrived(part))
            self._cut(key, failure, len(start))

    def _cut(self, key: str, failure: Failure, number: int) -> None:
        self.send(Arrived(Part(key, number, b"", True, None, failure)))
        self.recorder.after(lambda: self.send(Kept(key, number)))

    def _park(self, park: Park) -> None:
        self.send(park)
        self._on_park(park)

    def _on_park(self, park: Park) -> None:
        self._finish(Ending(PARKED, park, {}))

    def _on_exit(self, exit: Exit) -> None:
        self.proposals.ended(is_well=not exit.code, gain=self.credit)
        wastes = self.proposals.wastes.items()
        limited = {
            "waste_limited": tuple(quota for quota, waste in wastes if waste.was_reached),
            "allowance_limited": tuple(quota for quota, waste in wastes if waste.has_kept_waiting),
        }
        self._finish(Ending(exit.code, None, exit.notes | {name: quotas for name, quotas in limited.items() if quotas}))

    def _on_put(self, put: Put) -> None:
        part = put.part
        call = self._calls.get(part.key)
        if call and call.flight and call.flight.started and not call.flight.by_node:
            call.put(part)
        elif part.key not in self.revoked and not (call and call.done):
            # It was made without a slot of its own. Any guess at the same key must not be saved over it.
            if call:
                self._drop(call)
            if part.last:
                self._spent.add(part.key)
            self.recorder.parts([part], False, lambda: self.send(Kept(part.key, part.number)))

    def _on_heard(self, heard: Heard) -> None:
        if (call := self._calls.get(heard.part.key)) and call.flight and call.flight.sent:
            call.flight.receive(heard.part)
        elif call and call.own and call.flight and call.flight.started and not call.flight.ended:  # A worker's.
            call.flight.note(heard.part)
            if heard.part.last:
                call.flight.land(heard.part)

    def _on_overdue(self, overdue: Overdue) -> None:
        if (call := self._calls.get(overdue.key)) and call.flight:
            call.flight.hear_overdue(overdue.number, overdue.is_shortened)

    def _on_closed(self, closed: Closed) -> None:
        self.outlet.close_client(closed.client)

    def _on_pull(self, pull: Pull) -> None:
        async def answer() -> None:
            if part := await self.outlet.pull(pull):
                self.send(part)

        self.hub.watch(asyncio.create_task(answer()))

    def _on_asleep(self, asleep: Asleep) -> None:
        self.line.tell(Sleep(asleep.seconds))

    def _on_made(self, made: Made) -> None:
        if made.key:
            self.waste(made.call.quota).finished(made.key, Cost(made.ended - made.started), needed=True)
        self.recorder.span(span_of(made), is_urgent=True)

    def _on_leave(self, leave: Leave) -> None:
        if calming := self._calming.get(leave.key):
            calming.cancel()
        self._behind_cut.pop(leave.key, None)
        self._sequels.leave(leave.key)
        call = self._calls.get(leave.key)
        if leave.error and call and call.flight:
            call.flight.error = leave.error
        if leave.is_lent and call and call.own and call.flight:
            call.flight.is_free = not call.flight.by_node
        if flight := self.revoked.pop(leave.key, None):
            flight.hang_up()
            if call and call.state in (State.HELD, State.DEFERRED):
                call.handle(On.READY)
        elif call and call.is_unanswered_effect:
            self._given_up.add(call)
            asyncio.get_running_loop().call_later(_INTERRUPT_SECONDS, self._hang_up_given_up)
        elif call and call not in self._closings:
            call.leave(leave.unused)

    def _hang_up_given_up(self) -> None:
        """The script has gone on, so it meant to hang up. The server of a long poll has to hear that."""
        while self._given_up:
            self._given_up.pop().handle(On.HUNG_UP)

    def _close_left_calls(self) -> None:
        closings, self._closings = self._closings, {}
        for call in closings:
            call.handle(On.HUNG_UP)

    def _on_trail(self, trail: Trail) -> None:
        length = trail.first + len(trail.entries)
        self.recorder.trail(trail, (lambda: self.send(TrailKept(length))) if trail.awaited else None)

    def _on_output(self, output: Output) -> None:
        self.recorder.output(output)

    def _on_loose(self, loose: Loose) -> None:
        self.recorder.row(loose_row(loose))

    def _on_plan(self, plan: Plan) -> None:
        for key in plan.drop:
            if key in self.revoked:
                self._on_leave(Leave(key))
            if (call := self._calls.get(key)) and call.needed_at is None:
                self._drop(call)
        for guess in plan.add:
            self._guess(guess)
        for key, odds in plan.odds.items():
            self._rank(key, odds)
        for key, position in plan.positions:
            if call := self._calls.get(key):
                self.proposals.place(call, position)
        self.proposals.launch()

    # Guesses.

    def _guess(self, guess: Guess) -> None:
        key = guess.key
        if key in self._calls:
            self._rank(key, guess.odds)
        elif self._replay(key):
            self._foreseen.add(key)
        elif key not in self._spent and key not in self._record.parts:
            self._calls[key] = call = Occurrence(self, self._company, key, guess.call, _sendable(guess.request))
            call.odds = guess.odds
            if is_lookup_key(key) or key.endswith(".early"):
                self._copies.setdefault(key.partition(".")[0], call)
            self.proposals.place(call, guess.position)
            call.handle(On.READY)

    def _rank(self, key: str, odds: float) -> None:
        if call := self._calls.get(key):
            call.odds = odds
            if call.flight:
                call.flight.rank(odds)
            else:
                self.proposals.rank(call)

    def _drop(self, call: Occurrence) -> None:
        self.proposals.discard(call)
        if call.done:
            self.waste(call.call.quota).write_off(call)
            self.hub.bulk.stir()
            if call.machine.is_provisional:
                call.detach()
                self._forget(call)
        else:
            call.handle(On.GIVEN_UP)

    # The end of a call.

    def _end_call(self, call: Occurrence, command: End | ParkAt) -> None:
        if command is End.CLOSE_SOON:
            self._closings[call] = None
            asyncio.get_running_loop().call_later(_INTERRUPT_SECONDS, self._close_left_calls)
            return
        self._forget(call)
        if command is End.SPENT:
            self.outlet.release(call.key)
            self._spent.add(call.key)
        elif command is End.LEAVE_OPEN:
            self._record.intents.setdefault(call.key, self.epoch)
            if call.asked:
                self.receive(call.asked)
        elif isinstance(command, ParkAt) and call.asked:  # Its intent stays, so only `settle` sends it again.
            self._park(_park_on(call.asked, command.reason))

    def _forget(self, call: Occurrence) -> None:
        self._calls.pop(call.key, None)
        self.proposals.discard(call)
        if self._copies.get(digest := call.key.partition(".")[0]) is call:
            del self._copies[digest]


_HANDLERS: dict[type, Callable[[Session, Any], None]] = {
    Need: Session._on_need,
    Plan: Session._on_plan,
    Put: Session._on_put,
    Heard: Session._on_heard,
    Asleep: Session._on_asleep,
    Made: Session._on_made,
    Closed: Session._on_closed,
    Pull: Session._on_pull,
    Overdue: Session._on_overdue,
    Leave: Session._on_leave,
    Trail: Session._on_trail,
    Output: Session._on_output,
    Loose: Session._on_loose,
    Park: Session._on_park,
    Exit: Session._on_exit,
}

"""The gateway's side of one attempt at a run: get-or-start by key, plans, and resuming from the record."""

from __future__ import annotations

import asyncio
import functools
import math
import re
import time
from collections.abc import Awaitable, Callable, Coroutine, Iterable, Sequence
from typing import Any, cast

from lookahead.calls.clearance import Clearance
from lookahead.calls.couriers import Courier, Order
from lookahead.calls.delays import Delays
from lookahead.calls.flight import MOVED, Flight
from lookahead.calls.hub import Hub
from lookahead.calls.leftovers import Leftovers
from lookahead.calls.occurrence import Occurrence
from lookahead.calls.proposals import Proposals
from lookahead.calls.purse import Purse
from lookahead.calls.recorder import Recorder
from lookahead.calls.safe_places import SafePlaces
from lookahead.calls.spacing import Spacing
from lookahead.calls.states import State
from lookahead.calls.timeline import Timeline
from lookahead.calls.waste import Cost, Waste
from lookahead.core.errors import PARKED
from lookahead.core.identity import fences_of, is_lookup_key, write_of
from lookahead.core.messages import (
    ALONE,
    CALM,
    STAND_IN,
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
from lookahead.core.nodes import GoAhead
from lookahead.core.orders import DRAIN, LET_GO, Flying
from lookahead.dialects import asks_model
from lookahead.quota.congestion import Scope
from lookahead.quota.fairness import ANYONE, Owner
from lookahead.store.base import Ending, Kind
from lookahead.store.record import Mark, Record, Span, loose_row, span_of
from lookahead.transport.framing import has_events

Orphan = Callable[[str, int], Awaitable[bool | None]]

_HANDOVER_SECONDS = 60.0  # For how long results that were fenced are kept for the run's next attempt here.
_INTERRUPT_SECONDS = 0.25  # If Ctrl-C ends the script this soon after a hang-up, the call is left open for a resume.
_INTERRUPTED = -2
_SEAT_SECONDS = 0.1  # A seat that comes sooner was only a message away.
_SEAT_PATIENCE = 0.25  # One that comes later waits for a guess to end, and the run starts without it.
_NEWCOMER_PATIENCE = 5.0  # For so long, a new run's calls then leave the seats of live scripts alone.
_FEW_QUOTAS = 3  # Among more, a new run has a seat only in those that its program tends to use.
_STILL_HERE = "here:"
_UNKNOWN = "this side effect was started, and the run was cut off before its outcome was saved"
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


async def _await_briefly(seated: asyncio.Future[None]) -> None:
    await asyncio.wait([seated], timeout=_NEWCOMER_PATIENCE)


class Session:
    def __init__(
        self,
        hub: Hub,
        run: str,
        epoch: int,
        send: Callable[[Any], None],
        max_waste: float | None = None,
        orphan: Orphan | None = None,
        owner: Owner = ANYONE,
        base: int = 0,
    ) -> None:
        """`send` reaches the attempt's agent, and must not call back into the session.

        `orphan` is given the key and epoch of an earlier intent that has no outcome. It returns once the store
        says what became of it, or never will, and says whether a silent node could still send it. With it, each side
        effect waits for its runner's `GoAhead`, so a runner that has given none can vouch that it never left.
        Epochs up to `base` are those of deleted runs.
        """
        self.hub, self.run, self.epoch, self.owner = hub, run, epoch, owner
        self.attempt = run, epoch
        self.recorder = Recorder(hub, run, epoch, self._fenced)
        self.timeline = Timeline(self.recorder, functools.partial(hub.count, run))
        self.ended: asyncio.Future[Ending | None] = asyncio.get_running_loop().create_future()
        """Set once the script's exit or parking is saved, or to None if another attempt has taken the run."""
        self.detached = False
        self.is_moving = False  # Its script lives on, for another gateway to take over.
        self.courier: Courier | None = None  # The link to its runner, if that sends requests.
        self.safe_places = SafePlaces()
        self.bound_origins: set[str] = set()  # The servers to which it has sent a side effect or a sign-in.
        self.on_stream_cut: Callable[[], None] = lambda: None  # The rest of an answer that has begun cannot be had.
        self.on_guess: Callable[[str], None] = lambda host: None  # A guess is about to leave for this host.
        self.proposals = Proposals(max_waste, hub.history, owner.program)
        self.credit = 0.0  # The seconds by which guesses have put the script ahead of a plain run.
        self.on_queued: Callable[[bool], None] | None = None  # Told when needed calls begin and cease to be held back.
        self.await_alone: Callable[[], Awaitable[bool]] | None = None  # Whether the run's earlier scripts have ended.
        self.await_stream: Callable[[str], Awaitable[list[Part]]] | None = None  # As an earlier gateway has read it.
        self.purse: Purse | None = None  # On a cluster, it counts usage and holds calls to the team's budget.
        self._held_back: set[Occurrence] = set()
        self._seat_waits: dict[str | None, tuple[float, bool]] = {}  # By quota, until a call's span has counted it.
        self._seating: dict[str | None, asyncio.Task[None]] = {}
        self._unjoined: set[str] = set()  # Quotas in which it takes a seat only with its first call.
        self._used_quotas: set[str] = set()
        self.spacing, self.clearance = Spacing(), Clearance()
        self.flights: set[Flight] = set()
        self.revoked: dict[str, Flight] = {}  # Guesses that the agent has been told to stop.
        self._send, self._orphan = send, orphan
        self.asks_first = orphan is not None
        self._asked = self.answered = 0  # The last question of `ask_runner`, and the last that has been answered.
        self._calls: dict[str, Occurrence] = {}
        self.delays = Delays(self._calls)
        self.echoing: set[str] = set()  # Tools whose server repeats tracing ids, so that a guess is of no use.
        self.ends_streams_well: dict[Scope, bool] = {}  # Whether any has been whole, once that is known.
        self.stream_failed_at = -math.inf  # When a streamed guess last failed after it had said 200.
        self.leftovers = Leftovers(hub, self.attempt)
        self._ending: asyncio.Task[None] | None = None  # Saves the run's end once its leftovers are gone.
        self._spent: set[str] = set()  # Keys whose whole result the attempt has.
        self._restarted: set[str] = set()  # Streams of which an earlier attempt had only the start.
        self._copies: dict[str, Occurrence] = {}  # The first guess at each lookup that is yet to be made, by digest.
        self._foreseen: set[str] = set()  # Those that were replayed for a guess, and are not needed yet.
        self._record = Record()  # What is left to replay.
        self._resumed_at = self.recorder.mark
        self._closings: dict[Occurrence, Part] = {}
        self._given_up: set[Occurrence] = set()  # Side effects that the script left before their answer began.
        self._lookups: set[asyncio.Task[None]] = set()
        self._maybe_cut: set[str] = set()  # Side effects whose streams an earlier gateway may still be reading.
        self._behind_cut: dict[str, Need] = {}  # These wait to know, since the script's session may have died with one.
        self._calming: set[str] = set()
        self.held_up_at = -math.inf  # When the script last stopped waiting for a move, or for word of another node.
        self._landed = asyncio.Event()
        self._earlier = cast("Session | None", hub.sessions.get(run))
        if self._earlier and self._earlier.epoch <= base:
            self._earlier.detach()
        elif self._earlier:
            self._inherit(self._earlier)
        hub.sessions[run] = self

    # The attempt's life.

    async def open(self, fresh: bool = False) -> Record:
        """Load the run's record, unless it is known to be empty, and ask for its seat in each quota."""
        earlier, self._earlier = self._earlier, None
        if earlier:
            await earlier.flushed()
        record = Record() if fresh else await self.recorder.read(*Kind)
        self._recall_waste(self.timeline.resume_from(record))
        self.recorder.resume_from(record)
        self._resumed_at = self.recorder.mark
        self._record.parts = {**record.parts, **self._record.parts}
        self._record.intents, self._record.marks = record.intents, record.marks
        if not self.detached:
            is_new = not (record.trail or record.parts)
            await asyncio.gather(*(self._take_seat(quota, is_new) for quota in self._likely_quotas()))
        return record

    def _likely_quotas(self) -> list[str]:
        gates, program = self.hub.gates, self.owner.program
        if len(gates) > _FEW_QUOTAS:
            self._unjoined = {name for name, gate in gates.items() if not gate.quota.patrons.expects(program)}
        for gate in gates.values():
            gate.quota.patrons.opened(program)
        return [name for name in gates if name not in self._unjoined]

    def use(self, quota: str | None) -> None:
        """Note that a call is about to line up under this quota, and take a seat in it if the run has none."""
        if quota is None or quota in self._used_quotas or quota not in self.hub.gates or self.detached:
            return
        self._used_quotas.add(quota)
        self.hub.gates[quota].quota.patrons.came(self.owner.program)
        if quota in self._unjoined:
            self.hub.gates[quota].join(self.run, self.owner)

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

    async def _take_seat(self, quota: str, is_new: bool) -> None:
        gate = self.hub.gates[quota]
        began, behind_guess = gate.now(), gate.has_guesses_out()
        await asyncio.wait([seated := gate.join(self.run, self.owner)], timeout=_SEAT_PATIENCE)
        if is_new and not seated.done():
            self._seating[quota] = self.hub.watch(asyncio.create_task(_await_briefly(seated)))
        if (seconds := gate.now() - began) > _SEAT_SECONDS:
            self._seat_waits[quota] = seconds, behind_guess
            self.hub.counters["runs_waited_for_seat"] += 1

    def receive(self, message: Any) -> None:
        handler = _HANDLERS.get(type(message))
        if handler and not self.detached:
            handler(self, message)

    def mute(self, muted: bool) -> None:
        """Drop the guesses of a runner that has gone silent, or bring them back."""
        if muted == self.proposals.muted or self.detached:
            return
        self.proposals.muted = muted
        for call in list(self._calls.values()) if muted else ():
            if call.needed_at is None and not call.done and call.flight:
                if call.flight.by_node:
                    call.stop("dropped")
                    call.propose()
                else:
                    call.preempted()
        self.proposals.launch_soon()

    def detach(self) -> None:
        """The script is gone. Needed calls and side effects that the gateway has sent are finished and saved."""
        if self.detached:
            return
        self.detached = True
        self._given_up.clear()  # A resumed script will want their outcomes.
        self._close_left_calls()
        self.proposals.clear()
        self._calls = {key: call for key, call in list(self._calls.items()) if call.detach()}
        for flight in self.revoked.values():
            flight.hang_up()
        for task in self._lookups:
            task.cancel()
        for gate in self.hub.gates.values():
            gate.leave(self.run)
        self._record = Record()
        self.recorder.save_spans()
        self.hub.watch(asyncio.create_task(self._linger()))

    def hang_up(self, effects: bool = False) -> None:
        """After `detach`, stop draining and finishing calls too. Side effects go on, unless `effects` is set."""
        for flight in list(self.flights):
            if flight.owner and flight.effect and not effects:
                continue
            if flight.owner:
                flight.owner.abort()
            flight.hang_up()

    def cut_short(self, streams_only: bool) -> None:
        """After `detach`, hang up on calls that may never end. What has come of each stays saved."""
        for flight in list(self.flights):
            if flight.is_streaming or not streams_only:
                if call := flight.owner:
                    call.give_up()
                if not (streams_only and flight.is_drained_briefly):
                    flight.hang_up()

    @property
    def is_in_touch(self) -> bool:
        """Whether the script is waiting for nothing but its own calls."""
        is_unfunded = self.purse is not None and self.purse.is_waiting
        return not (self._lookups or self.recorder.is_behind or is_unfunded) and self.hub.contact.is_fresh

    async def flushed(self) -> None:
        """Wait until everything received so far is saved."""
        await self.recorder.flushed()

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
        self.hub.upstream.release(self.attempt)
        if any(call.done for call in self._calls.values()):
            await asyncio.sleep(_HANDOVER_SECONDS)
        if self.hub.sessions.get(self.run) is self:
            del self.hub.sessions[self.run]

    def is_owed(self, key: str) -> bool:
        return key in self._calls and self._calls[key].is_owed

    def leave_streams(self) -> None:
        """After `detach` and `flushed`, pass on the answers of which the store has refused the rest."""
        for call in self._calls.values():
            call.leave_for_next_owner()

    def _inherit(self, earlier: Session) -> None:
        earlier.detach()
        for key, call in list(earlier._calls.items()):
            # An attempt in between may have had another result for the key. It cannot have sent the side effect.
            if call.effect or (earlier.epoch + 1 == self.epoch and not call.may_be_deleted):
                self._calls[key] = earlier._calls.pop(key)
                call.move_to(self)

    def _fenced(self) -> None:
        self.let_go()
        self.detach()
        self._end_with(None)

    def _end_with(self, ending: Ending | None) -> None:
        if not self.ended.done():
            self.ended.set_result(ending)

    def _finish(self, ending: Ending) -> None:
        if ending.code == _INTERRUPTED:
            self._closings.clear()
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

    # For a live script that has come from another gateway.

    def unfinished(self) -> dict[str, int]:
        """How many parts are saved of each read that has no last part, and that nobody is making."""
        record = self._record
        started = record.parts.keys() - self._calls.keys() - record.intents.keys()
        return {key: len(record.parts[key]) for key in started if not record.whole(key)}

    def discard(self, key: str) -> None:
        """No script has seen what is saved of this read."""
        del self._record.parts[key]
        self.recorder.forget(key, lambda: None)

    def take_over(self, flying: Flying, order: Order) -> None:
        """Go on with a try that the runner has in flight, unless the call has another answer already."""
        key = flying.key
        if self.detached or key in self._calls or self._record.whole(key):
            if not self.detached:
                order.steer(DRAIN)
            order.steer(LET_GO)
            return
        if key in self._record.parts and not flying.seen:  # What is saved may be another try's.
            self.discard(key)
        self._record.parts.pop(key, None)
        self._calls[key] = call = Occurrence(self, key, flying.call, flying.request)
        call.take_over(flying, order)

    def let_go(self) -> None:
        """Leave the tries that the runner is sending to the script's next gateway."""
        for flight in list(self.flights):
            if flight.moves_with_script and flight.at_runner and (call := flight.owner):
                flight.at_runner.steer(LET_GO)
                call.stop(MOVED)
                call.give_up()

    def restore(self, parts: Sequence[Part], effect: bool) -> None:
        """Save parts that the script's runner has kept."""
        if self.detached:
            return
        key, number, whole = parts[-1].key, parts[-1].number, parts[-1].last
        if call := self._calls.pop(key, None):
            self.proposals.discard(call)
            call.abort()
        self._record.parts.pop(key, None)
        if whole:
            self._spent.add(key)
        self.recorder.parts(parts, effect, None)
        self.recorder.after(lambda: self.send(Kept(key, number)))

    def save_seen(self, parts: Sequence[Part]) -> None:
        """Add to the record these parts of a stream, which the script has read and its last gateway had deferred."""
        key, first = parts[0].key, parts[0].number
        saved = self._record.parts.get(key, [])
        if any(ours != theirs for ours, theirs in zip(saved[first:], parts, strict=False)):  # They are another try's.
            self.discard(key)
            saved = []
        if first <= len(saved) and (new := parts[len(saved) - first :]):
            self._record.parts[key] = [*saved, *new]
            self.recorder.parts(new, False, None)
        self.recorder.after(lambda: self.send(Kept(key, parts[-1].number)))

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
            call.reading, call.track, call.asked = need.reading, need.track, need if need.effect else None
            call.may_write_unseen = need.may_write_unseen
            call.need(need.call, _sendable(need.request), need.effect)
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
            self._calming.add(key)
            self.hub.watch(asyncio.create_task(self._say_if_calm(key, need.call.line)))
        elif key.startswith(ALONE) and self.await_alone:
            self._ask_around(self._grant_once_alone(need))
        elif key in self._record.parts:
            self._restart_stream(need)
        elif self._maybe_cut and not (need.sent or key.startswith(STAND_IN)):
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
        seconds, contact = int(key.removeprefix(CALM).partition(".")[0]) / 1000, self.hub.contact
        while key in self._calming and not self.detached:
            if self.purse and self.purse.is_empty:
                await asyncio.sleep(0.25)
                continue
            await contact.confirm()
            if self.is_in_touch and key in self._calming:
                owed = seconds - (time.monotonic() - max(self.held_up_at, self.recorder.stalled_at, contact.back_at))
                if owed <= 0 and not calls:
                    return self.send(Granted(key))
                return self._answer(key, max(owed, 0.01) if owed > 0 else 0.0, calls)
            await asyncio.sleep(0.05)

    async def _is_alone(self) -> bool:
        await self.flushed()  # Until its place is saved, the script before this one would pass for the latest.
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
        self._calls[need.key] = call = Occurrence(self, need.key, need.call, None)
        call.sent, call.own, call.reading = need.sent, need.own, need.reading
        call.will_request, call.url, call.track = need.will_request, need.url, need.track
        call.asked, call.may_write_unseen = need if need.effect else None, need.may_write_unseen
        call.need(need.call, _sendable(need.request), need.effect)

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
            may_land = await self._orphan(key, self._record.intents[key])
        if need.may_repeat and not (may_land or _sendable(need.request)):
            may_land = not await self._is_alone()
        record = await self.recorder.read(
            *((Kind.INTENT, Kind.UNSENT, Kind.OUTCOME) if need.effect else (Kind.RESULT,))
        )
        if parts := record.whole(key):
            self._record.parts[key] = parts
            self._replay(key)
        elif key in record.intents and need.may_repeat and may_land:
            self._park(_park_on(need, _RIVAL))
        elif key in record.intents and need.may_repeat:
            # The script asks again under another key, since this one's outcome may yet be saved by its sender.
            self.send(Arrived(Part(key, 0, b"", True, None, Failure("ours", _UNKNOWN))))
            self.send(Kept(key, 0))
        elif key in record.intents:
            self._park(_park_on(need, _UNKNOWN))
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
        else:
            self._restarted.add(need.key)
            self.stream_failed_at = time.monotonic()  # So another failure can be kept from the script.
            self.recorder.forget(need.key, lambda: self._start(need))

    def may_restart(self, key: str, began: Mark) -> bool:
        """Tell whether a new attempt could ask afresh for a stream whose start the script got when the run `began`.

        Only a cluster can replay a script unseen. It does so once for each stream.
        """
        return self.asks_first and not (self.detached or key in self._restarted or self.recorder.mark.is_past(began))

    async def _finish_stream(self, key: str, start: list[Part], failure: Failure) -> None:
        """A gateway that was only paused or cut off may have the rest after all."""
        parts = [part._replace(key=key) for part in await self.await_stream(key)] if self.await_stream else []
        if parts[: len(start)] == start:
            self.recorder.parts(parts[len(start) :], False, None)
        else:
            parts = [*start, Part(key, len(start), b"", True, None, failure)]
        for part in parts:
            self.send(Arrived(part))
        self.recorder.after(lambda: self.send(Kept(key, parts[-1].number)))

    def _park(self, park: Park) -> None:
        self.send(park)
        self._on_park(park)

    def deferred_guess(self, scope: Scope) -> Occurrence | None:
        """Return the first guess under this key and model that has been left for the script to ask."""
        return next((it for it in self._calls.values() if it.state is State.DEFERRED and it.scope == scope), None)

    def recall_refuted(self) -> None:
        """Send the guesses again whose answers have turned out to be busy pages."""
        for call in list(self._calls.values()):
            call.recall_if_refuted()

    def park_failed(self, call: Occurrence, need: Need, reason: str) -> None:
        """Park at a side effect that guesses may have made fail. Its intent stays, so only `settle` resends it."""
        self.forget(call)
        self._park(_park_on(need, reason))

    def _on_park(self, park: Park) -> None:
        self._finish(Ending(PARKED, park, {}))

    def _on_exit(self, exit: Exit) -> None:
        self.proposals.ended(is_well=not exit.code)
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

    def _on_go_ahead(self, word: GoAhead) -> None:
        if word.key.startswith(_STILL_HERE):
            self.answered = int(word.key.removeprefix(_STILL_HERE))
        elif call := self._calls.get(word.key):
            call.go_ahead()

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
        self.hub.upstream.release(self.attempt, closed.client)

    def _on_pull(self, pull: Pull) -> None:
        async def answer() -> None:
            if part := await self.hub.upstream.pull(self.attempt, pull):
                self.send(part)

        self.hub.watch(asyncio.create_task(answer()))

    def _on_asleep(self, asleep: Asleep) -> None:
        for gate in self.hub.gates.values():
            gate.sleep(self.run, asleep.seconds, self.hub.longest_call)

    def _on_made(self, made: Made) -> None:
        if made.key:
            self.waste(made.call.quota).finished(made.key, Cost(made.ended - made.started), needed=True)
        self.recorder.span(span_of(made), is_urgent=True)

    def _on_leave(self, leave: Leave) -> None:
        self._calming.discard(leave.key)
        self._behind_cut.pop(leave.key, None)
        call = self._calls.get(leave.key)
        if leave.error and call and call.flight:
            call.flight.error = leave.error
        if leave.is_lent and call and call.own and call.flight:
            call.flight.is_free = not call.flight.by_node
        if flight := self.revoked.pop(leave.key, None):
            flight.hang_up()
            if call and call.state is State.HELD:
                call.stop("dropped")
                call.launch()
            elif call and call.state is State.DEFERRED:
                call.stop("dropped")
                call.propose()
        elif call and call.is_unanswered_effect:
            self._given_up.add(call)
            asyncio.get_running_loop().call_later(_INTERRUPT_SECONDS, self._hang_up_given_up)
        elif call and call not in self._closings and (last := call.leave(leave.unused)):
            self._closings[call] = last
            asyncio.get_running_loop().call_later(_INTERRUPT_SECONDS, self._close_left_calls)

    def _hang_up_given_up(self) -> None:
        """The script has gone on, so it meant to hang up. The server of a long poll has to hear that."""
        while self._given_up:
            self._given_up.pop().hang_up()

    def _close_left_calls(self) -> None:
        closings, self._closings = self._closings, {}
        for call, last in closings.items():
            call.close(last)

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
            self._calls[key] = call = Occurrence(self, key, guess.call, _sendable(guess.request))
            call.odds = guess.odds
            if is_lookup_key(key) or key.endswith(".early"):
                self._copies.setdefault(key.partition(".")[0], call)
            self.proposals.place(call, guess.position)
            call.propose()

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
            if call.is_provisional:
                call.detach()
                self.forget(call)
        else:
            call.give_up()

    # For this session's calls and flights.

    def send(self, message: Any) -> None:
        if not self.detached:
            self._send(message)

    def ask_runner(self) -> int:
        """Ask whether the script is still this attempt's. If so, `answered` reaches the number that this returns."""
        self._asked += 1
        self.send(GoAhead(f"{_STILL_HERE}{self._asked}"))
        return self._asked

    def waste(self, quota: str | None) -> Waste:
        return self.proposals.waste(quota)

    def hold_back(self, call: Occurrence, is_held: bool) -> None:
        was_queued = bool(self._held_back)
        (self._held_back.add if is_held else self._held_back.discard)(call)
        if self.on_queued and was_queued != bool(self._held_back) and not self.detached:
            self.on_queued(not was_queued)

    def seat_to_await(self, quota: str | None) -> asyncio.Future[None] | None:
        seating = self._seating.get(quota)
        return asyncio.shield(seating) if seating and not seating.done() else None

    def take_seat_wait(self, quota: str | None) -> tuple[float, bool]:
        """How long the run waited to start, and whether behind guesses. Only its first call is told."""
        return self._seat_waits.pop(quota, (0.0, False))

    def landed(self, flight: Flight) -> None:
        self.flights.discard(flight)
        if self.purse and flight.ended:
            self.purse.close(flight)
        self._landed.set()
        self.proposals.launch_soon()

    def forget(self, call: Occurrence) -> None:
        self._calls.pop(call.key, None)
        self.proposals.discard(call)
        if self._copies.get(digest := call.key.partition(".")[0]) is call:
            del self._copies[digest]

    def leave_open(self, call: Occurrence) -> None:
        """Nothing more will be heard of a side effect that was sent."""
        self.forget(call)
        self._record.intents.setdefault(call.key, self.epoch)
        if call.asked:
            self.receive(call.asked)

    def retire(self, call: Occurrence, unseen: list[Part]) -> None:
        """A needed call's result is saved. `unseen` is that result, if the attempt has not been sent it."""
        self.forget(call)
        if unseen:
            self._record.parts[call.key] = unseen
        else:
            self._spent.add(call.key)


_HANDLERS: dict[type, Callable[[Session, Any], None]] = {
    Need: Session._on_need,
    Plan: Session._on_plan,
    Put: Session._on_put,
    GoAhead: Session._on_go_ahead,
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

"""The response to an HTTP step: asked for by key, and read part by part once each is saved.

An error is a result like any other. It reaches the script and is recorded, and whatever the script sends next is a new
occurrence. There are two exceptions, which park the run: a fault of our own, and a request whose outcome is unknown
being sent again, within one call of a side-effect `@tool` or after a stall of the cluster.
"""

from __future__ import annotations

from collections import deque
from contextlib import nullcontext
from functools import partial
from time import monotonic

from lookahead import transport
from lookahead.core.identity import is_lookup_key
from lookahead.core.messages import (
    HUNG_UP,
    Call,
    Closed,
    Granted,
    Head,
    Leave,
    Need,
    Overdue,
    Part,
    Pull,
    Put,
    Request,
    Wrote,
)
from lookahead.core.tuples import NamedTuple
from lookahead.dialects import asks_model
from lookahead.process import origin
from lookahead.process.threads import RLock, get_ident, keeping_way, pause
from lookahead.record import facts
from lookahead.script.boundary import overdue
from lookahead.script.boundary.own_responses import OwnResponse
from lookahead.script.calls import idle_slots
from lookahead.script.calls.interrupts import PART
from lookahead.script.calls.slot_line import lines
from lookahead.script.liaison import InLane
from lookahead.script.ordering.waits import is_wait
from lookahead.script.replay import parks, verdicts
from lookahead.script.replay.steps import Visit
from lookahead.script.threads import tasks
from lookahead.script.threads.give_ups import held_until, patience
from lookahead.transport import clients, follow_ups, framing
from lookahead.transport.answer import CLOSED
from lookahead.transport.routes import is_loopback

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from typing import Any

    from lookahead.core.marks import Exchange
    from lookahead.record.arguments import Describer
    from lookahead.script.boundary.direct_reads import Alone, Fetch
    from lookahead.script.boundary.refusals import Refusals
    from lookahead.script.calls.interrupts import Interrupts
    from lookahead.script.calls.tools import Tools
    from lookahead.script.files.tracker import Files
    from lookahead.script.heir import Heir
    from lookahead.script.home import Home
    from lookahead.script.liaison import Liaison
    from lookahead.script.link import Link
    from lookahead.script.ordering.waits import Waits
    from lookahead.script.ordering.writes import Writes
    from lookahead.script.replay.position import Scope
    from lookahead.script.replay.steps import Steps
    from lookahead.transport.routes import Routes

_POLLS = ("GET", "HEAD", "OPTIONS")  # A tool may give up on one of these, and ask again.
_UNKNOWN = ("disconnected", "read_timeout")
_MOST_REPEATS = 3  # In one attempt, of an idempotent request that a fault of ours has cut short.
_HANGS_UP_AT_LAST = 8.0  # Seconds that the script is taken to have waited, if the record has no time for that.
_LOOK_SECONDS = 0.05
_LONGEST_BATCH = 0.6  # Seconds for which the gateway may hold data that has come.
_RETRY = (
    "has not been sent. The script went on while an earlier side effect had no answer, and a stall of the cluster, "
    "a restart, a move, a folder's transfer or a wait for a quota may have used up its deadline. So this may be a "
    "retry that would repeat it. If so, settle this one as the first turned out, and otherwise as not done"
)
_TOOLS_PATIENCE = 10.0  # Seconds for which a resumed tool may do nothing, and yet not wait for its helper's request.
_LEFT_BY_TOOL = "was cut short, and may have taken effect. Its tool does not wait for it, so no mark covers it"

_OPTIONAL_CODINGS = {"br": "brotli", "zstd": "zstandard"}  # And the package that a client needs for each.

# By the number of a side-effect tool's call and a request's digest: the step whose outcome is unknown, and why.
_in_doubt: dict[tuple[int, str], tuple[Any, str]] = {}


class Requests(NamedTuple):
    """The parts of the runtime that an HTTP request uses."""

    steps: Steps
    home: Home
    link: Link
    liaison: Liaison
    alone: Alone
    describer: Describer
    files: Files
    heir: Heir | None
    interrupts: Interrupts
    overdue: overdue.Overdue
    refusals: Refusals
    routes: Routes
    tools: Tools
    waits: Waits
    writes: Writes


def _is_ping(request: Request, data: bytes) -> bool:
    """Whether it has only comments, with which an MCP server keeps that stream alive, and which its client drops."""
    is_comment = data.startswith(b":") and all(line[:1] in b":" for line in data.splitlines())
    return is_comment and framing.only_listens(request)


def _is_our_fault(message: Any) -> bool:
    return type(message) is Part and message.failure is not None and message.failure.kind == "ours"


def refuse_resend(steps: Steps, scope: Scope, asked: str) -> None:
    """Park, if this request may already have had its effect in this very call of a tool."""
    if _in_doubt and (doubt := _in_doubt.get((_effect_around(steps), asked))):
        reason = f"got no whole answer ({doubt[1]}), so its outcome is unknown, and its tool was about to send it again"
        Visit(steps, scope, doubt[0]).park(reason)


def _effect_around(steps: Steps) -> int:
    """The number of the innermost call of a side-effect tool that is in progress, or 0."""
    return next((body.scope.number for body in steps.bodies() if not body.tool.prefetch), 0)


class _GivenUp(Exception):
    """Ends the wait of a reader whose response another thread or task has closed."""


class Response:
    """An `Exchange`. Creating it waits until the request has a sender, or its first part."""

    def __init__(
        self,
        parts: Requests,
        visit: Visit,
        call: Call,
        request: Request,
        direct: Callable[[], Exchange],
        is_tools_own: Callable[[], bool] | None,
    ) -> None:
        """With `is_tools_own`, a tool's mark was taken to cover the request though the tool was not waiting for it."""
        self._is_tools_own = is_tools_own
        self._steps, step, earlier = visit.steps, visit.step, visit.earlier
        self._parts, self._visit, self._scope, self._step, self._request = parts, visit, visit.scope, step, request
        self._is_replayed = bool(earlier)
        self._is_consumed = bool(earlier and (earlier.has_consequences or parts.files.handles.have_unnoted_appends()))
        self._may_repeat = bool(step.write) and (
            parts.routes.is_idempotent(request) or self._steps.is_in_idempotent_tool()
        )
        self._is_first = True
        self._direct: Exchange | None = None
        self._fetch: Fetch | None = None
        self._inbox: deque[Any] = deque()
        self._kept = self._repeats = self._size = 0
        self._start: list[Part] | None = None  # Of an answer whose id a follow-up may name.
        if step.write:
            follow_ups.forget(request)
        elif follow_ups.is_responses_route(request):
            self._start = []
        self._is_needed = self._is_passing = False  # The gateway has been asked; the rest is too large to save.
        self._effect = _effect_around(self._steps) if step.write and not self._may_repeat else 0
        self._timeout, self._began = request.read_timeout, monotonic()
        self._taken = 0  # Parts.
        self._quota, self._writes_before = call.quota, self._steps.journal.ledger.writes
        self._open_head: Head | None = None  # That of a lookup's answer with no length, which may be a feed.
        self._lock, self._is_given_up, self._is_over = RLock(), False, False
        self._reader: int | None = get_ident()  # The thread that is waiting in here.
        self._line = line if (line := transport.line.get()) and not line.on_give_up else None
        if self._line:
            self._line.on_give_up = self._give_up
        self._handover = self._line.handover if self._line else transport.Handover()
        try:
            if self._line and self._line.is_given_up:
                self._give_up()
            self._begin(call, direct)
        except _GivenUp:
            self._close()
        finally:
            self._reader = None
            if not self._line:
                self._handover.end()
        parts.waits.left_call()

    def _begin(self, call: Call, direct: Callable[[], Exchange]) -> None:
        parts, step = self._parts, self._step
        part = parts.heir and parts.heir.response_to(self._visit)
        if part and step.write:
            self._end_unsent()
        part = part or parts.alone.take_fetched(step.key) or self._settled()
        self._hold_as_recorded()
        if part:
            self._inbox.append(part)
        else:
            is_harmless = self._may_repeat or self._request.method in _POLLS
            if step.write and not (is_harmless or self._visit.verdict == verdicts.NOT_DONE):
                self._refuse_retry()
            if self._is_tools_own and self._is_replayed and not self._steps.history.was_answered(step.number):
                self._await_tool(self._is_tools_own)
            self._ask(call, direct)
            while self._may_repeat and self._inbox and _is_our_fault(self._inbox[0]):
                self._repeat(call, direct)

    def _await_tool(self, is_tools_own: Callable[[], bool]) -> None:
        """Go on once the tool waits for this request. If it never does, the request was a side effect, so park."""
        link, body, since = self._parts.link, self._scope.body, monotonic()
        while not is_tools_own():
            if self._is_given_up:
                raise _GivenUp
            if link.in_flight or self._steps.strands.asleep or not self._steps.order.is_over:
                since = monotonic()
            if not body or body.has_ended or monotonic() > since + _TOOLS_PATIENCE:
                self._visit.park(_LEFT_BY_TOOL)
            pause(_LOOK_SECONDS)

    def _refuse_retry(self) -> None:
        parts, kind = self._parts, facts.BLAMED_RETRY.of(self._step.key)
        if self._is_replayed:
            is_retry = bool(self._steps.facts.all(kind))
        else:
            try:
                is_retry = parts.overdue.blames()
            except BaseException:
                self._end_unsent()
                raise
            if self._is_given_up:
                raise _GivenUp
            if is_retry:
                self._steps.facts.note(kind, True)
        if is_retry:
            self._visit.park(_RETRY)

    def _end_unsent(self) -> None:
        if not (self._scope.body and self._scope.body.write):
            self._parts.writes.end(self._step.write)

    def __next__(self) -> Part:
        parts = self._parts
        scope = self._steps.scope.get()
        self._reader = get_ident()
        if not self._is_first:
            parts.waits.goes_on()
        asked_at = monotonic()
        if not self._line:
            self._handover.begin()
        try:
            part = parts.interrupts.wait(scope, PART, self._next_part)
        except _GivenUp:
            self._close()
            return Part(self._step.key, self._taken, b"", True, None, CLOSED)
        except BaseException:
            self._close()
            raise
        finally:
            self._reader = None
            if not self._line:
                self._handover.end()
            parts.waits.left_call()  # The time spent on this was no wait of the script's own.
        self._taken += 1
        self._note_event(part, monotonic() - asked_at)
        # A feed's head tells the script that it is listening.
        is_feed = self._open_head and framing.has_events(self._open_head) and not framing.only_listens(self._request)
        if is_feed or (part.data and not _is_ping(self._request, part.data)):
            parts.liaison.unread.discard(self._step.number)
        self._check(part)
        if part.last:
            self._is_over = not framing.is_cut_for_size(part)
            self._end()
            self._is_passing = framing.is_cut_for_size(part)
        if self._is_first:
            self._keep_the_time()
        self._size += len(part.data)
        if self._steps.order.has_others or origin.other_threads():
            is_between = not (self._is_first or part.last)
            wait = (self._step.number, "part", self._size) if is_between else (self._step.number, part.last)
            tasks.wake(self._steps, wait, scope.replaying, is_between)
        self._is_first = False
        if part.last:
            parts.files.mark()
        return part

    def _note_event(self, part: Part, waited: float) -> None:
        """This part may say that something has happened, so that no later lookup may be older than it."""
        request = self._request
        if part.head and is_lookup_key(self._step.key) and not framing.header(part.head.headers, "content-length"):
            self._open_head = None if asks_model(request, self._quota) else part.head
        if not self._open_head or _is_ping(request, part.data):
            return
        if not part.head and self._steps.journal.ledger.writes != self._writes_before:
            self._parts.waits.happens()
        elif part.last or framing.has_events(self._open_head) or (not part.head and is_wait(waited)):
            self._parts.waits.reads_feed(self._step.number, part.last)

    def _keep_the_time(self) -> None:
        """The request may hold a clock reading. Once its answer is taken, a resume has to read the same time.

        Nobody waits for that note. If a crash loses it, the saved answer stands for it: see `record.steps`.
        """
        parts, key = self._parts, self._step.key
        was_awaited = key in parts.link.awaited or bool(self._direct)
        parts.link.awaited.discard(key)
        if not (parts.home.is_local or self._is_replayed or was_awaited) and is_lookup_key(key):
            self._steps.readings.observe()
            self._steps.journal.save()  # A resume would take a lookup that has no step for unused, and ask it afresh.
        elif not self._steps.root.replaying and self._steps.readings.observe():
            self._steps.journal.flush()

    def close(self) -> None:
        if self._reader not in (None, get_ident()):
            return self._give_up()  # The reader closes what it reads from.
        if self._line:
            self._give_up()
        return self._close()

    def set_timeout(self, seconds: float | None) -> None:
        self._timeout = seconds
        if self._fetch:
            self._fetch.timeout[0] = seconds

    def _close(self) -> None:
        for sender in self._direct, self._fetch:
            if sender:
                sender.close()
        if self._line:
            self._line.on_give_up = bool  # type: ignore[assignment]
        self._leave()

    def _leave(self) -> None:
        parts, key = self._parts, self._step.key
        if self._steps.detached:
            return
        with self._lock:
            if self._is_needed:
                parts.link.send(Leave(key))
                self._end()
            elif self._is_passing and not (self._direct or self._fetch):
                parts.link.send(Pull(key, wanted=False))
            self._is_passing = False

    def _give_up(self) -> None:
        """Another thread or task has hung up, at a moment of its own, so a replay has to wait here for it to."""
        parts = self._parts
        with self._lock:
            if self._is_given_up or self._is_over or self._steps.detached:
                return
            parts.overdue.gave_up(self._step)
            is_timed = bool(self._line and 0 < self._line.deadline <= monotonic())
            parts.overdue.deadlines.cut_short(0, self._step.key, is_timed)
            self._is_given_up = True
            is_awaited = not self._taken or (self._reader and not (self._line and self._line.is_read_ahead))
            if self._effect and is_awaited and self._request.method not in _POLLS:
                _in_doubt[self._effect, self._step.asked] = self._step, "the script gave up on it"
            if not self._hang_up_on_record() or self._was_stopped():
                seconds = patience(self._steps, self._began)
                self._steps.facts.note(facts.HUNG_UP.of(self._step.key), (self._taken, seconds))
            if not self._is_needed:
                self._end_unsent()
            self._leave()
            parts.link.wake(self._step.key)

    def _hang_up_on_record(self) -> Any:
        """Return after how many parts and seconds the script hung up in an earlier attempt, or None."""
        return self._steps.facts.last(facts.HUNG_UP.of(self._step.key)) if self._is_replayed else None

    def _was_stopped(self) -> bool:
        """Whether the hang-up on record came after a signal."""
        return bool((saved := self._hang_up_on_record()) and not saved[1])

    def _hold_as_recorded(self) -> None:
        if (saved := self._hang_up_on_record()) and saved[0] == self._taken:
            self._await_hang_up(saved[1])
            rest = None if saved[1] else (-1, 0.0)  # The script has not hung up this time, and will not on replay.
            self._steps.facts.correct(facts.HUNG_UP.of(self._step.key), rest)
        if self._is_given_up:
            raise _GivenUp

    def _await_hang_up(self, seconds: float) -> None:
        """Returns only if the script does not. The timer that makes it may be among the waits yet to be replayed."""
        self._handover.close()
        parts, deadline = self._parts, held_until(monotonic(), seconds, self._line.deadline if self._line else 0)
        while not self._is_given_up and (monotonic() < deadline or self._steps.order.awaits_timer()):
            parts.link.wait(lambda: self._is_given_up, monotonic() + _LOOK_SECONDS, self._step.key)
        if self._line and not self._is_given_up:
            self._line.await_loop()
        if self._is_given_up:
            raise _GivenUp

    def saved_upload(self) -> tuple[int, str, bool] | None:
        """What the record says of a streamed request body. The script reads that before it gets the response."""
        first = self._inbox[0] if self._inbox else None
        return first.upload if type(first) is Part else None

    def park(self, what: str) -> None:
        self._steps.park(f"{self._step.shown} {what}.", self._step.line)

    def _settled(self) -> Part | None:
        """Return the response that an operator gave in place of a lost one, or take the key under which to ask."""
        visit = self._visit
        settled = visit.judge_request()
        self._step, self._is_replayed = visit.step, visit.verdict == verdicts.REPLAYED
        if not settled:
            return None
        self._end_unsent()
        return _as_settled(visit.step.key, settled)

    def _repeat(self, call: Call, direct: Callable[[], Exchange]) -> None:
        """Send an idempotent request again under a new key, after a fault of ours has lost its outcome."""
        parts, key = self._parts, self._step.key
        self._inbox.clear()
        idle_slots.responses.pop(key, None)
        del parts.link.inboxes[key], parts.link.in_flight[key]
        self._is_needed, self._repeats = False, self._repeats + 1
        self._may_repeat = self._repeats < _MOST_REPEATS
        self._steps.settled.allow(key)
        self._settled()
        self._ask(call, direct)

    def _going_first(self, quota: str | None) -> Any:
        if quota not in lines:
            return nullcontext()
        key = self._step.key
        return lines[quota].going_first(lambda: key in idle_slots.responses and not (self._inbox or self._taken))

    def _ask(self, call: Call, direct: Callable[[], Exchange]) -> None:
        parts, request, key = self._parts, self._request, self._step.key
        relayed = request.portable and not (parts.liaison.settings.loopback_is_remote and is_loopback(request))
        need = Need(
            key,
            call,
            request._replace(is_paced=True) if relayed else None,
            bool(self._step.write),
            self._visit.call_id(),
            track=self._steps.strands.current().track,
            may_write_unseen=parts.files.handles.may_write_unseen(self._is_replayed),
        )
        if call.quota in parts.tools.limited:
            need = need._replace(own=None if relayed else request, reading=idle_slots.reading(call.quota))
            idle_slots.responses[key] = call.quota, lambda: self._taken > 0 and self._reader is None
        elif not (relayed or parts.home.is_local) and len(request.body) <= framing.MAX_UPLOAD:
            need = need._replace(own=request if asks_model(request, call.quota) else None)  # Its tokens are counted.
        if need.effect or self._is_replayed:
            shown = self._step.shown + (parts.describer.fields(request) if need.effect and self._is_replayed else "")
            about = parks.describe(self._step._replace(shown=shown), self._scope, None, "", is_unknown=need.effect)
            need = need._replace(may_repeat=self._may_repeat, is_consumed=self._is_consumed, about=about)
        if need.effect:
            need = need._replace(may_retry=parts.refusals.can_watch())
        if not relayed:
            need = need._replace(url=request.url)
        try:
            if fetch := parts.alone.start(need):
                self._fetch = fetch
                if request.client:
                    clients.on_close.setdefault(request.client, parts.alone.close_idle)
                if part := fetch.whole():
                    return self._inbox.append(part)
                need = need._replace(sent=fetch.started)
            elif relayed:
                self._note_owner()
            with self._lock:
                if not self._is_given_up:
                    self._is_needed, parts.link.inboxes[key], parts.link.in_flight[key] = (
                        True,
                        self._inbox,
                        need.call_id,
                    )
                    if not need.effect:
                        parts.liaison.unread.add(self._step.number)
                    with self._going_first(call.quota):
                        parts.liaison.ask(need, self._handover)
            is_saved = self._is_replayed and self._steps.history.was_answered(self._step.number)
            with idle_slots.wanted(call.quota), keeping_way() if is_saved else nullcontext():
                self._wait(may_fork=not need.effect)
        except InLane:
            raise
        except BaseException:
            self._close()
            raise
        if type(self._inbox[0]) is Granted:
            self._inbox.popleft()
            slotted = call.quota if call.quota in parts.tools.slotted else None
            self._direct, self._is_replayed = OwnResponse(self._steps, direct(), key, slotted, self._put), False

    def _put(self, part: Part) -> None:
        with self._lock:
            if self._is_needed and not self._is_given_up:
                self._parts.link.send(Put(part))

    def _next_part(self) -> Part:
        self._hold_as_recorded()
        part = self._pass_on() if self._is_passing else self._next_saved()
        if part.failure and part.failure.message == HUNG_UP:  # The script met no error here.
            self._await_hang_up(0 if self._was_stopped() else _HANGS_UP_AT_LAST)
            self._visit.park("has no more answer: the script had hung up here")
        if self._is_given_up:
            raise _GivenUp
        return part

    def _next_saved(self) -> Part:
        if self._direct:
            part = next(self._direct)
            while self._kept <= part.number:
                self._kept = self._wait().number + 1
                if self._inbox.popleft().blames_guesses and part.head:
                    part = part._replace(blames_guesses=True)
            return part
        if not (self._inbox or self._is_needed or self._is_given_up):
            raise StopIteration
        self._wait()
        if self._is_consumed and not self._steps.is_resuming and _is_our_fault(self._inbox[-1]):
            return self._inbox.pop()  # type: ignore[no-any-return]  # No more is done with an answer that has no end.
        return self._inbox.popleft()  # type: ignore[no-any-return]

    def _pass_on(self) -> Part:
        """The next part of a response that is too large to save."""
        parts, key = self._parts, self._step.key
        self._handover.close()
        if self._direct:
            return next(self._direct)
        if self._fetch:
            return self._fetch.next_part()
        parts.link.inboxes[key] = self._inbox
        try:
            parts.link.send(Pull(key))
            parts.link.wait(self._is_ready, topic=key)
        finally:
            del parts.link.inboxes[key]
        if self._is_given_up:
            raise _GivenUp
        return self._inbox.popleft()  # type: ignore[no-any-return]

    def _is_ready(self) -> bool:
        return bool(self._inbox) or self._is_given_up

    def _wait(self, may_fork: bool = False) -> Any:
        """The next message, which stays in the inbox."""
        parts, key = self._parts, self._step.key
        if self._is_first:
            overdue.note_sent()
        if may_fork and not self._is_ready():
            self._offer_lanes()
        if not self._is_ready():
            if self._fetch:
                self._fetch.pass_on(self._is_ready)
            elif self._taken and self._timeout is not None and not self._direct:
                is_shortened = self._timeout < (self._request.read_timeout or float("inf"))
                deadline = monotonic() + self._timeout + _LONGEST_BATCH * is_shortened
                parts.liaison.wait(self._is_ready, key, deadline, topic=key)
                if not self._is_ready():
                    parts.link.send(Overdue(key, self._taken, is_shortened))
            parts.liaison.wait(self._is_ready, key, topic=key)
        if self._is_given_up:
            raise _GivenUp
        return self._inbox[0]

    def _offer_lanes(self) -> None:
        """Wait for the response to begin, and fork for lanes if the agent asks for that first."""
        parts, key = self._parts, self._step.key
        if self._fetch:
            self._fetch.await_part(lambda: self._is_ready() or parts.link.lanes)
        else:
            parts.liaison.wait(lambda: self._is_ready() or parts.link.lanes, key, topic=key)
        if not self._is_ready() and parts.liaison.fork_lanes(key):
            raise InLane

    def _check(self, part: Part) -> None:
        """Keep from the script what it would not have met under plain Python."""
        parts, failure, head = self._parts, part.failure, part.head
        if failure and failure.kind == "ours":
            self._visit.park(f"has no answer to give the script: {failure.message}")
        if part.blames_guesses:
            parts.refusals.note(self._visit)
        if failure and failure.kind in _UNKNOWN and self._effect:
            _in_doubt[self._effect, self._step.asked] = self._step, failure.message
        if self._start is not None:
            self._start = [*self._start, part] if follow_ups.note([*self._start, part]) else None
        if head and head.status in (401, 407) and not self._direct:
            clients.challenged.add(self._request.client or "none")
            self._note_owner()
        if head and (coding := framing.header(head.headers, "content-encoding").lower()) in _OPTIONAL_CODINGS:
            self._check_coding(coding)

    def _check_coding(self, coding: str) -> None:
        """A client that no longer asks for it has lost the package. One that never did gets what it got before."""
        if coding in framing.header(self._request.headers, "accept-encoding"):
            return
        kind = facts.UNASKED_CODING.of(self._step.key)
        if not self._is_replayed:
            self._steps.facts.note(kind, True)
        elif not self._steps.facts.all(kind):
            self.park(
                f"was answered in {coding}, which cannot be read here. Install {_OPTIONAL_CODINGS[coding]}, then resume"
            )

    def _note_owner(self) -> None:
        """A node may now keep a connection for this client alone."""
        if name := self._request.client:
            clients.on_close[name] = partial(_tell_closed, self._parts, name)

    def _end(self) -> None:
        parts, body, key = self._parts, self._scope.body, self._step.key
        with self._lock:
            is_needed, self._is_needed = self._is_needed, False
        idle_slots.responses.pop(key, None)
        parts.liaison.unread.discard(self._step.number)
        if is_needed:
            del parts.link.inboxes[key], parts.link.in_flight[key]
            parts.link.slot_waits.close(key)
            if self._step.write and not (body and body.write):
                parts.liaison.wrote(Wrote(self._step.write))


class Export:
    """An `Exchange` for telemetry or a part of a crossing, which the script's own transport sends, off the record."""

    def __init__(self, steps: Steps, direct: Callable[[], Exchange]) -> None:
        self.own_io, self._direct = steps.quiet, direct()
        self.close = self._direct.close

    def __next__(self) -> Part:
        with self.own_io:
            return next(self._direct)


def _tell_closed(parts: Requests, client: str) -> None:
    if not parts.steps.detached:
        parts.link.send(Closed(client))
        parts.alone.close_idle()


def _as_settled(key: str, settled: Any) -> Part:
    import json

    body = settled.value
    if not isinstance(body, bytes):
        text = json.loads(body or '""')
        body = (text if isinstance(text, str) else body.rstrip()).encode()
    headers = ("Content-Type", "application/json"), ("Content-Length", str(len(body)))
    return Part(key, 0, body, True, Head(settled.status, "Settled", headers))

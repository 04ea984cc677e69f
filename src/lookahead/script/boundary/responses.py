"""The response to an HTTP step: asked for by key, and read part by part once each is saved.

An error is a result like any other. It reaches the script and is recorded, and whatever the script sends next is a new
occurrence. There are two exceptions, which park the run: a fault of our own, and a request whose outcome is unknown
being sent again within one call of a side-effect `@tool`.
"""

from __future__ import annotations

from collections import deque
from functools import partial

from lookahead.core.messages import Call, Closed, Granted, Head, Leave, Need, Part, Pull, Put, Request, Wrote
from lookahead.script import origin
from lookahead.script.calls.interrupts import PART
from lookahead.script.ends import describe
from lookahead.script.journal.trail import Settled
from lookahead.script.threads import tasks
from lookahead.transport import clients, follow_ups, framing

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from typing import Any

    from lookahead.core.marks import Exchange
    from lookahead.script.boundary.direct_reads import Fetch
    from lookahead.script.calls.scope import Scope
    from lookahead.script.interfaces import Runtime
    from lookahead.script.journal.past import Earlier

_UNKNOWN = ("disconnected", "read_timeout")
_AGAIN = 10**9  # Added to the end of a key, it gives one that no other call has, under which to send it anew.
_MOST_REPEATS = 3  # In one attempt, of an idempotent request that a fault of ours has cut short.
_LOOPBACK = ("localhost", "127.", "[::1]", "0.0.0.0")
_OPTIONAL_CODINGS = {"br": "brotli", "zstd": "zstandard"}  # And the package that a client needs for each.

# By the number of a side-effect tool's call and a request's digest: the step whose outcome is unknown, and why.
_in_doubt: dict[tuple[int, str], tuple[Any, str]] = {}


def is_loopback(request: Request) -> bool:
    host = request.url.partition("://")[2].partition("/")[0].rpartition("@")[2]
    return host.startswith(_LOOPBACK) or host.partition(":")[0].endswith(".localhost")


def is_idempotent(runtime: Runtime, request: Request) -> bool:
    return runtime.routes.is_idempotent(request) or any(body.tool.idempotent for body in runtime.bodies())


def _is_our_fault(message: Any) -> bool:
    return type(message) is Part and message.failure is not None and message.failure.kind == "ours"


def refuse_resend(runtime: Runtime, scope: Scope, asked: str) -> None:
    """Park, if this request may already have had its effect in this very call of a tool."""
    if _in_doubt and (doubt := _in_doubt.get((_effect_around(scope), asked))):
        reason = f"got no whole answer ({doubt[1]}), so its outcome is unknown, and its tool was about to send it again"
        runtime.ends.park_unknown(doubt[0], scope, reason)


def _effect_around(scope: Scope) -> int:
    """The number of the innermost call of a side-effect tool that is in progress, or 0."""
    return next((body.scope.number for body in scope.bodies() if not body.tool.prefetch), 0)


class Response:
    """An `Exchange`. Creating it waits until the request has a sender, or its first part."""

    def __init__(
        self,
        runtime: Runtime,
        scope: Scope,
        step: Any,
        call: Call,
        request: Request,
        direct: Callable[[], Exchange],
        earlier: Earlier | None,
    ) -> None:
        self._runtime, self._scope, self._step, self._request = runtime, scope, step, request
        self._is_replayed = bool(earlier)
        self._is_consumed = bool(earlier and (earlier.has_consequences or runtime.files.handles.have_unnoted_appends()))
        self._may_repeat = bool(step.write) and is_idempotent(runtime, request)
        self._is_first = True
        self._direct: Exchange | None = None
        self._fetch: Fetch | None = None
        self._inbox: deque[Any] = deque()
        self._parts = self._repeats = self._size = 0
        self._start: list[Part] | None = None  # Of an answer whose id a follow-up may name.
        if step.write:
            follow_ups.forget(request)
        elif follow_ups.is_responses_route(request):
            self._start = []
        self._is_needed = self._is_passing = False  # The gateway has been asked; the rest is too large to save.
        if part := runtime.alone.fetched.pop(step.key, None) or self._settled():
            self._inbox.append(part)
        else:
            self._ask(call, direct)
            while self._may_repeat and self._inbox and _is_our_fault(self._inbox[0]):
                self._repeat(call, direct)
        runtime.waits.left_call()

    def __next__(self) -> Part:
        runtime = self._runtime
        scope = runtime.scope.get()
        try:
            part = runtime.interrupts.wait(scope, PART, self._pass_on if self._is_passing else self._next_saved)
        except BaseException:
            self.close()
            raise
        finally:
            runtime.waits.left_call()  # The time spent on this was no wait of the script's own.
        self._check(part)
        if part.last:
            self._end()
            self._is_passing = framing.is_cut_for_size(part)
        if self._is_first:
            self._keep_the_time()
        self._size += len(part.data)
        if runtime.has_threads or origin.other_threads():
            is_between = not (self._is_first or part.last)
            wait = (self._step.number, "part", self._size) if is_between else (self._step.number, part.last)
            tasks.wake(runtime, wait, scope.replaying, is_between)
        self._is_first = False
        if part.last:
            runtime.files.mark()
        return part

    def _keep_the_time(self) -> None:
        """The request may hold a clock reading. Once its answer is taken, a resume has to read the same time.

        That is saved first, unless the answer was there before the script asked, and so owes nothing to the reading.
        """
        runtime, key = self._runtime, self._step.key
        was_awaited = key in runtime.link.awaited or bool(self._direct)
        runtime.link.awaited.discard(key)
        if not runtime.root.replaying and runtime.observe():
            runtime.journal.save(sync=False) if was_awaited else runtime.journal.flush()

    def close(self) -> None:
        runtime, key = self._runtime, self._step.key
        for sender in self._direct, self._fetch:
            if sender:
                sender.close()
        if runtime.detached:
            return
        if self._is_needed:
            runtime.link.send(Leave(key))
            self._end()
        elif self._is_passing and not (self._direct or self._fetch):
            runtime.link.send(Pull(key, wanted=False))
        self._is_passing = False

    def saved_upload(self) -> tuple[int, str, bool] | None:
        """What the record says of a streamed request body. The script reads that before it gets the response."""
        first = self._inbox[0] if self._inbox else None
        return first.upload if type(first) is Part else None

    def park(self, what: str) -> None:
        self._runtime.ends.park(f"{self._step.shown} {what}.", self._step.line)

    def _settled(self) -> Part | None:
        """The response that an operator gave for a request whose own was lost."""
        runtime, body = self._runtime, self._scope.body
        while settled := runtime.settled.get(key := self._step.key):
            if settled.done:
                if not (body and body.write):
                    runtime.writes.end(self._step.write)
                return _as_settled(key, settled)
            front, _, last = key.rpartition(".")
            self._step, self._is_replayed = self._step._replace(key=f"{front}.{int(last) + _AGAIN}"), False
        return None

    def _repeat(self, call: Call, direct: Callable[[], Exchange]) -> None:
        """Its outcome is unknown, and the user has said that it may be made again. So it settles itself."""
        runtime, key = self._runtime, self._step.key
        self._inbox.clear()
        del runtime.link.inboxes[key], runtime.in_flight[key]
        self._is_needed, self._repeats = False, self._repeats + 1
        self._may_repeat = self._repeats < _MOST_REPEATS
        runtime.settled[key] = settled = Settled(key, False, "", 0)
        runtime.journal.add(settled)
        self._settled()
        self._ask(call, direct)

    def _ask(self, call: Call, direct: Callable[[], Exchange]) -> None:
        runtime, request, key = self._runtime, self._request, self._step.key
        relayed = request.portable and not (runtime.settings.loopback_is_remote and is_loopback(request))
        need = Need(key, call, request if relayed else None, bool(self._step.write), runtime.call_id())
        if need.effect or self._is_replayed:
            about = describe(self._step, self._scope, None, "", is_unknown=need.effect)
            need = need._replace(may_repeat=self._may_repeat, is_consumed=self._is_consumed, about=about)
        try:
            if fetch := runtime.alone.start(need):
                self._fetch = fetch
                if request.client:
                    clients.on_close.setdefault(request.client, runtime.alone.close_idle)
                if part := fetch.whole():
                    return self._inbox.append(part)
                need = need._replace(sent=fetch.started)
            elif relayed and need.effect:
                self._note_owner()
            self._is_needed, runtime.link.inboxes[key], runtime.in_flight[key] = True, self._inbox, need.call_id
            runtime.link_after_trail(need)
            self._wait()
        except BaseException:
            self.close()
            raise
        if type(self._inbox[0]) is Granted:
            self._inbox.popleft()
            self._direct, self._is_replayed = direct(), False

    def _next_saved(self) -> Part:
        if self._direct:
            part = next(self._direct)._replace(key=self._step.key, number=self._parts)
            self._parts += 1
            self._runtime.link.send(Put(part))
            while self._wait().number < part.number:
                self._inbox.popleft()
            self._inbox.popleft()
            return part
        if not (self._inbox or self._is_needed):
            raise StopIteration
        self._wait()
        return self._inbox.popleft()  # type: ignore[no-any-return]

    def _pass_on(self) -> Part:
        """The next part of a response that is too large to save."""
        runtime, key = self._runtime, self._step.key
        if self._direct:
            return next(self._direct)
        if self._fetch:
            return self._fetch.next_part()
        runtime.link.inboxes[key] = self._inbox
        try:
            runtime.link.send(Pull(key))
            runtime.link.wait(self._inbox.__len__)
        finally:
            del runtime.link.inboxes[key]
        return self._inbox.popleft()  # type: ignore[no-any-return]

    def _wait(self) -> Any:
        """The next message, which stays in the inbox."""
        if not self._inbox:
            if self._fetch:
                self._fetch.pass_on(self._inbox.__len__)
            self._runtime.wait(self._inbox.__len__, self._step.key)
        return self._inbox[0]

    def _check(self, part: Part) -> None:
        """Keep from the script what it would not have met under plain Python."""
        runtime, failure, head = self._runtime, part.failure, part.head
        if failure and failure.kind == "ours":
            runtime.ends.park_unknown(self._step, self._scope, f"has no answer to give the script: {failure.message}")
        is_once = self._step.write and not self._may_repeat
        if failure and failure.kind in _UNKNOWN and is_once and (effect := _effect_around(self._scope)):
            _in_doubt[effect, self._step.asked] = self._step, failure.message
        if self._start is not None:
            self._start = [*self._start, part] if follow_ups.note([*self._start, part]) else None
        if head and head.status in (401, 407) and not self._direct:
            clients.challenged.add(self._request.client or "none")
            self._note_owner()
        if head and self._is_replayed:
            coding = framing.header(head.headers, "content-encoding").lower()
            if coding in _OPTIONAL_CODINGS and coding not in framing.header(self._request.headers, "accept-encoding"):
                package = _OPTIONAL_CODINGS[coding]
                self.park(f"was answered in {coding}, which cannot be read here. Install {package}, then resume")

    def _note_owner(self) -> None:
        """The gateway may now keep a connection for this client alone."""
        if name := self._request.client:
            clients.on_close[name] = partial(_tell_closed, self._runtime, name)

    def _end(self) -> None:
        runtime, body, key = self._runtime, self._scope.body, self._step.key
        if self._is_needed:
            self._is_needed = False
            del runtime.link.inboxes[key], runtime.in_flight[key]
            if self._step.write and not (body and body.write):
                runtime.wrote(Wrote(self._step.write))


class Export:
    """An `Exchange` for telemetry or a part of a crossing, which the script's own transport sends, off the record."""

    def __init__(self, runtime: Runtime, direct: Callable[[], Exchange]) -> None:
        self.own_io, self._direct = runtime.audit, direct()
        self.close = self._direct.close

    def __next__(self) -> Part:
        with self.own_io:
            return next(self._direct)


def _tell_closed(runtime: Runtime, client: str) -> None:
    if not runtime.detached:
        runtime.link.send(Closed(client))
        runtime.alone.close_idle()


def _as_settled(key: str, settled: Any) -> Part:
    import json

    body = settled.value
    if not isinstance(body, bytes):
        text = json.loads(body or '""')
        body = (text if isinstance(text, str) else body).encode()
    headers = ("Content-Type", "application/json"), ("Content-Length", str(len(body)))
    return Part(key, 0, body, True, Head(settled.status, "Settled", headers))

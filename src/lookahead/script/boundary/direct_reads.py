"""Reads that a local script sends by itself. With no snapshot there are no guesses, so its helper has nothing to add.

A call that turns out to need the helper is handed over in mid-flight: the gateway then takes it for a call of its
own, and the script passes on what the server sends.
"""

from __future__ import annotations

from time import monotonic, time

from lookahead.core.messages import Began, Heard, Made, Need, Part, Request, error_of
from lookahead.process.threads import get_ident
from lookahead.record.trail import Fetched
from lookahead.script import inputs
from lookahead.transport import clients, framing

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable

    from lookahead.record.spool import Spool
    from lookahead.script.calls.tools import Tools
    from lookahead.script.heir import Heir
    from lookahead.script.liaison import Liaison
    from lookahead.transport.sender import Sender, Wait

_WORTH_A_SNAPSHOT = 0.004  # Starting a call early takes about this much CPU.
_ENDS_A_REST = 0.1


class Alone:
    def __init__(
        self, liaison: Liaison, tools: Tools, heir: Heir | None, fetched: dict[str, Part], spool: Spool | None
    ) -> None:
        self.is_allowed = liaison.home.is_local and not liaison.steps.is_resumed
        self._fetched, self._spool = fetched, spool
        self._liaison, self._tools, self._heir = liaison, tools, heir
        self._sender: Sender | None = None
        self._has_told = self.has_rested = False
        self._rests_until = 0.0

    def take_fetched(self, key: str) -> Part | None:
        """Return the answer that an earlier attempt fetched under this key, and forget it."""
        part = self._fetched.pop(key, None)
        return self._spool.whole(part) if part and self._spool else part

    def rest(self, seconds: float) -> None:
        """The agent has given up its snapshot. For so long, only a slow call is worth another."""
        self.is_allowed, self._rests_until = True, monotonic() + seconds
        self.has_rested = True

    def end(self) -> None:
        """The gateway is about to send. A server that takes one connection at a time must not be kept waiting."""
        self.is_allowed = False
        if self._sender:
            self._sender.close()

    def close_idle(self) -> None:
        if self._sender and get_ident() == self._liaison.steps.main_thread:
            self._sender.close()

    def start(self, need: Need) -> Fetch | None:
        liaison = self._liaison
        if need.request is None:
            self.close_idle()
        if need.request is None or not self.is_allowed or _may_be_bound(need.request):
            return None
        is_inherited = self._heir and need.key in self._heir.keys
        if (
            need.effect
            or is_inherited
            or need.call.quota in self._tools.limited
            or get_ident() != liaison.steps.main_thread
        ):
            self.end()
            return None
        if self._sender is None:
            with liaison.steps.quiet:
                from lookahead.transport.sender import Sender

            self._sender = Sender()
        return Fetch(liaison, self, need, self._sender)

    def patience(self) -> float:
        """For how long a call is waited for before it makes way for a snapshot."""
        return _ENDS_A_REST if monotonic() < self._rests_until else _WORTH_A_SNAPSHOT

    def ask_for_shadow(self, need: Need) -> None:
        if not self._has_told:
            self._has_told = True
            self._liaison.tell(Began(need.call, False))


def _may_be_bound(request: Request) -> bool:
    """Whether this may be part of a sign-in that holds for one connection. The gateway keeps those apart."""
    scheme, space, _ = framing.header(request.headers, "authorization").lower().partition(" ")
    return request.client in clients.challenged or (bool(space) and scheme not in ("bearer", "basic"))


class Fetch:
    def __init__(self, liaison: Liaison, alone: Alone, need: Need, sender: Sender) -> None:
        assert need.request
        self._liaison, self._alone, self._need, self._sender = liaison, alone, need, sender
        self.timeout = timeout = [need.request.read_timeout]  # The script may change it.
        self._steps = sender.send(need.key, need.request, lambda: timeout[0])
        self._step: Part | Wait | None = None
        self._is_over = self._has_passed_all = False
        self.started = time()

    def whole(self) -> Part | None:
        """The saved result. None if the call has to be handed over, for a snapshot or because it is a stream."""
        liaison, link = self._liaison, self._liaison.link
        slow_at = monotonic() + self._alone.patience()
        while not isinstance(step := self._advance(), Part):
            fd, events, deadline = step
            if monotonic() < slow_at:
                deadline = min(deadline, slow_at)
            elif link.snapshot and not liaison.settings.sequential:
                return None
            else:
                inputs.flush()  # A crash is most likely to come in a slow call.
                liaison.steps.journal.flush()
                self._alone.ask_for_shadow(self._need)
            link.wait_beside(fd, events, deadline)
            self._step = None
        if not step.last or framing.is_cut_for_size(step):
            return None
        if self._alone.has_rested and step.head and step.head.status >= 408:
            return None  # Earlier guesses may have caused this refusal, and then the gateway hides it.
        ended = time()
        self._steps.close()
        inputs.flush()
        liaison.steps.journal.add(Fetched(*step[:9]))
        liaison.steps.journal.flush()
        liaison.tell(Made(step.key, self._need.call, self.started, ended, error=error_of(step)), late=True)
        return step

    def pass_on(self, ready: Callable[[], object]) -> None:
        """Keep the gateway told of a call that was handed over, until `ready` or the response's end."""
        if part := self.await_part(ready):
            self._liaison.link.send(Heard(part))
            self._step = None
            self._has_passed_all = part.last
            if part.last and not framing.is_cut_for_size(part):
                self.close()

    def await_part(self, ready: Callable[[], object]) -> Part | None:
        """Return the next part without taking it, unless `ready` or the response's end comes first."""
        liaison = self._liaison
        while not (ready() or self._is_over or self._has_passed_all):
            if get_ident() == liaison.steps.main_thread:
                liaison.serve_snapshot(self._need.key)
            if isinstance(step := self._advance(), Part):
                return step
            liaison.link.wait_beside(*step)
            self._step = None
        return None

    def next_part(self) -> Part:
        """Of a response that has grown too large to save."""
        while not isinstance(step := self._advance(), Part):
            self._liaison.link.wait_beside(*step)
            self._step = None
        self._step = None
        return step

    def close(self) -> None:
        if not self._is_over:
            self._is_over = True
            self._steps.close()
            if not self._alone.is_allowed:
                self._sender.close()

    def _advance(self) -> Part | Wait:
        if self._step is None:
            with self._liaison.steps.quiet:
                self._step = next(self._steps)
        return self._step

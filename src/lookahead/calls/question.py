"""What one occurrence of a call asks and counts for, and how far it has come. Its tries and its session read this."""

from __future__ import annotations

from abc import ABC, abstractmethod
from itertools import count
from typing import Generic, NamedTuple, TypeVar

from lookahead.calls.machine import Machine
from lookahead.calls.prefixes import Prompt, prompt_of
from lookahead.calls.scopes import scope_of
from lookahead.calls.states import Event, State
from lookahead.calls.tariff import Order
from lookahead.calls.tries import Try
from lookahead.core.messages import Call, Need, Part, Request
from lookahead.dialects import asks_model, has_unseen_input, is_model_route, runs_model
from lookahead.dialects.size import Size, size_of
from lookahead.transport.framing import header

F = TypeVar("F", bound=Try)

_numbers = count()


class GotSlot(NamedTuple):
    """Its try has a slot."""


class NoSlot(NamedTuple):
    """Its provider is paused, and no try may leave for so many seconds."""

    seconds: float


class Came(NamedTuple):
    part: Part


class TimedOut(NamedTuple):
    """The script's own timeout has passed, and the server has not let go."""

    failure: Part


class Reconsider(NamedTuple):
    """Something has changed by which its answer is judged."""


News = GotSlot | NoSlot | Came | TimedOut | Reconsider
"""What has to be judged before it makes an `Event`."""


class Question(ABC, Generic[F]):
    def __init__(self, key: str, call: Call, request: Request | None) -> None:
        self.key, self.call, self.request = key, call, request
        self.machine = Machine(key)
        self.flight: F | None = None
        self.number = next(_numbers)  # A run's guesses are made in program order.
        self.odds = 1.0
        self.needed_at: float | None = None  # A time of day.
        self.asked: Need | None = None  # For a side effect that the script waits for.
        self.quota = call.quota  # The one that its next try lines up for.
        # As in `Need`.
        self.sent = 0.0  # For the first try only.
        self.own: Request | None = None
        self.reading: tuple[str, ...] = ()
        self.track: tuple[int, ...] = ()
        self.url, self.will_request, self.may_write_unseen = "", False, False
        # How its earlier tries have fared, as in `Span`.
        self.waited, self.behind_guess = 0.0, False
        self.was_held_back, self.budget_wait = False, 0.0
        self.failed_with = 0  # The status of the last.
        self.was_doubted = False  # An answer has been taken for a busy page.
        self.weigh(request, is_effect=False)

    @abstractmethod
    def handle(self, event: Event | News) -> None:
        """Act on something that has happened to the call."""

    def weigh(self, request: Request | None, is_effect: bool) -> None:
        """Work out what the call counts for."""
        is_billed = request is not None and runs_model(request, self.call.quota)
        is_counted = is_billed or self.call.quota
        self.size = size_of(request.body, request.url) if request and is_counted else Size(0, 0, None)
        self.estimate = self.size.likely if is_billed else 0  # Its likely bill.
        self.order: Order | None = None
        if request and is_billed:
            is_sure = bool(self.call.quota) or not is_effect or (is_model_route(request.url) and asks_model(request))
            self.order = Order(self.call.line, self.size, has_unseen_input(request, self.call.quota), is_sure)
        self.scope = scope_of(request, self.size.model if is_billed else "")
        self.head = request and request._replace(body=b"")  # By which a quota may select it.
        self.prompt = prompt_of(request, self.scope) if request and is_billed else Prompt()

    @property
    def state(self) -> State:
        return self.machine.state

    @property
    def effect(self) -> bool:
        return self.machine.is_effect

    @property
    def done(self) -> bool:
        return self.machine.is_done

    @property
    def is_last_try(self) -> bool:
        """Whether it cannot be sent again, since it is a side effect or the script has the start of its answer."""
        return self.effect or bool(self.machine.parts)

    @property
    def is_flying(self) -> bool:
        """Whether its try has left, and a node has the connection."""
        return bool(self.flight and self.flight.started and self.flight.by_node)

    @property
    def is_unanswered_effect(self) -> bool:
        """Whether a node has sent it, and its outcome is not known yet."""
        return self.effect and self.is_flying and not (self.machine.is_unsent or self.machine.parts)

    @property
    def is_paced(self) -> bool:
        """Whether the script has the start of the answer, and says when it has waited too long for more."""
        return bool(self.machine.parts and self.request and self.request.is_paced and not self.machine.is_detached)

    @property
    def may_be_endless(self) -> bool:
        """Whether it is a GET whose answer has begun, and states no length."""
        parts = self.machine.parts
        head = parts[0].head if parts and self.request and self.request.method == "GET" else None
        return head is not None and not header(head.headers, "content-length")

    @property
    def heard_of_feed(self) -> int:
        """How many parts have come, if it is a GET's stream of events, which may have no end. Otherwise 0."""
        head = self.machine.parts[0].head if self.may_be_endless else None
        return len(self.machine.parts) if head and "text/event-stream" in header(head.headers, "content-type") else 0

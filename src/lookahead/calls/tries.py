"""What is known of one try at a call, and what follows from that: whom to blame, its bill and its span.

It has no clock and does no I/O. `flight` drives it.
"""

from __future__ import annotations

from enum import Enum

from lookahead.calls.bookings import MOST_FAILURES, Scene, Where
from lookahead.calls.reading import Reading
from lookahead.calls.tariff import Order, Tariff
from lookahead.calls.verdicts import Verdict
from lookahead.calls.waste import Cost
from lookahead.core.messages import Call, Request
from lookahead.dialects.size import Size
from lookahead.quota.limit import RATES, Limit
from lookahead.store.record import Span

_NO_LIMIT = Limit()


class Stage(Enum):
    WAITING = "for its slot, or for its intent to be saved"
    FLYING = "it is on its way to its server, or there"
    ENDED = "its slot has been given back, or will be once its connection is closed"


MOVES = {Stage.WAITING: {Stage.FLYING, Stage.ENDED}, Stage.FLYING: {Stage.ENDED}, Stage.ENDED: set()}


class Try(Reading):
    def __init__(
        self, key: str, call: Call, shape: Request | None, size: Size, order: Order | None, tariff: Tariff
    ) -> None:
        """`shape` is its request without the body, unless it is only a tool's slot. `order` is what it asks a model."""
        super().__init__(order is not None and size.likely > 0, shape.url if shape else "", size.prompt)
        self.key, self.call, self.shape, self.order, self._size, self._tariff = key, call, shape, order, size, tariff
        self.stage = Stage.WAITING
        self.effect = self.began_early = False
        self.where, self.facts = Where(), Scene()  # The facts are the latest that the gateway has sent.
        self.declared: Limit | None = None  # Its quota's.
        self.was_among_guesses = False  # Any run's guess was at its provider, up to its last part.
        self.crowd = 0  # The most guesses that its provider is known to have had meanwhile.
        self.failed_with = 0  # The status of its call's last try.

        # For its span.
        self.odds = 1.0
        self.track: tuple[int, ...] = ()
        self.started = self.ended_at = 0.0
        self.waited, self.behind_guess = 0.0, False  # Its earlier tries' waits included.
        self.rate_wait = self.budget_wait = 0.0
        self.was_held_back, self.shared_tokens = False, 0
        self.is_billed = False
        self.is_whole = False  # Its answer was read to the end.

    def move(self, stage: Stage) -> None:
        assert stage in MOVES[self.stage], f"a try cannot go from {self.stage.name} to {stage.name}"
        self.stage = stage

    @property
    def ended(self) -> bool:
        return self.stage is Stage.ENDED

    @property
    def by_node(self) -> bool:
        """Whether lookahead sends it. Otherwise the script or its agent makes the call."""
        return self.where.is_by_node

    @property
    def host(self) -> str:
        """The name of its host, if no quota governs it and so the host's window does."""
        return self.where.host if self.by_node and not self.where.quota else ""

    @property
    def limit(self) -> Limit:
        return self.declared or _NO_LIMIT

    @property
    def is_under_quota(self) -> bool:
        return self.limit.slots is not None or self.limit.has_rates

    @property
    def is_lookup(self) -> bool:
        return not (self.effect or self.order)

    @property
    def is_request(self) -> bool:
        """Otherwise it is a tool's slot, or a request under no limit, and is left only when its work is done."""
        return self.shape is not None

    def shares_provider(self, other: Try) -> bool:
        ours, theirs = self.where, other.where
        return ours.gate == theirs.gate or (bool(ours.host) and ours.host == theirs.host)

    # Blame.

    @property
    def fails_as_before(self) -> bool:
        """Whether it has failed like its call's last try, with a status that is no word of overload."""
        return self.status not in (0, 200, 503) and self.status == self.failed_with

    def fails_with_guesses(self, least: int = 1) -> bool:
        """Tell whether its failure is one of at `least` so many that rise with the guesses at its provider.

        A declared quota that is kept speaks against guesses, so it then takes more.
        """
        return self.facts.failures >= (MOST_FAILURES if self.is_under_quota else least)

    def is_blamed(self, is_first: bool, has_own_lookups: bool, is_crowded_out: bool) -> bool:
        """Tell whether guesses may be why it failed. `is_first` says that no earlier try has had them stopped."""
        verdict, facts = self.verdict, self.facts
        is_bare = verdict is Verdict.FAILED and self.status >= 500
        is_doubtful = verdict is Verdict.DOUBTFUL and not self.may_be_rate
        if verdict is Verdict.TIMED_OUT:
            return is_crowded_out
        if is_bare or (is_doubtful and self.is_broken and not self.is_stream):
            is_crowded = has_own_lookups or self.crowd > 1 or facts.is_shared  # One guess of another run is no crowd.
            return self.effect and self.was_among_guesses and is_crowded and self.fails_with_guesses()
        if is_doubtful:  # A refusal is a sign of overload by itself. A stream's failure is judged in `early_streams`.
            had_company = self.was_among_guesses and facts.was_among_guesses
            return had_company and (self.is_rejected or self.status < 400 or self.fails_with_guesses())
        if verdict in (Verdict.FINE, Verdict.FAILED) or (verdict is Verdict.LASTING and self.status < 400):
            return False
        return facts.may_explain_refusal if is_first else facts.explains_refusal

    def blames_estimates(self) -> bool:
        """Tell whether it may have been refused because calls have used more tokens than were set aside for them."""
        return self.may_be_rate and self.declared is not None and self.facts.may_be_overdrawn

    # Its bill and its span.

    @property
    def is_stated(self) -> bool:
        """Whether its tokens are its server's own figure, and no estimate."""
        return self.is_whole and self.reader.tokens > 0 and not self.reader.is_pending

    def cost(self) -> Cost:
        """Once it has ended. A server states its usage last, so a call that was hung up on has only an estimate."""
        is_reread = self.shape is not None and self.shape.method == "GET"  # It states the usage of an earlier call.
        reader = self.reader
        tokens = reader.tokens if self.is_billed and not is_reread else 0
        if self.order and self.is_billed and not self.is_stated:
            unstated = self._tariff.unstated(self.order, reader.written, self.is_whole, reader.is_pending)
            tokens = max(tokens, unstated, sum(reader.usage[:-1]) + reader.written if reader.usage else 0)
        return Cost(self.ended_at - self.started, tokens, self.size)

    def span(self, fate: str, needed_at: float | None = None, saving: float = 0.0) -> Span:
        tool, quota, line, writes, _ = self.call
        times = (self.started, self.ended_at, needed_at)
        waits = (self.waited, self.behind_guess, saving) if fate != "failed" else (0.0, False, 0.0)
        may_go_on = self.is_billed and not (self.is_whole or self.limit.cancellable)
        bill = self.cost().tokens, may_go_on and self.by_node
        span = Span(self.key, tool, line, quota, self.effect, self.odds, *times, fate, *waits, writes, *bill)
        span = span._replace(track=self.track) if self.track else span
        if span.tokens:
            span = span._replace(model=self._size.model[:200], usage=self.reader.usage if self.is_stated else ())
        if limit := self.declared:
            span = span._replace(limits=tuple(getattr(limit, kind, None) or 0 for kind in ("slots", *RATES)))
        if self.budget_wait and fate != "failed":
            span = span._replace(budget_wait=self.budget_wait)
        if self.rate_wait or self.was_held_back:
            span = span._replace(rate_wait=min(span.waited, self.rate_wait), was_held_back=self.was_held_back)
        if self.began_early and self.shared_tokens and self.reader.cache_read == 0:
            span = span._replace(uncached=self.shared_tokens)
        return span._replace(error=self.error) if self.error else span

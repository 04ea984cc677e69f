"""One attempt's use of its team's budget: its calls wait here for money, and are charged here as they end.

A try outlives its gateway, which cannot know whether another will go on with it. So every gateway charges for each try
that it has had. If another may do so too, the charge bears the try's name, and the store keeps one charge for each
name. The store is also told which tries are open. Should this gateway be lost, and no other charge for one, it counts
at its likely size. A budget has the lost grant in its place.
"""

from __future__ import annotations

import asyncio
import time
from collections import Counter, defaultdict
from collections.abc import Callable
from typing import Any, NamedTuple, Protocol

from lookahead.calls.bookings import Bill, Quote
from lookahead.core.prices import Prices
from lookahead.quota.account import Account, Amount

_LEAST = Amount(1, 1e-9)  # A call whose size is not known needs a grant too.
_UNSEEN_INPUT = 200_000  # Tokens. A prompt that names a file may fill a model's window, and most take about this many.


class Spender(Protocol):
    """A `claim.Claim`."""

    name: str
    quote: Quote | None
    is_guess: bool
    began_early: bool

    @property
    def is_queued(self) -> bool: ...
    @property
    def is_sent_by_node(self) -> bool: ...
    def start_over(self) -> None: ...


class _Opened(NamedTuple):
    most: Amount
    is_guess: bool
    script: str
    quote: Quote
    is_listed: bool = False  # The store knows that it is in flight.


def _split(tokens: int, prompt: int) -> tuple[int, ...]:
    """Tokens of which the server has not stated the kind are a prompt, then output."""
    return min(tokens, prompt), 0, 0, max(0, tokens - prompt)


class Till:
    """One team's account at this gateway, with the calls that are open or waiting, and the usage to report."""

    def __init__(self, report_soon: asyncio.Event, prices: Prices) -> None:
        self.account, self.prices = Account(), prices
        self.used: defaultdict[tuple[str, str], Counter[str]] = defaultdict(Counter)  # By script and model.
        self.named: list[dict[str, Any]] = []  # The charges for tries that another gateway may report too.
        self.unseen_input = _UNSEEN_INPUT  # Or the largest prompt that the team has been seen to send.
        self.opened: dict[Spender, _Opened] = {}
        self._needed: dict[asyncio.Future[None], Amount] = {}  # The most that each waiting call can cost.
        self._guesses: dict[asyncio.Future[None], Amount] = {}
        self._report_soon = report_soon

    @property
    def is_spent(self) -> bool:
        return self.account.balance is not None and self.account.balance.is_spent

    def waiting(self) -> tuple[float, float]:
        """Return the most that the waiting needed calls can cost, and the same of the waiting guesses."""
        needed, guesses = (sum(self.account.measure(it) for it in line.values()) for line in self._lines())
        return needed, guesses

    def turn(self, most: Amount, is_guess: bool) -> asyncio.Future[None] | None:
        """Return None if a call may start now, and otherwise a future that is done when it should ask again."""
        room = self.account.room(time.monotonic())
        if not is_guess and room > 0:
            return None
        if is_guess and not self._needed and self.account.measure(most) <= min(room, self.account.room_for_guesses()):
            return None
        line, turn = self._lines()[is_guess], asyncio.get_running_loop().create_future()
        line[turn] = most
        turn.add_done_callback(line.pop)
        if not self.is_spent and (not is_guess or self.account.measure(most) <= self.account.room_for_guesses()):
            self._report_soon.set()
        return turn

    def wake(self) -> None:
        """Let the waiting calls ask again as far as there is room, the needed ones first."""
        if not (self._needed or self._guesses):
            return
        room = self.account.room(time.monotonic())
        for turn, most in self._needed.items():
            if room <= 0:
                return
            room -= self.account.measure(most)
            if not turn.done():
                turn.set_result(None)
        room = min(room, self.account.room_for_guesses())
        for turn, most in self._guesses.items():
            room -= self.account.measure(most)
            if room < 0:
                return
            if not turn.done():
                turn.set_result(None)

    def recall_guesses(self) -> None:
        """Take back what is set aside for guesses that still wait for a slot, as far as the budget has run low.

        They may never get one, and needed calls would then wait for ever for a budget that is not spent.
        """
        if self.account.room_for_guesses() > 0:
            return
        for claim in reversed(list(self.opened)):
            if claim.is_guess and claim.is_queued and self.account.room_for_guesses() <= 0:
                claim.start_over()

    def recall_needed(self) -> None:
        """Have the needed calls that wait for a slot ask again, as far as the grant no longer covers them."""
        room, uncovered = self.account.room(time.monotonic()), []
        for claim, opened in reversed(self.opened.items()) if room < 0 else ():
            if claim.is_queued and not claim.is_guess:
                room += self.account.measure(opened.most)
                uncovered += [claim] * (room <= 0)
        for claim in reversed(uncovered):
            claim.start_over()

    def figures(self, claim: Spender, model: str, tokens: int, usage: Any, is_stated: bool) -> dict[str, Any]:
        """Return what a try adds to the usage."""
        price = self.prices.cost(model, usage)
        return {
            "calls": int(tokens > 0),
            "tokens": tokens,
            "output_tokens": usage[-1],
            "early_tokens": tokens if claim.began_early else 0,
            "unpriced_tokens": tokens if price is None else 0,
            "estimated_tokens": 0 if is_stated else tokens,
            "cost": price or 0.0,
            "charged": self.prices.most(model, usage) if price is None else price,
        }

    def list_open(self) -> None:
        """Have the next report list the tries that have left since the last, and that are still in flight."""
        for claim, opened in list(self.opened.items()):
            if claim.name and claim.is_sent_by_node and not opened.is_listed:
                self.opened[claim], quote = opened._replace(is_listed=True), opened.quote
                figures = self.figures(claim, quote.model, quote.likely, _split(quote.likely, quote.prompt), False)
                self.named.append(figures | {"script": opened.script, "model": quote.model, "open": claim.name})

    def _lines(self) -> tuple[dict[asyncio.Future[None], Amount], ...]:
        return self._needed, self._guesses


class Purse:
    def __init__(self, till: Till, script: str, on_wait: Callable[[bool], None]) -> None:
        """`on_wait` is told when needed calls begin and cease to wait."""
        self._till, self._script, self._on_wait = till, script, on_wait
        self._waits: dict[asyncio.Future[None], float] = {}  # When each needed call began to wait.

    @property
    def seconds_waited(self) -> float:
        """For how long the oldest of its needed calls has waited for the budget."""
        return time.monotonic() - next(iter(self._waits.values())) if self._waits else 0.0

    @property
    def has_budget(self) -> bool:
        balance = self._till.account.balance
        return balance is None or balance.budget is not None

    @property
    def is_empty(self) -> bool:
        """Whether the run can go on only in the next period, or with a larger budget."""
        return bool(self._waits) and self._till.is_spent

    def turn_for(self, claim: Spender) -> asyncio.Future[None] | None:
        """Return None if a call may be tried now, and otherwise a future that is done when it should ask again."""
        turn = self._till.turn(self._most(claim.quote), claim.is_guess) if self.has_budget else None
        if turn and not claim.is_guess:
            self._waits[turn] = time.monotonic()
            turn.add_done_callback(self._end_wait)
            if len(self._waits) == 1:
                self._on_wait(True)
        return turn

    def open(self, claim: Spender) -> None:
        """Set aside the most that a try can cost."""
        if claim.quote:
            opened = _Opened(self._most(claim.quote), claim.is_guess, self._script, claim.quote)
            self._till.opened[claim] = opened
            self._till.account.open(opened.most, opened.is_guess)

    def close(self, claim: Spender, bill: Bill | None, is_shared: bool) -> None:
        """Charge a try that has ended. If it `is_shared`, another gateway may charge it too."""
        till, bill = self._till, bill or Bill()
        opened, name = till.opened.pop(claim, None), claim.name if is_shared else ""
        if bill.tokens or (name and opened and (opened.is_listed or bill.is_whole)):
            usage = bill.usage or _split(bill.tokens, opened.quote.prompt if opened else 0)
            tokens = max(bill.tokens, sum(usage))  # Some servers leave cached input out of their count.
            figures = till.figures(claim, bill.model, tokens, usage, bill.is_stated)
            if name:
                names = {"script": self._script, "model": bill.model, "try": name, "is_whole": bill.is_whole}
                till.named.append(figures | names)
            else:
                till.used[self._script, bill.model].update(figures)
            till.account.spend(Amount(tokens, figures["charged"]))
            till.unseen_input = max(till.unseen_input, tokens - usage[-1])
        if opened and opened.is_listed and not name:
            till.named.append({"ended": claim.name})
        if opened:
            till.account.close(opened.most, opened.is_guess)
            till.wake()

    def _end_wait(self, turn: asyncio.Future[None]) -> None:
        del self._waits[turn]
        if not self._waits:
            self._on_wait(False)

    def _most(self, quote: Quote | None) -> Amount:
        if not quote:
            return _LEAST
        prompt = quote.most_prompt + (self._till.unseen_input if quote.has_unseen_input else 0)
        money = self._till.prices.most(quote.model, (prompt, 0, 0, quote.most_answer))
        return Amount(prompt + quote.most_answer, max(_LEAST.money, money))

"""One attempt's use of its team's budget: its calls wait here for money, and are charged here as they end.

A try that a runner sends outlives its gateway, which cannot know whether another will go on with it. So every gateway
charges for each try that it has had. Unless it has saved the try's end as the run's owner, the charge bears the try's
name, and the store keeps one charge for each name. The store is also told which of these tries are open. Should this
gateway be lost, and no other charge for one, it counts at its likely size. A budget has the lost grant in its place.

A try that the gateway sends dies with it. So the next report charges it by name at its likely size, until its end
replaces that.
"""

from __future__ import annotations

import asyncio
import time
import uuid
from collections import Counter, defaultdict
from functools import partial
from typing import Any, NamedTuple

from lookahead.calls.flight import Flight
from lookahead.calls.interfaces import FlightOwner, FlightSession
from lookahead.core.messages import STAND_IN
from lookahead.core.prices import Prices
from lookahead.quota.account import Account, Amount

_NOTICED_SECONDS = 0.25  # A shorter wait is only for the store's next grant.

_LEAST = Amount(1, 1e-9)  # A call whose size is not known needs a grant too.
_UNSEEN_INPUT = 200_000  # Tokens. A prompt that names a file may fill a model's window, and most take about this many.


class _Opened(NamedTuple):
    most: Amount
    is_guess: bool
    prompt: int
    script: str
    model: str
    likely: int  # Tokens.
    name: str = ""  # Under which it stands charged at that size.
    is_listed: bool = False  # The store knows that a runner is sending it.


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
        self.opened: dict[Flight, _Opened] = {}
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
        for flight in reversed(list(self.opened)):
            if flight.guess and not flight.admitted and self.account.room_for_guesses() <= 0:
                flight.preempt()

    def recall_needed(self) -> None:
        """Have the needed calls that wait for a slot ask again, as far as the grant no longer covers them."""
        room, uncovered = self.account.room(time.monotonic()), []
        for flight, opened in reversed(self.opened.items()) if room < 0 else ():
            if not (flight.guess or flight.admitted or flight.sent or flight.ended):
                room += self.account.measure(opened.most)
                uncovered += [flight.owner] * (room <= 0)
        for call in filter(None, reversed(uncovered)):
            call.called_off()

    def figures(self, flight: Flight, model: str, tokens: int, usage: Any, is_stated: bool) -> dict[str, Any]:
        """Return what a try adds to the usage."""
        price = self.prices.cost(model, usage)
        return {
            "calls": int(tokens > 0),
            "tokens": tokens,
            "output_tokens": usage[-1],
            "early_tokens": tokens if flight.began_early else 0,
            "unpriced_tokens": tokens if price is None else 0,
            "estimated_tokens": 0 if is_stated else tokens,
            "cost": price or 0.0,
            "charged": self.prices.most(model, usage) if price is None else price,
        }

    def charge_lasting(self, is_leaving: bool = False) -> None:
        """List the open tries that runners send, and charge those that would die with this gateway.

        If it `is_leaving`, the latter need its grant no more.
        """
        for flight, opened in list(self.opened.items()):
            if not (flight.by_node and flight.started) or flight.sent:
                continue
            if flight.name:
                if not opened.is_listed:
                    self.opened[flight] = opened._replace(is_listed=True)
                    self.named.append(self._estimate(flight, opened) | {"open": flight.name})
                continue
            if not opened.name:
                self.opened[flight] = opened = opened._replace(name=uuid.uuid4().hex)
                self.named.append(self._estimate(flight, opened) | {"try": opened.name, "is_whole": False})
            if is_leaving:
                self.account.close(opened.most, opened.is_guess)
                self.opened[flight] = opened._replace(most=Amount())
                self.account.open(Amount(), opened.is_guess)

    def _estimate(self, flight: Flight, opened: _Opened) -> dict[str, Any]:
        figures = self.figures(flight, opened.model, opened.likely, _split(opened.likely, opened.prompt), False)
        return figures | {"script": opened.script, "model": opened.model}

    def _lines(self) -> tuple[dict[asyncio.Future[None], Amount], ...]:
        return self._needed, self._guesses


class Purse:
    def __init__(self, till: Till, session: FlightSession[Flight], script: str) -> None:
        self._till, self._session, self._script = till, session, script
        self._waits: dict[asyncio.Future[None], float] = {}  # When each needed call began to wait.
        self._has_seats = True

    @property
    def seconds_waited(self) -> float:
        """For how long the oldest of its needed calls has waited for the budget."""
        return time.monotonic() - next(iter(self._waits.values())) if self._waits else 0.0

    @property
    def is_waiting(self) -> bool:
        """While a needed call waits for the budget, the script's own timeouts and its time limit stand still."""
        return bool(self._waits)

    @property
    def is_empty(self) -> bool:
        """Whether the run can go on only in the next period, or with a larger budget."""
        return bool(self._waits) and self._till.is_spent

    def turn_for(self, call: FlightOwner[Flight]) -> asyncio.Future[None] | None:
        """Return None if a call may be tried now, and otherwise a future that is done when it should ask again.

        Only a call that is seen to ask no model is free. One that is at its server already cannot be held.
        """
        if (call.request and not call.order) or call.sent or call.key.startswith(STAND_IN):
            return None
        balance, is_guess = self._till.account.balance, call.needed_at is None
        turn = None if balance and not balance.budget else self._till.turn(self._most(call), is_guess)
        if turn and not is_guess:
            self._waits[turn] = time.monotonic()
            turn.add_done_callback(self._end_wait)
        return turn

    def open(self, call: FlightOwner[Flight], flight: Flight) -> None:
        """Set aside the most that a try can cost."""
        if call.order:
            size, likely = call.size, self._session.waste(flight.call.quota).tariff.likely(call.order)
            opened = _Opened(self._most(call), flight.guess, size.prompt, self._script, size.model[:200], likely)
            self._till.opened[flight] = opened
            self._till.account.open(opened.most, opened.is_guess)

    def close(self, flight: Flight) -> None:
        """Charge a try that has ended."""
        if flight.name and flight.is_whole and not (flight.is_adopted or self._session.detached):
            self._session.recorder.after_either(partial(self._charge, flight))
        else:
            self._charge(flight, bool(flight.name))

    def _charge(self, flight: Flight, by_name: bool) -> None:
        till, span = self._till, flight.span("")
        opened = till.opened.pop(flight, None)
        name, is_whole = (opened.name, True) if opened and opened.name else (flight.name * by_name, flight.is_whole)
        if span.tokens or (name and opened):
            usage = span.usage or _split(span.tokens, opened.prompt if opened else 0)
            tokens = max(span.tokens, sum(usage))  # Some servers leave cached input out of their count.
            figures = till.figures(flight, span.model, tokens, usage, flight.is_stated)
            if name:
                names = {"script": self._script, "model": span.model, "try": name, "is_whole": is_whole}
                till.named.append(figures | names | ({"is_last": True} if opened and opened.name else {}))
            else:
                till.used[self._script, span.model].update(figures)
            till.account.spend(Amount(tokens, figures["charged"]))
            till.unseen_input = max(till.unseen_input, tokens - usage[-1])
        if opened and opened.is_listed and not name:
            till.named.append({"ended": flight.name})
        if opened:
            till.account.close(opened.most, opened.is_guess)
            till.wake()

    def give_up_seats(self) -> None:
        """Let other teams' guesses have this run's seats while it waits. It then comes back as a new run does."""
        if self._has_seats:
            self._has_seats = False
            for gate in self._session.hub.gates.values():
                gate.leave(self._session.run)

    def _end_wait(self, turn: asyncio.Future[None]) -> None:
        session, now = self._session, time.monotonic()
        if now - self._waits.pop(turn) > _NOTICED_SECONDS:
            session.held_up_at = now
        if not (self._has_seats or session.detached):
            self._has_seats = True
            for gate in session.hub.gates.values():
                gate.join(session.run, session.owner)

    def _most(self, call: FlightOwner[Flight]) -> Amount:
        if not call.order:
            return _LEAST
        size = call.size
        prompt = size.most - size._replace(may_reason=False).longest_answer
        prompt += self._till.unseen_input if call.order.has_unseen_input else 0
        money = self._till.prices.most(size.model, (prompt, 0, 0, size.longest_answer))
        return Amount(prompt + size.longest_answer, max(_LEAST.money, money))

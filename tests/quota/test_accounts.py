"""Gateways that share a budget by grants, against a model of the store, under seeded delays and deaths."""

import random

import pytest

from lookahead.core.budgets import Balance, Budget, parse_budget
from lookahead.core.errors import UsageError
from lookahead.core.prices import Prices
from lookahead.quota.account import GRANT_SECONDS, Account, Amount

pytestmark = pytest.mark.quick

SIZE, MOST = 200_000, 1000


class Store:
    def __init__(self):
        self.spent, self.grants = 0, {}

    def report(self, gateway, spent, least, most):
        self.spent += spent
        self.grants.pop(gateway, None)
        self.grants[gateway] = grant = max(least, min(most, SIZE - self.spent - sum(self.grants.values())))
        return Balance("a", 1, 0, Budget(SIZE, "tokens", "day"), self.spent, sum(self.grants.values())), grant


class Gateway:
    def __init__(self):
        self.account, self.calls, self.unreported, self.bid, self.answer = Account(), 0, 0, None, None

    def talk(self, store):
        """Take one of the three steps of a report."""
        if self.answer:
            self.account.confirm(*self.answer, asked_at=0)
            self.answer = None
        elif self.bid:
            self.answer, self.bid = store.report(self, *self.bid), None
        else:
            self.bid, self.unreported = (self.unreported, *self.account.bid(3 * MOST, 0, 4)), 0


@pytest.mark.parametrize("deaths", [0, 0.002])
@pytest.mark.parametrize("seed", range(10))
def test_a_budget_is_used_up_and_passed_by_at_most_one_call_of_each_gateway(seed, deaths):
    dice, store, gateways, billed, lives = random.Random(seed), Store(), [Gateway() for _ in range(4)], 0, 4
    for _ in range(20_000):
        gateway, roll = dice.choice(gateways), dice.random()
        if roll < deaths:
            billed, lives = billed + gateway.calls * MOST, lives + 1
            gateways[gateways.index(gateway)] = Gateway()
        elif roll < 0.2:
            gateway.talk(store)
        elif roll < 0.65 and gateway.account.room(0) > 0:
            gateway.account.open(Amount(MOST), is_guess=False)
            gateway.calls += 1
        elif roll > 0.65 and gateway.calls:
            gateway.account.spend(Amount(cost := dice.randint(1, MOST)))
            gateway.account.close(Amount(MOST), is_guess=False)
            gateway.calls, gateway.unreported, billed = gateway.calls - 1, gateway.unreported + cost, billed + cost
    assert billed <= SIZE + lives * MOST and store.spent + sum(store.grants.values()) >= SIZE
    assert deaths or store.spent == billed >= SIZE


def test_guesses_leave_the_last_tenth_and_as_much_as_they_have_set_aside():
    account, guesses = Account(), 0
    account.confirm(*Store().report("only", SIZE / 2, 0, SIZE), asked_at=0)
    while account.room_for_guesses() >= MOST:
        account.open(Amount(MOST), is_guess=True)
        guesses += MOST
    assert guesses == SIZE * 0.2 and account.room(0) == SIZE * 0.3


def test_no_call_starts_before_the_store_has_answered_or_on_a_lapsed_grant():
    account = Account()
    assert account.room(0) == 0
    account.confirm(*Store().report("only", 0, 0, MOST), asked_at=0)
    assert (account.room(0), account.room(GRANT_SECONDS)) == (MOST, 0)


def test_budgets_are_read_from_a_command_line():
    assert parse_budget("20M tokens/day")[:3] == (20e6, "tokens", "day")
    assert parse_budget("7.5MXN / month")[:3] == (7.5, "MXN", "month")
    for text in "20M tokens", "100/day", "-1 tokens/day", "1,000 tokens/day", "5 USD/year", "inf tokens/day":
        with pytest.raises(UsageError, match="AMOUNT UNIT/PERIOD"):
            parse_budget(text)
    with pytest.raises(UsageError, match="at most"):
        parse_budget("999999999999999G tokens/week")


def test_what_has_no_price_is_charged_to_a_budget_at_the_highest():
    prices, usage = Prices({"small": {"input": 1, "output": 2}, "large": {"output": 10}}), (10**6, 10**6, 0, 10**6)
    assert (prices.cost("small", usage), prices.most("small", usage), prices.most("new", usage)) == (None, 5, 30)

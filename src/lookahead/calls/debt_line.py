"""A session's way to the ledger of stored guesses, which is at the far end of its line."""

from __future__ import annotations

import asyncio
import re
from typing import NamedTuple

from lookahead.calls.hub import Hub
from lookahead.calls.line import Line
from lookahead.core.callers import team_of
from lookahead.core.wire import record
from lookahead.store.debt import Debt

_LOOK_GAP = 1.0  # Between a gateway's looks at one creditor's debts, however many runs begin.
_LONGEST_TEXT = 1024


@record
class DebtNews(NamedTuple):
    debt: Debt
    verb: str  # A method of `Debts`.
    flag: bool = False  # Its second argument.


@record
class FindDebts(NamedTuple):
    """A question. Its answer is as that of `Debts.abandoned`."""

    creditor: str


class DebtLine:
    """A `store.debt.Debts` at the session's end."""

    def __init__(self, line: Line) -> None:
        self._line = line
        self._latest: dict[str, DebtNews] = {}  # A gateway that is lost may not have saved these.
        line.on_rejoin.append(self._tell_again)

    def enter(self, debt: Debt, is_unwanted: bool) -> None:
        self._tell(DebtNews(debt, "enter", is_unwanted))

    def remove(self, debt: Debt, is_used: bool) -> None:
        self._tell(DebtNews(debt, "remove", is_used))

    def leave(self, debt: Debt) -> None:
        self._line.tell(DebtNews(debt, "leave"))

    async def abandoned(self, creditor: str) -> list[Debt]:
        return list(await self._line.ask(FindDebts(creditor)))

    def _tell(self, news: DebtNews) -> None:
        self._latest[news.debt.name] = news
        self._line.tell(news)

    def _tell_again(self) -> None:
        for news in self._latest.values():
            self._line.tell(news)


class DebtClerk:
    """The far end. A session enters only its own run's debts, and hears only of its own team's."""

    def __init__(self, hub: Hub, line: Line, run: str) -> None:
        self._hub, self._run = hub, run
        line.on(DebtNews, self._hear)
        line.answer(FindDebts, self._find)

    def _hear(self, news: DebtNews) -> None:
        debt, ledger = news.debt, self._hub.debts
        is_its_own = debt.run == self._run if news.verb == "enter" else team_of(debt.run) == team_of(self._run)
        is_possible = 0 <= debt.epoch < 1 << 31 and len(debt.creditor + debt.key + debt.stored_id) < 2 * _LONGEST_TEXT
        if not (is_its_own and is_possible and re.fullmatch("[0-9a-f]{32}", debt.name)):
            raise ValueError("a runner has spoken of a stored answer that cannot be its own")
        if ledger and news.verb == "enter":
            ledger.enter(debt, news.flag)
        elif ledger and news.verb == "remove":
            ledger.remove(debt, is_used=news.flag)
        elif ledger:
            ledger.leave(debt)

    async def _find(self, asked: FindDebts) -> tuple[Debt, ...]:
        """Of the sessions that ask soon after a look, only the last gets the next one."""
        loop, looks, creditor = asyncio.get_running_loop(), self._hub.debt_looks, asked.creditor
        if (ledger := self._hub.debts) is None:
            return ()
        if creditor in looks:
            if (earlier := looks[creditor]) and not earlier.done():
                earlier.set_result(False)
            turn = looks[creditor] = loop.create_future()
            if not await turn:
                return ()
        else:
            _rest(looks, creditor)
        return tuple(debt for debt in await ledger.abandoned(creditor) if team_of(debt.run) == team_of(self._run))


def _rest(looks: dict[str, asyncio.Future[bool] | None], creditor: str) -> None:
    """Allow no look for a while, and then give the turn to whoever waits for it."""

    def end() -> None:
        if (waiting := looks.pop(creditor)) and not waiting.done():
            _rest(looks, creditor)
            waiting.set_result(True)

    looks[creditor] = None
    asyncio.get_running_loop().call_later(_LOOK_GAP, end)

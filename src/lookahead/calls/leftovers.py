"""Deletes the answers that a provider has stored for guesses which the script did not use.

Some APIs keep every answer unless they are told not to. Such a guess is sent as the script would send it, so that the
script can retrieve it, follow it up or delete it. If the guess goes unused, it is read to its end and then deleted.

Its answer is saved only once the script reaches it. On a cluster a relay sends it, and keeps it until it is used or
deleted. So the loss of a runner leaves nothing behind: see `gateway.runs.salvage`.

From when its id is known, an answer is in a ledger that outlives the session (`store.debt`). Credentials are never
saved, so what a crash or a refusal leaves is deleted when a run next asks that route with the same ones.
"""

from __future__ import annotations

import asyncio
import contextlib
import logging
import random
from collections.abc import Coroutine
from typing import Any, Protocol

from lookahead.calls.debt_line import DebtLine
from lookahead.calls.home import Home
from lookahead.calls.line import Line
from lookahead.calls.outlets import Outlet, Passage, Undelivered
from lookahead.calls.recorder import Recorder
from lookahead.calls.slots import Slots
from lookahead.calls.stored_answers import TIMEOUT, IdFinder, creditor_of, debt_name, deletion_of
from lookahead.core.messages import Part, Request
from lookahead.core.waiting import wait_for
from lookahead.store.debt import Debt, Debts

_log = logging.getLogger(__name__)
_WAITS = 0.0, 0.2, 1.0  # Before each try. An answer may not be found in the moment after it has ended.
_AT_ONCE = 16  # Deletions of what earlier runs have left.


class _Session(Protocol):
    hub: Home
    slots: Slots
    attempt: tuple[str, int]
    line: Line
    outlet: Outlet
    recorder: Recorder


class Receipt:
    """Keeps the ledger up to date about one guess."""

    def __init__(self, debts: Debts, attempt: tuple[str, int], key: str, request: Request) -> None:
        self.request = request._replace(body=b"")
        self.debt: Debt | None = None  # Once the id is known.
        self.passage: Passage | None = None  # That of its try.
        self._debts, self._attempt, self._key, self._finder = debts, attempt, key, IdFinder()
        self._is_reached = self._is_unwanted = False

    def read(self, part: Part) -> None:
        """Take the next part of the response."""
        self._finder.read(part)
        if self._finder.id and not self.debt:
            creditor = creditor_of(self._attempt[0], self.request)
            name = debt_name(*self._attempt, self._key, self._finder.id)
            self.debt = Debt(name, creditor, *self._attempt, self._key, self._finder.id)
            self._enter()

    def reach(self) -> None:
        """Note that the script has reached the call."""
        self._is_reached = True
        if self.debt:
            self._debts.remove(self.debt, is_used=True)

    def give_up(self) -> None:
        if not self._is_unwanted:
            self._is_unwanted = True
            self._enter()

    def _enter(self) -> None:
        if self.debt and (self._is_unwanted or not self._is_reached):
            self._debts.enter(self.debt, self._is_unwanted)


class Leftovers:
    """One script's unused guesses that are still at their provider."""

    def __init__(self, session: _Session) -> None:
        self._session, self._hub, self._attempt = session, session.hub, session.attempt
        self._debts = DebtLine(session.line)
        self._open: set[object] = set()  # Guesses that are being read to their end, and deletions.
        self._none_left = asyncio.Event()
        self._creditors: set[str] = set()

    def __bool__(self) -> bool:
        return bool(self._open)

    def receipt(self, key: str, request: Request) -> Receipt:
        return Receipt(self._debts, self._attempt, key, request)

    def expect(self, receipt: Receipt) -> None:
        """Note that this guess is unwanted. `delete` follows once it has ended."""
        receipt.give_up()
        self._open.add(receipt)
        self._none_left.clear()

    def delete(self, receipt: Receipt) -> None:
        self.expect(receipt)
        self._start(self._settle(receipt))
        self._close(receipt)

    def pay_old_debts(self, request: Request) -> None:
        """Delete what earlier attempts and runs have left where this request goes."""
        if (creditor := creditor_of(self._attempt[0], request)) not in self._creditors:
            self._creditors.add(creditor)
            self._start(self._pay_abandoned(creditor, request._replace(body=b"")))

    async def cleared(self) -> None:
        """Wait until none is left, but no longer than a call may take."""
        if self._open:
            with contextlib.suppress(TimeoutError):
                await wait_for(self._none_left.wait(), self._session.slots.longest_call + TIMEOUT)

    def _start(self, work: Coroutine[Any, Any, Any]) -> None:
        self._open.add(task := self._hub.watch(asyncio.create_task(work)))
        self._none_left.clear()
        task.add_done_callback(self._close)

    def _close(self, item: object) -> None:
        self._open.discard(item)
        if not self._open:
            self._none_left.set()

    async def _settle(self, receipt: Receipt) -> None:
        if receipt.debt:
            await self._pay(receipt.debt, receipt.request, _WAITS)
        if receipt.passage:
            receipt.passage.release()

    async def _pay_abandoned(self, creditor: str, request: Request) -> None:
        """The first goes alone and a refusal ends the work, so a provider that deletes nothing costs one request."""
        debts = []
        with contextlib.suppress(TimeoutError):  # The script may never have another gateway.
            debts = await wait_for(self._debts.abandoned(creditor), self._session.slots.longest_call)
        random.shuffle(debts)  # One that is always refused must not always be first.
        paid, count, is_paying = 0, 1, True
        while is_paying and paid < len(debts):
            batch, paid, count = debts[paid : paid + count], paid + count, _AT_ONCE
            is_paying = any(await asyncio.gather(*(self._pay(debt, request, _WAITS[:1]) for debt in batch)))
        for debt in debts[paid:]:
            self._debts.leave(debt)

    async def _pay(self, debt: Debt, request: Request, waits: tuple[float, ...]) -> bool:
        """Delete an answer, and return False if the provider refuses."""
        status = 0
        for seconds in waits:
            await asyncio.sleep(seconds)
            if 0 < (status := await self._status_of(deletion_of(debt.stored_id, request))) < 300:
                break
        is_refused = not (0 < status < 300 or status == 404)
        if is_refused:
            self._session.recorder.count("stored_guesses_not_deleted")
            _log.warning("an unused guess could not be deleted at %s", request.url.partition("?")[0])
        may_be_unfinished = (
            status == 404 and debt.age < self._session.slots.longest_call
        )  # It may be stored only when it ends.
        if is_refused or may_be_unfinished:
            self._debts.leave(debt)
        else:
            self._debts.remove(debt, is_used=False)
        return not is_refused

    async def _status_of(self, request: Request) -> int:
        """Send a request from where the guesses went, and return its answer's status, or 0."""
        passage = self._session.outlet.passage("", request, must_outlive=True)
        try:
            first, *_ = [part async for part in passage.send(request, is_early=lambda: True)]
        except Undelivered:
            return 0
        return first.head.status if first.head else 0

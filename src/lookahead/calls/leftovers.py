"""Deletes the answers that a provider has stored for guesses which the script did not use.

Some APIs keep every answer unless they are told not to. Such a guess is sent as the script would send it, so that the
script can retrieve it, follow it up or delete it. If the guess goes unused, it is read to its end and then deleted.

A gateway sends such a guess itself, and saves its answer only once the script reaches it. So the loss of a runner
leaves nothing behind, and no other gateway can use an answer that this one gives up.

From when its id is known, an answer is in a ledger that outlives the gateway (`store.debt`). Credentials are never
saved, so what a crash or a refusal leaves is deleted when a run next asks that route with the same ones.
"""

from __future__ import annotations

import asyncio
import contextlib
import logging
import os
import random
from collections.abc import Coroutine
from typing import Any

from lookahead.calls.hub import Hub
from lookahead.calls.stored_answers import TIMEOUT, IdFinder, creditor_of, deletion_of
from lookahead.core.messages import Part, Request
from lookahead.core.waiting import wait_for
from lookahead.store.debt import Debt

_log = logging.getLogger(__name__)
_WAITS = 0.0, 0.2, 1.0  # Before each try. An answer may not be found in the moment after it has ended.
_AT_ONCE = 16  # Deletions of what earlier runs have left.
_LOOK_GAP = 1.0  # Between a gateway's looks at one creditor's debts, however many runs begin.


class Receipt:
    """Keeps the ledger up to date about one guess."""

    def __init__(self, hub: Hub, attempt: tuple[str, int], key: str, request: Request) -> None:
        self.request = request._replace(body=b"")
        self.debt: Debt | None = None  # Once the id is known.
        self.was_entered = False  # Another gateway may have read its entry, even if that has been removed since.
        self._debts, self._attempt, self._key, self._finder = hub.debts, attempt, key, IdFinder()
        self._is_reached = self._is_unwanted = False

    def read(self, part: Part) -> None:
        """Take the next part of the response."""
        self._finder.read(part)
        if self._finder.id and not self.debt:
            creditor = creditor_of(self._attempt[0], self.request)
            self.debt = Debt(os.urandom(16).hex(), creditor, *self._attempt, self._key, self._finder.id)
            self._enter()

    def reach(self) -> None:
        """Note that the script has reached the call."""
        self._is_reached = True
        if self._debts and self.debt:
            self._debts.remove(self.debt, is_used=True)

    def give_up(self) -> None:
        if not self._is_unwanted:
            self._is_unwanted = True
            self._enter()

    def _enter(self) -> None:
        if self._debts and self.debt and (self._is_unwanted or not self._is_reached):
            self.was_entered = True
            self._debts.enter(self.debt, self._is_unwanted)


class Leftovers:
    """One attempt's unused guesses that are still at their provider."""

    def __init__(self, hub: Hub, attempt: tuple[str, int]) -> None:
        self._hub, self._attempt = hub, attempt
        self._open: set[object] = set()  # Guesses that are being read to their end, and deletions.
        self._none_left = asyncio.Event()
        self._creditors: set[str] = set()

    def __bool__(self) -> bool:
        return bool(self._open)

    def receipt(self, key: str, request: Request) -> Receipt:
        return Receipt(self._hub, self._attempt, key, request)

    def expect(self, receipt: Receipt) -> None:
        """Note that this guess is unwanted. `delete` follows once it has ended."""
        receipt.give_up()
        self._open.add(receipt)
        self._none_left.clear()

    def delete(self, receipt: Receipt) -> None:
        self.expect(receipt)
        if receipt.debt:
            self._start(self._pay(receipt.debt, receipt.request, _WAITS))
        self._close(receipt)

    def pay_old_debts(self, request: Request) -> None:
        """Delete what earlier attempts and runs have left where this request goes."""
        hub, creditor = self._hub, creditor_of(self._attempt[0], request)
        if not hub.debts or creditor in self._creditors:
            return
        self._creditors.add(creditor)
        request = request._replace(body=b"")
        if hub.ledger is None:  # A local run's helper ends with it.
            self._start(self._pay_abandoned(creditor, request))
            return
        if creditor not in hub.debt_looks:
            hub.watch(asyncio.create_task(self._keep_looking(creditor)))
        hub.debt_looks[creditor] = request

    async def cleared(self) -> None:
        """Wait until none is left, but no longer than a call may take."""
        if self._open:
            with contextlib.suppress(TimeoutError):
                await wait_for(self._none_left.wait(), self._hub.longest_call + TIMEOUT)

    def _start(self, work: Coroutine[Any, Any, Any]) -> None:
        self._open.add(task := self._hub.watch(asyncio.create_task(work)))
        self._none_left.clear()
        task.add_done_callback(self._close)

    def _close(self, item: object) -> None:
        self._open.discard(item)
        if not self._open:
            self._none_left.set()

    async def _keep_looking(self, creditor: str) -> None:
        """Look again for as long as attempts have asked for it since the last look began."""
        looks = self._hub.debt_looks
        try:
            while request := looks[creditor]:
                looks[creditor] = None
                await self._pay_abandoned(creditor, request)
                await asyncio.sleep(_LOOK_GAP)
        except Exception:
            _log.exception("the ledger of stored guesses could not be read")
        finally:
            del looks[creditor]

    async def _pay_abandoned(self, creditor: str, request: Request) -> None:
        """The first goes alone and a refusal ends the work, so a provider that deletes nothing costs one request."""
        ledger = self._hub.debts
        assert ledger
        debts = await ledger.abandoned(creditor)
        random.shuffle(debts)  # One that is always refused must not always be first.
        paid, count, is_paying = 0, 1, True
        while is_paying and paid < len(debts):
            batch, paid, count = debts[paid : paid + count], paid + count, _AT_ONCE
            is_paying = any(await asyncio.gather(*(self._pay(debt, request, _WAITS[:1]) for debt in batch)))
        for debt in debts[paid:]:
            ledger.leave(debt)

    async def _pay(self, debt: Debt, request: Request, waits: tuple[float, ...]) -> bool:
        """Delete an answer, and return False if the provider refuses."""
        hub, status = self._hub, 0
        for seconds in waits:
            await asyncio.sleep(seconds)
            sending = hub.upstream.send("", deletion_of(debt.stored_id, request), is_early=lambda: True)
            first, *_ = [part async for part in sending]
            if 0 < (status := first.head.status if first.head else 0) < 300:
                break
        is_refused = not (0 < status < 300 or status == 404)
        if is_refused:
            hub.counters["stored_guesses_not_deleted"] += 1
            _log.warning("an unused guess could not be deleted at %s", request.url.partition("?")[0])
        may_be_unfinished = status == 404 and debt.age < hub.longest_call  # It may be stored only when it ends.
        if hub.debts and (is_refused or may_be_unfinished):
            hub.debts.leave(debt)
        elif hub.debts:
            hub.debts.remove(debt, is_used=False)
        return not is_refused

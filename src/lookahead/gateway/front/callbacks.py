"""Delivers the callbacks of runs and batches that have ended. The leading gateway does it, and two would do no harm."""

from __future__ import annotations

import asyncio
import errno
import json
import logging
import random
import socket
import time
from collections.abc import Callable
from functools import partial
from http import HTTPStatus

import aiohttp
from yarl import URL

from lookahead.core import callback
from lookahead.core.addresses import CLOSED_TO_TEAMS, address_of, is_open_to_teams
from lookahead.core.callers import team_of
from lookahead.store.callbacks import Callbacks, Report

log = logging.getLogger(__name__)

PAUSES = (1, 5, 30, 300, 1800, 2 * 3600, 5 * 3600, 10 * 3600)  # Seconds, after each failed try but the last.
_TRY_SECONDS, _HELD_SECONDS = 15.0, 20.0
_LOOK_SECONDS = 0.25
_AT_ONCE = 500


async def deliver(store: Callbacks, leads: Callable[[], bool], opened: str | None) -> None:
    """Send the callbacks that are due, for ever.

    `opened` is as `opened_to_teams` gives it. Only with None may a team's callback go to the gateway's own machine.
    """
    sending: set[asyncio.Task[None]] = set()
    is_open = partial(may_call_back, opened=opened)
    async with _session(bool) as anywhere, _session(is_open) as for_teams, asyncio.TaskGroup() as group:
        while True:
            await asyncio.sleep(_LOOK_SECONDS)
            if not leads():
                continue
            try:
                await store.report_batches()
                for report in await store.take(_AT_ONCE - len(sending), _HELD_SECONDS):
                    session = for_teams if team_of(report.subject) else anywhere
                    sending.add(task := group.create_task(_try_once(session, store, report)))
                    task.add_done_callback(sending.discard)
            except Exception:  # Runs must go on.
                log.exception("the callbacks could not be read")


def may_call_back(host: str, opened: str | None) -> bool:
    """Tell whether a team's callback may go to this IP address."""
    is_loopback = bool((address := address_of(host)) and address.is_loopback)
    return is_open_to_teams(host, opened or "") or (is_loopback and opened is None)


def _session(is_open: Callable[[str], bool]) -> aiohttp.ClientSession:
    def open_socket(target: aiohttp.AddrInfoType) -> socket.socket:
        if not is_open(target[4][0]):
            raise PermissionError(errno.EACCES, CLOSED_TO_TEAMS)
        return socket.socket(*target[:3])

    return aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(limit=0, force_close=True, socket_factory=open_socket),
        cookie_jar=aiohttp.DummyCookieJar(),
        timeout=aiohttp.ClientTimeout(_TRY_SECONDS),
    )


async def _try_once(session: aiohttp.ClientSession, store: Callbacks, report: Report) -> None:
    status, trouble = await _post(session, report)
    try:
        if 200 <= status < 300:
            await store.remove(report)
        elif status == HTTPStatus.GONE or report.failures >= len(PAUSES):
            log.warning("the callback for %r is given up at try %d: %s", report.subject, report.failures + 1, trouble)
            await store.remove(report)
        else:
            log.warning("the callback for %r will be tried again: %s", report.subject, trouble)
            await store.put_off(report, PAUSES[report.failures] * random.uniform(1, 1.2))
    except Exception:  # It will fall due again.
        log.exception("the outcome of a callback could not be saved")


async def _post(session: aiohttp.ClientSession, report: Report) -> tuple[int, str]:
    """The answer's status or 0, and that in words. They leave out the address, which may hold a secret."""
    if report.target is None:
        return 0, "its address was encrypted under another secret"
    url, secret = report.target
    try:
        body = json.dumps(report.event).encode()
        headers = callback.headers(secret, f"msg_{report.id}", time.time(), body) | {"Content-Type": "application/json"}
        address = URL(url, encoded=url.isascii() and " " not in url)  # Its receiver may have signed that very text.
        async with session.post(address, data=body, headers=headers, allow_redirects=False) as answer:
            return answer.status, f"the answer had status {answer.status}"
    except Exception as error:  # An odd address can raise almost anything.
        return 0, CLOSED_TO_TEAMS if CLOSED_TO_TEAMS in str(error) else f"it met a {type(error).__name__}"

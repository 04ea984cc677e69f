"""Statements on whichever PostgreSQL server is the primary, repeated until a quorum is known to have them.

Success from PostgreSQL is not enough. A commit whose wait for replicas was cancelled succeeds with a warning, and
is then readable though one disk has it. A retry that finds its rows there writes nothing, so it waits for nobody.
A primary that is cut off goes on answering reads. One rule covers all three: nothing is believed until a
*barrier*, a commit that writes to the log, has followed it on the same connection with no warning. A change of the
server's settings can end that wait with no warning, so a commit counts only if none was loaded around it.

Each transaction is sent whole, so a client that is paused holds no locks. A commit keeps its locks while it waits for a
replica, so a statement that a barrier follows does not wait: the barrier does, and it holds none.

A server has only so many connections, so a process's lanes draw on a few small pools. A gateway has 11 connections at
most: one each for notices, its heartbeat and sealing, three for saves and the ledger, three for other work that
runs and their clients wait on, and two for all else. The lanes of a pool take turns, however long one's line is.
Small statements that would have to wait go together instead, under one barrier, so slow commits do not ration them.
"""

from __future__ import annotations

import asyncio
import contextlib
import logging
import random
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable
from functools import partial
from itertools import chain, islice, zip_longest
from typing import Any, TypeVar

import psycopg
from psycopg.errors import DataCorrupted, DeadlockDetected, IndexCorrupted, IoError, LockNotAvailable, UndefinedFile

from lookahead.store.conninfo import SETTINGS, Server, logins
from lookahead.store.link import LOADED, Link, Statement
from lookahead.store.link import Rows as Rows

log = logging.getLogger(__name__)

T = TypeVar("T")
Execute = Callable[[str, Any], Awaitable[Rows]]

DAMAGE_LOCK = 0x6C6F6F6B
"""A session that has met a damaged page holds this advisory lock. A store node that sees it has its disk mended."""

_CONFIGURE = "; ".join(f"SET {name} = '{value}'" for name, value in SETTINGS.items())
_REPORT_DAMAGE = f"SELECT pg_advisory_lock_shared({DAMAGE_LOCK})"
_DAMAGE = DataCorrupted, IndexCorrupted, UndefinedFile, IoError
_MENDING_SECONDS = 0.5
_REPORT_SECONDS = 2.5  # A store node looks for reports of damage more often than this.
_PASSING = (psycopg.OperationalError, psycopg.InternalError, psycopg.InterfaceError)
_PROBE_SECONDS = 3.0
_LOOK_SECONDS = _USUAL_SECONDS = 30.0
_RETRY_SECONDS = 0.2
_STATEMENT_SHARE = 2 / 3  # Of a lane's usual patience, after which the server ends the statement.
_GROWTH = 4  # Of the patience, each time that it has run out.
_COMPLAIN_SECONDS = 5.0
_CONVOYS, _IN_A_CONVOY = 2, 64

Pool = asyncio.LifoQueue[Link | None]
"""The connections that are idle, and a None for each one that may yet be opened."""


def new_pool(size: int) -> Pool:
    pool = Pool()
    for _ in range(size):
        pool.put_nowait(None)
    return pool


class Primary:
    """Finds the one server that can commit."""

    def __init__(self, conninfo: str, name: str) -> None:
        """`name` marks this process's sessions on the server."""
        self._logins, self._name = logins(conninfo, name), name
        self._links: set[Link] = set()
        self._opening: dict[asyncio.Timeout, Server] = {}  # Each of these ends a wait for a new connection.
        self._tasks: set[asyncio.Task[Any]] = set()
        self._search: asyncio.Task[Server] | None = None
        self._complained = time.monotonic() - _COMPLAIN_SECONDS + 1
        self.address: Server | None = None
        self.for_saves, self.for_runs, self.for_the_rest = new_pool(3), new_pool(3), new_pool(2)
        self.convoys = Convoys(self)
        self.troubles: dict[Server, Exception] = {}  # Why each server was last passed over.
        self.on_found: Callable[[Execute], Awaitable[None]] | None = None  # Looks at a primary before any lane uses it.

    async def connect(self) -> Link:
        while True:
            address = self.address or await asyncio.shield(self.search())
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(None) as patience:
                    self._opening[patience] = address
                    try:
                        return await self._open(address)
                    finally:
                        self._opening.pop(patience, None)

    def search(self) -> asyncio.Task[Server]:
        """Look for the server that can commit. If it is not the one in use, all work moves to it at once."""
        if self._search is None or self._search.done():
            self._search = self.spawn(self._find())
        return self._search

    async def give_up(self, link: Link | None, error: Exception) -> None:
        if link is None or link.address == self.address:
            self.address = None
        self.complain(f"trying the store again after: {_first_line(error)}")
        if link is not None:
            await self.hang_up(link)

    async def listen(self, channel: str, hear: Callable[[str], None]) -> None:
        """Runs until cancelled. Notices can be lost, so they may only hasten what would happen anyway."""
        while True:
            link = None
            try:
                link = await self.connect()
                await link.execute(f"LISTEN {channel}", None, _PROBE_SECONDS)
                async for notice in link.connection.notifies():
                    hear(notice.payload)
            except _PASSING as error:
                await self.give_up(link, error)
                await asyncio.sleep(_RETRY_SECONDS)

    def spawn(self, work: Any) -> asyncio.Task[Any]:
        task = asyncio.create_task(work)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        return task

    async def close(self) -> None:
        while self._tasks:
            for link in self._links:
                link.cut()
            for task in self._tasks:
                task.cancel()
            await asyncio.wait(self._tasks, timeout=0.1)
        for link in list(self._links):
            await self.hang_up(link)

    async def _open(self, address: Server) -> Link:
        link = Link(await psycopg.AsyncConnection.connect(autocommit=True, **self._logins[address]), address)
        self._links.add(link)
        try:
            link.loaded = await link.execute(f"{LOADED}; {_CONFIGURE}", None, _PROBE_SECONDS)
        except BaseException:
            await self.hang_up(link)
            raise
        return link

    async def hang_up(self, link: Link) -> None:
        self._links.discard(link)
        await link.connection.close()

    async def _find(self) -> Server:
        found: asyncio.Future[Server] = asyncio.get_running_loop().create_future()
        for address in self._logins:
            self.spawn(self._probe(address, found))
        self.address = await found
        for link in self._links:
            if link.address != self.address:
                link.cut()
        for patience in [patience for patience, address in self._opening.items() if address != self.address]:
            del self._opening[patience]
            patience.reschedule(0)
        return found.result()

    async def _probe(self, address: Server, found: asyncio.Future[Server]) -> None:
        while not found.done():
            link = None
            try:
                link = await self._open(address)
                # A commit that waits for replicas outlives its client. The lock keeps those from using up connections.
                await link.barrier(_PROBE_SECONDS, "pg_advisory_xact_lock(hashtext(%s))", [self._name])
                if self.on_found:
                    await self.on_found(partial(link.execute, seconds=_LOOK_SECONDS))
                if not found.done():
                    found.set_result(address)
                return
            except _PASSING as error:
                self.troubles[address] = error
                if link is not None and isinstance(error, _DAMAGE):
                    with contextlib.suppress(psycopg.Error):
                        await link.execute(_REPORT_DAMAGE, None, _PROBE_SECONDS)
                        await asyncio.sleep(_REPORT_SECONDS)
            except psycopg.Error as error:
                if not found.done():
                    found.set_exception(error)
            finally:
                if link is not None:
                    await self.hang_up(link)
            if not found.done():
                reasons = (f"{server}: {_first_line(why)}" for server, why in self.troubles.items())
                self.complain("waiting for the store's primary. " + "; ".join(reasons))
                await asyncio.sleep(_RETRY_SECONDS)

    def complain(self, text: str) -> None:
        if time.monotonic() - self._complained >= _COMPLAIN_SECONDS:
            self._complained = time.monotonic()
            log.warning("%s", text)


class Lane:
    """One kind of work, which uses at most `width` of its pool's connections at once."""

    def __init__(
        self, primary: Primary, width: int = 1, seconds: float = _USUAL_SECONDS, pool: Pool | None = None
    ) -> None:
        self._primary, self._seconds, self._turns = primary, seconds, asyncio.Semaphore(width)
        self._free = pool or primary.for_the_rest
        self._is_bulky = seconds >= _USUAL_SECONDS  # Otherwise, as for a heartbeat, a late answer is of no use.

    async def run(self, statement: str, values: Any = (), *, barrier: bool = True, awaits_repair: bool = True) -> Rows:
        """Waits out any failure of the store. The statement may be run more than once.

        Once the caller is cancelled, it is not sent again. Unless it `awaits_repair`, a damaged page is its error.
        Turn `barrier` off only if the statement calls the schema's `barrier()`, or nothing rests on the answer. It then
        keeps its locks until a replica has it, so it must take none that all gateways share, as `pg_notify` does.
        """
        while True:
            try:
                async with self._turns:
                    while True:
                        if (rows := await self._try(statement, values, barrier)) is not None:
                            return rows
            except _DAMAGE as error:  # Other statements go on meanwhile, and this one waits for another primary.
                if not awaits_repair:
                    raise
                self._primary.complain(f"the disk of the store's primary is damaged: {_first_line(error)}")
                await asyncio.sleep(_MENDING_SECONDS)

    async def _try(self, statement: str, values: Any, barrier: bool) -> Rows | None:
        """Return None after a lock timeout. Other lanes then get the connection first, since one may free the lock."""

        async def commit(link: Link, seconds: float) -> Rows:
            return [] if answer.cancelled() else await link.commit(statement, values, barrier, seconds)

        link = await self._free.get()
        # The driver answers a cancellation by asking the server to stop, and waits for a server that may be gone.
        answer: asyncio.Future[Rows | None] = asyncio.shield(self._primary.spawn(self._run(link, commit)))
        return await answer

    async def close(self) -> None:
        """Hang up the idle connections of its pool."""
        idle = [self._free.get_nowait() for _ in range(self._free.qsize())]
        for _ in idle:
            self._free.put_nowait(None)
        for link in filter(None, idle):
            await self._primary.hang_up(link)

    async def _run(self, link: Link | None, commit: Callable[[Link, float], Awaitable[T]]) -> T | None:
        delay, seconds = 0.0, self._seconds
        try:
            while True:
                began = float("inf")
                try:
                    link = link or await self._primary.connect()
                    if seconds > self._seconds:
                        await link.execute("SET statement_timeout = 0", None, self._seconds)
                    began = time.monotonic()
                    try:
                        rows = await commit(link, seconds)
                    except _DAMAGE:
                        await link.execute(_REPORT_DAMAGE, None, self._seconds)
                        raise
                    except (LockNotAvailable, DeadlockDetected) as error:
                        # New connections would only add to the server's load. It is left if it cannot commit.
                        self._primary.complain(f"trying the store again after: {_first_line(error)}")
                        await link.confirm(seconds)
                        if seconds > self._seconds:  # It would lose the patience that a slow disk needs.
                            continue
                        return None
                    if seconds > self._seconds:
                        await link.execute(_CONFIGURE, None, self._seconds)
                    return rows
                except _PASSING as error:
                    if isinstance(error, (psycopg.errors.ProgramLimitExceeded, *_DAMAGE)):  # A new link is no help.
                        raise
                    if _cancelling():
                        raise asyncio.CancelledError from error
                    link, broken = None, link
                    await self._primary.give_up(broken, error)
                    if self._is_bulky and time.monotonic() - began >= _STATEMENT_SHARE * seconds:
                        # The disk may be only slow, and work that is cut and sent again would keep it full.
                        delay, seconds = random.uniform(0, self._seconds / _GROWTH), seconds * _GROWTH
                    await asyncio.sleep(delay)
                    delay = _RETRY_SECONDS
        finally:
            self._free.put_nowait(link)


class SharingLane(Lane):
    """For small statements that runs and their clients wait on. One that would have to wait joins a convoy."""

    def __init__(self, primary: Primary, width: int = 1) -> None:
        super().__init__(primary, width, pool=primary.for_runs)

    async def run(self, statement: str, values: Any = (), *, barrier: bool = True, awaits_repair: bool = True) -> Rows:
        must_wait = values is not None and (self._turns.locked() or self._free.empty())
        if must_wait and (rows := await self._primary.convoys.join(self, (statement, values))) is not None:
            return rows
        return await super().run(statement, values, barrier=barrier, awaits_repair=awaits_repair)


class Convoys(Lane):
    """Sends the statements that are waiting when it gets a connection, all at once and under one barrier.

    If they are too many, their lanes take turns.
    """

    def __init__(self, primary: Primary) -> None:
        super().__init__(primary, _CONVOYS, pool=primary.for_runs)
        self._waiting: defaultdict[Lane, dict[asyncio.Future[Rows | None], Statement]] = defaultdict(dict)
        self._is_gathering = False

    async def join(self, lane: Lane, statement: Statement) -> Rows | None:
        """Return None if the statement has failed, and so should go alone. It may have been run all the same."""
        answer: asyncio.Future[Rows | None] = asyncio.get_running_loop().create_future()
        self._waiting[lane][answer] = statement
        self._gather()
        try:
            return await answer
        finally:
            self._waiting[lane].pop(answer, None)

    def _gather(self) -> None:
        if any(self._waiting.values()) and not self._is_gathering:
            self._is_gathering = True
            self._primary.spawn(self._send())

    def _take(self) -> dict[asyncio.Future[Rows | None], Statement]:
        turns = chain.from_iterable(zip_longest(*(line.items() for line in self._waiting.values())))
        taken = dict(islice(filter(None, turns), _IN_A_CONVOY))
        for line in self._waiting.values():
            for answer in taken:
                line.pop(answer, None)
        return taken

    async def _send(self) -> None:
        async def commit(link: Link, seconds: float) -> None:
            if wanted := [answer for answer in taken if not answer.done()]:
                found = await link.commit_each([taken[answer] for answer in wanted], seconds)
                for answer, rows in zip(wanted, found, strict=True):
                    if not answer.done():
                        answer.set_result(rows)

        async with self._turns:
            link = await self._free.get()
            taken = self._take()
            self._is_gathering = False
            self._gather()
            try:
                with contextlib.suppress(psycopg.Error):  # Each statement will meet it again.
                    await self._run(link, commit)
            finally:
                for answer in taken:
                    if not answer.done():
                        answer.set_result(None)


def _cancelling() -> bool:
    task = asyncio.current_task()
    return task is not None and task.cancelling() > 0


def _first_line(error: Exception) -> str:
    return str(error).partition("\n")[0]

"""Lets a coroutine make an exchange, which blocks, without blocking its event loop.

Each exchange has a thread of its own, so there is no pool to limit how many overlap. It is a raw thread, which the
script does not see in `threading` and which does not hold up its exit.

Threads that run at once pass the interpreter to and fro at every system call, which costs far more than their work. So
in a crowd, the loop makes way for each new thread until that first sleeps.
"""

from __future__ import annotations

import _thread
import asyncio
import concurrent.futures
import contextlib
import contextvars
import os
import sys
from collections import deque
from collections.abc import AsyncGenerator, Callable
from functools import partial
from queue import Empty, SimpleQueue
from typing import Any

from lookahead import transport
from lookahead.core import marks
from lookahead.core.messages import Head, Part, Request
from lookahead.core.tasks import current_task
from lookahead.process import late_threads, origin
from lookahead.process.threads import CROWD, are_green, lock_to_wait_on, made_way, starting, step_aside, without_signals
from lookahead.transport.answer import CLOSED, Answer, Failed, Pieces, Upload, own_transport

AsyncPieces = AsyncGenerator[Head | bytes | Part, None]
_Ask = tuple[str, Callable[[Any], None]]  # A step for the thread to take, and where its outcome goes.
_BEGIN, _READ = "begin", "read"
_awaited: set[object] = set()  # An event for each task that is waiting for an exchange.
_spares: dict[int, list[SimpleQueue[Callable[[], None]]]] = {}  # By process: the inboxes of idle threads.
_LONGEST_WAY = 0.05  # Seconds, in case the thread sleeps without saying so.
_CANCELLED_IN, _LONGEST_ROUND = (
    10,
    10.0,
)  # Rounds of the loop, for a cancellation to pass through nested tasks; seconds.


class Errand:
    """The runtime replaces this, so that it knows for which task a thread works, and when that task goes on."""

    def take_over(self) -> None:
        """The thread calls this first."""

    async def go_on(self) -> None:
        """The task awaits this whenever the thread has brought something."""


def delay_of(keys: list[str], pooled: float, ahead: list[str]) -> float:
    """The runtime replaces this, to tell how many seconds a request has waited for it."""
    return 0.0


class _Loop:
    """The running event loop, asyncio's or trio's, as another thread can use it."""

    def __init__(self) -> None:
        self.running: concurrent.futures.Future[Any] | None = None  # A step of the script's own transport.
        self.event: Callable[[], Any]
        self.call_soon: Callable[..., Any]
        self.call_next: Callable[..., Any]  # The same, on the loop's own thread.
        self.run: Callable[[Callable[[], Any]], Any]
        if loop := asyncio._get_running_loop():
            self.event, self.call_soon, self.call_next = asyncio.Event, loop.call_soon_threadsafe, loop.call_soon
            self.run = lambda function: self._run_on(loop, function())
        else:
            trio = sys.modules["trio"]
            token = trio.lowlevel.current_trio_token()
            self.event, self.call_soon, self.call_next = trio.Event, token.run_sync_soon, token.run_sync_soon
            self.run = lambda function: trio.from_thread.run(function, trio_token=token)

    def await_rounds(self) -> None:
        rounds: SimpleQueue[None] = SimpleQueue()
        step_aside()
        with contextlib.suppress(RuntimeError, Empty):  # The loop has ended, or is busy.
            for _ in range(_CANCELLED_IN):
                self.call_soon(rounds.put, None)
                rounds.get(timeout=_LONGEST_ROUND)

    def _run_on(self, loop: asyncio.AbstractEventLoop, coroutine: Any) -> Any:
        """If the loop ends first, that is the script hanging up, and no failure of the request."""
        try:
            future = asyncio.run_coroutine_threadsafe(coroutine, loop)
        except RuntimeError:
            coroutine.close()
            raise asyncio.CancelledError from None
        self.running = future
        try:
            return future.result()
        except concurrent.futures.CancelledError:
            raise asyncio.CancelledError from None
        finally:
            self.running = None


class AsyncAnswer:
    """An `Answer` to await: first `head`, then `read` until it gives no bytes."""

    def __new__(cls, *arguments: Any) -> AsyncAnswer:
        """Lanes are forked here, since a fork has only one thread. They replace this class, and go on with theirs."""
        fork_lanes = getattr(marks.runtime, "fork_lanes", None)
        return AsyncAnswer(*arguments) if fork_lanes and fork_lanes() else super().__new__(cls)

    def __init__(self, request: Request, send: Callable[[], AsyncPieces], upload: Upload | None = None) -> None:
        self.ready: deque[bytes] = deque()  # Pieces that have come, and have not been read.
        self.is_read_ahead = self._is_closed = self._is_whole = self._has_head = False
        self._deliver: Callable[[Any], None] | None = None  # To the task that is waiting.
        self.line = transport.Line()
        self._loop = loop = _Loop()
        self.line.await_loop, self.line.task = loop.await_rounds, current_task()
        self._errand = Errand()
        self._asks: SimpleQueue[_Ask | None] = SimpleQueue()
        begin = partial(Answer, request, lambda: _blocking(loop, send()), upload, wait=False)
        (context := contextvars.copy_context()).run(transport.line.set, self.line)
        self._start: Callable[..., None] | None = partial(_start, context, self._errand.take_over, self._asks, begin)

    async def is_direct(self) -> bool:
        """Whether the script's own transport is to send the request. It does so once `head` is awaited."""
        return bool(await self._next(_BEGIN))

    async def head(self) -> Head:
        first: tuple[Head, list[bytes], bool] = await self._next()
        (head, batch, self._is_whole), self._has_head = first, True
        self.ready += batch
        return head

    async def read(self) -> bytes:
        while not self.ready:
            if self._is_whole:
                if not self._is_closed:
                    await self._end()
                return b""
            if (batch := await self._next()) is None:
                return b""
            self.ready += batch
        return self.ready.popleft()

    def close(self) -> None:
        self._asks.put(None)
        deliver, self._deliver, self._is_closed = self._deliver, None, True
        if deliver:  # The script has given up, so it must hang up.
            deliver(Failed(CLOSED))
            self.line.is_read_ahead, self.line.is_given_up = self.is_read_ahead, True
            if self.line.on_give_up:
                self.line.on_give_up()
            if running := self._loop.running:
                with contextlib.suppress(RuntimeError):
                    running.cancel()

    __del__ = close

    async def _end(self) -> None:
        """The thread has ended with the whole answer, but the record has a wait here."""
        self.line.handover.begin()
        try:
            await self._errand.go_on()
        except BaseException:
            self.close()
            raise
        finally:
            self.line.handover.end()

    async def _next(self, step: str = _READ) -> Any:
        if self._is_closed:
            raise Failed(CLOSED)
        ready, loop, outcome = self._loop.event(), self._loop, []

        def deliver(value: Any) -> None:
            outcome.append(value)
            with contextlib.suppress(RuntimeError):  # The loop has ended.
                loop.call_soon(ready.set)

        self.line.deadline = transport.trios_deadline()
        self.line.callers = [] if self._has_head else origin.callers()
        self.line.handover.begin()
        self._asks.put((step, deliver))
        try:
            _awaited.add(ready)
            self._deliver, start, self._start = deliver, self._start, None
            if start and len(_awaited) >= CROWD:
                loop.call_next(_make_way, start, deliver)  # By then, the task is seen to be waiting.
            elif start:
                start()
            await ready.wait()
            self._deliver = None
            await self._errand.go_on()
            if isinstance(outcome[0], BaseException):
                raise outcome.pop(0)
        except BaseException:
            self.close()
            raise
        finally:
            self.line.callers = []  # Their variables may hold this answer.
            self.line.handover.end()
            _awaited.discard(ready)
        return outcome[0]


def _start(context: contextvars.Context, *arguments: Any, way: Any = None) -> None:
    context.run(made_way.set, way)
    work: Callable[[], None] = partial(context.run, _serve, *arguments)
    spares = _spares.setdefault(os.getpid(), []) if way and not are_green() else None
    with contextlib.suppress(IndexError):  # The last has just ended.
        if spares:
            return spares.pop().put(work)
    with late_threads.allowed(), without_signals():
        _thread.start_new_thread(_work, ([work], spares))
    return None


def _work(first: list[Callable[[], None]], spares: list[SimpleQueue[Callable[[], None]]] | None) -> None:
    """A thread that has served one of a crowd waits a moment for another, since to start one costs much more."""
    first.pop()()
    while spares is not None and len(spares) < CROWD:
        origin.relays.add(_thread.get_ident())
        inbox: SimpleQueue[Callable[[], None]] = SimpleQueue()
        spares.append(inbox)
        try:
            first.append(inbox.get(timeout=_LONGEST_WAY))
        except Empty:
            with contextlib.suppress(ValueError):  # It has just been given work.
                return spares.remove(inbox)
            first.append(inbox.get())
        finally:
            origin.relays.discard(_thread.get_ident())
        first.pop()()
    return None


def _make_way(start: Callable[..., None], deliver: Callable[[Any], None]) -> None:
    (way := lock_to_wait_on()).acquire()
    starting.add(way)
    try:
        with own_transport():  # Outside any task, this would pass for a thread of the script's.
            start(way=way)
    except RuntimeError as error:  # The system has no more threads.
        starting.discard(way)
        deliver(error)
    else:
        way.acquire(timeout=_LONGEST_WAY)


def _serve(take_over: Callable[[], None], asks: SimpleQueue[_Ask | None], begin: Callable[[], Answer]) -> None:
    take_over()
    answer: Answer | None = None
    batches = None
    while ask := asks.get():
        step, deliver = ask
        try:
            answer = answer or begin()
            if step == _BEGIN:
                deliver(answer.is_direct)
            elif batches is None:
                answer.wait_for_head()
                batches = answer.batches()
                deliver((answer.head, next(batches), answer.is_whole))
                if answer.is_whole:
                    break
            else:
                deliver(next(batches, None))
        except BaseException as error:
            deliver(error)
        step_aside()
    if answer:
        answer.close()
    step_aside()


def _blocking(loop: _Loop, pieces: AsyncPieces) -> Pieces:
    async def advance() -> Head | bytes | Part | None:
        return await anext(pieces, None)

    async def close() -> None:
        await pieces.aclose()

    step_aside()
    try:
        while (piece := loop.run(advance)) is not None:
            yield piece
    finally:
        with contextlib.suppress(Exception, asyncio.CancelledError):  # The loop has ended, and closed it.
            loop.run(close)

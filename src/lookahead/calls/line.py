"""The line between a script's session and the gateway that owns its run. Both ends are of one class.

A session lives as long as its script, and gateways come and go. Each stay with one gateway is a *leg*. What is told
while there is none is dropped, so each user of the line says again what matters from its `on_rejoin`. A question is
repeated by the line itself. At a gateway a line has one leg only. `lookahead run` has both ends in one process.
"""

from __future__ import annotations

import asyncio
import itertools
from collections.abc import Awaitable, Callable
from typing import Any, NamedTuple, TypeVar

from lookahead.core.wire import Unknown, record

M = TypeVar("M")
MOST_QUESTIONS = 16_384  # At once. A script has at most one for each call in flight.


@record
class Question(NamedTuple):
    number: int
    message: Any


@record
class Reply(NamedTuple):
    number: int
    value: Any


class Leg:
    """One script's stay with one gateway, on one connection. It can still be told things after the run has left."""

    def __init__(self, send: Callable[[Any], None], epoch: int, link: str = "") -> None:
        self.tell, self.epoch = send, epoch
        self.link = link  # Names the connection. It is empty within one process.


class Line:
    def __init__(self, leg: Leg | None = None) -> None:
        self.leg = leg
        self.on_lost: list[Callable[[], None]] = []  # The leg has ended. At a gateway: its connection has.
        self.on_rejoin: list[Callable[[], None]] = []  # At a runner: another leg has begun.
        self.on_fault: Callable[[BaseException], None] | None = None  # An answer to a question has raised this.
        self.handlers: dict[type, Callable[[Any], None]] = {Question: self._on_question, Reply: self._on_reply}
        self._late: set[type] = set()
        self._answerers: dict[type, Callable[[Any], Awaitable[Any]]] = {}
        self._asked: dict[int, tuple[Any, asyncio.Future[Any]]] = {}
        self._answering: set[asyncio.Task[None]] = set()
        self._numbers = itertools.count()

    def on(self, kind: type[M], handler: Callable[[M], None], late: bool = False) -> None:
        """Have messages of this kind handled. If they may be `late`, those from an earlier leg are handled too."""
        self.handlers[kind] = handler
        if late:
            self._late.add(kind)

    def answer(self, kind: type[M], answerer: Callable[[M], Awaitable[Any]]) -> None:
        """Have questions of this kind answered. The same one may come again, to the next gateway."""
        self._answerers[kind] = answerer

    def tell(self, message: Any) -> None:
        """Send a message on the present leg, or drop it if there is none."""
        if self.leg:
            self.leg.tell(message)

    async def ask(self, message: Any) -> Any:
        """Return the other end's answer. With no leg this waits for the next, so cancel it once there can be none."""
        number, reply = next(self._numbers), asyncio.get_running_loop().create_future()
        self._asked[number] = message, reply
        self.tell(Question(number, message))
        try:
            return await reply
        finally:
            del self._asked[number]

    def hear(self, message: Any, is_late: bool = False) -> None:
        """Handle a message from the other end. Raises `KeyError` for a known kind that has no handler."""
        if type(message) is not Unknown and (not is_late or type(message) in self._late):
            self.handlers[type(message)](message)

    def lose(self) -> None:
        """End the present leg."""
        leg, self.leg = self.leg, None
        for task in self._answering:
            task.cancel()
        for notify in self.on_lost if leg else ():
            notify()

    def rejoin(self, leg: Leg) -> None:
        """Begin another leg."""
        self.lose()
        self.leg = leg
        for notify in self.on_rejoin:
            notify()
        for number, (message, reply) in self._asked.items():
            if not reply.done():
                self.tell(Question(number, message))

    def _on_question(self, question: Question) -> None:
        answerer = self._answerers[type(question.message)]
        if len(self._answering) >= MOST_QUESTIONS:
            raise ValueError("the other end has asked too many questions at once")

        async def reply() -> None:
            self.tell(Reply(question.number, await answerer(question.message)))

        self._answering.add(task := asyncio.create_task(reply()))
        task.add_done_callback(self._end_answer)

    def _end_answer(self, task: asyncio.Task[None]) -> None:
        self._answering.discard(task)
        if self.on_fault and not task.cancelled() and (error := task.exception()):
            self.on_fault(error)

    def _on_reply(self, reply: Reply) -> None:
        if (asked := self._asked.get(reply.number)) and not asked[1].done():
            asked[1].set_result(reply.value)


def joined_lines(epoch: int) -> tuple[Line, Line]:
    """Return two ends in this process. As over a network, a message is handled in a later turn of the event loop."""
    near, far, loop = Line(), Line(), asyncio.get_running_loop()

    def leg_to(end: Line) -> Leg:
        def send(message: Any) -> None:
            loop.call_soon(end.hear, message)

        return Leg(send, epoch)

    near.leg, far.leg = leg_to(far), leg_to(near)
    return near, far

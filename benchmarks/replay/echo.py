"""Cheap runs that fill a gateway. Each *echo* says to it what a played run's session has said a little earlier.

An echo has its own client, run, slots and rows. It waits for the grants and commits that the session had heard of.
It sends no request, so it costs a relay nothing.
"""

import asyncio
import time
from typing import NamedTuple

from lookahead.calls import bookings
from lookahead.calls.line import Question, Reply
from lookahead.calls.saving import Save, Stored
from lookahead.core.nodes import Envelope

_VERDICTS = bookings.Grant, bookings.Later, bookings.Preempted


class Turn(NamedTuple):
    """What a session has said in one turn of its event loop."""

    at: float
    messages: list
    granted: list[int]  # The tries that it ends, of those that had a slot.
    stored: int  # The last awaited batch that it knew to be saved.
    calls: int  # That its script has had answered so far.


class Tape:
    def __init__(self):
        self.turns, self.grown = [], asyncio.Event()
        self.calls, self.is_whole = 0, False
        self._turn, self._granted, self._awaited, self._stored = None, set(), [], -1

    def said(self, message):
        if type(message) is Reply:
            return
        if self._turn is None:
            self._turn = Turn(time.monotonic(), [], [], self._stored, self.calls)
            asyncio.get_running_loop().call_soon(self._end_turn)
        self._turn.messages.append(message)
        if type(message) is bookings.End and message.number in self._granted:
            self._turn.granted.append(message.number)
        elif type(message) is Save and message.is_awaited:
            self._awaited.append(message.number)

    def heard(self, message):
        if type(message) is bookings.Grant:
            self._granted.add(message.number)
        while type(message) is Stored and self._awaited and self._awaited[0] <= message.number:
            self._stored = self._awaited.pop(0)

    def end(self):
        self.is_whole = True
        self.grown.set()

    def _end_turn(self):
        self.turns.append(self._turn)
        self._turn = None
        self.grown.set()


class Echo:
    """Stands for an attempt among a runner's `Links`."""

    def __init__(self, assign, send):
        self.assign, self.epoch, self._send = assign, assign.epoch, send
        self._answered, self._stored, self._news = set(), -1, asyncio.Event()

    async def play(self, tape, counts):
        place, calls, lag = 0, 0, None
        while place < len(tape.turns) or not tape.is_whole:
            if place == len(tape.turns):
                tape.grown.clear()
                await tape.grown.wait()
                continue
            turn, place = tape.turns[place], place + 1
            if lag is not None and (seconds := turn.at + lag - time.monotonic()) > 0:
                await asyncio.sleep(seconds)
            while self._stored < turn.stored or not self._answered.issuperset(turn.granted):
                self._news.clear()
                await self._news.wait()
                lag = None
            lag = time.monotonic() - turn.at if lag is None else lag
            counts["echoed_calls"] += turn.calls - calls
            calls = turn.calls
            for message in turn.messages:
                self._tell(message)

    def receive(self, message):
        if type(message) is Question:
            self._tell(Reply(message.number, None))
        elif type(message) is Stored:
            self._stored = message.number
        elif type(message) in _VERDICTS:
            self._answered.add(message.number)
        self._news.set()

    def dismiss(self):
        pass

    def _tell(self, message):
        self._send(Envelope(self.assign.run, self.epoch, message))

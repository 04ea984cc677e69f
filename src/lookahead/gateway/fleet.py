"""The runners that are connected to this gateway, and where to put the next run."""

from __future__ import annotations

import asyncio
import logging
import random
from collections.abc import Callable
from functools import partial
from typing import Any, Protocol

from lookahead.core import machine
from lookahead.core.channel import Channel
from lookahead.core.nodes import LOST_SECONDS, SILENT_SECONDS, Alive, Beat, Behind, Ended, Envelope, Hello

log = logging.getLogger(__name__)

CHECK_SECONDS = 0.25
_ALIVE_SECONDS = 2.0
_REST_SECONDS = 1.0
_CHOICES = 8


class Guest(Protocol):
    """An attempt on a runner."""

    def hear(self, epoch: int, message: Any) -> None: ...
    def mute(self, silent: bool) -> None: ...
    def lose(self, epoch: int | None, reason: str, blame: bool, final: bool = False) -> None: ...


class Runner:
    def __init__(self, channel: Channel, hello: Hello) -> None:
        self.channel, self.name, self.capacity = channel, hello.name, hello.capacity
        self.boot = hello.boot
        self.local = hello.machine == machine.identity()
        self.guests: dict[str, Guest] = {}
        self.elsewhere = hello.capacity  # Other gateways' scripts. Until its first beat it counts as full.
        self.draining = False
        self.finishing: tuple[str, ...] = ()
        self.rest = 0.0  # Seconds for which it gets no runs, having failed to start one.
        self.silence = 0.0
        self.absence = 0.0  # The part of that silence since it last said that it is only behind.
        self.heard = channel.heard

    @property
    def running(self) -> int:
        return self.elsewhere + len(self.guests)

    @property
    def silent(self) -> bool:
        return self.silence >= SILENT_SECONDS

    @property
    def room(self) -> int:
        return 0 if self.draining or self.silent or self.rest > 0 else max(0, self.capacity - self.running)


class Fleet:
    def __init__(self, errands: Callable[[Runner, Any], None]) -> None:
        """`errands` takes the messages that are about no live attempt."""
        self._errands = errands
        self._channels: set[Channel] = set()
        self.runners: list[Runner] = []
        self.vanished: dict[str, float] = {}  # When each runner was hung up on that may still be alive.

    def accept(self, channel: Channel) -> None:
        self._channels.add(channel)
        channel.closed.add_done_callback(lambda _: self._channels.discard(channel))
        channel.start(partial(self._greet, channel))

    def close(self) -> None:
        for channel in list(self._channels):
            channel.close()

    def room(self, enough: int) -> int:
        """Room for this many more scripts, counted no further than `enough`."""
        room = 0
        for runner in self.runners:
            room += runner.room
            if room >= enough:
                return enough
        return room

    def choose(self, avoid: str | None) -> Runner | None:
        """The least loaded of a few. Taking the least loaded of all would send every gateway to the same one."""
        few = random.sample(self.runners, min(_CHOICES, len(self.runners)))
        open_ = [runner for runner in few if runner.room] or [runner for runner in self.runners if runner.room]
        return min(open_, key=lambda runner: (runner.name == avoid, runner.running / runner.capacity), default=None)

    async def watch(self) -> None:
        """Silence is counted in checks, so the time that this gateway is itself held up is not blamed on runners."""
        checks = 0
        while True:
            await asyncio.sleep(CHECK_SECONDS)
            checks += 1
            for place, runner in enumerate(list(self.runners)):
                self.check(runner)
                if (checks + place) % round(_ALIVE_SECONDS / CHECK_SECONDS) == 0:
                    runner.channel.send(Alive())

    def check(self, runner: Runner) -> None:
        runner.rest = max(0.0, runner.rest - CHECK_SECONDS)
        was_silent = runner.silent
        runner.silence = runner.silence + CHECK_SECONDS if runner.heard == runner.channel.heard else 0.0
        runner.absence = min(runner.absence + CHECK_SECONDS, runner.silence)
        runner.heard = runner.channel.heard
        if runner.silent != was_silent:
            log.warning("%s is %s", runner.name, "silent" if runner.silent else "back")
            for guest in list(runner.guests.values()):
                guest.mute(runner.silent)
        if runner.absence >= LOST_SECONDS:
            self.vanished[runner.name] = asyncio.get_running_loop().time()
            runner.channel.abort()

    def _greet(self, channel: Channel, hello: Hello | Behind) -> None:
        if isinstance(hello, Behind):
            return self._excuse(hello.boot)
        runner = Runner(channel, hello)
        self.runners.append(runner)
        self.vanished.pop(runner.name, None)
        channel.closed.add_done_callback(lambda _: self._part(runner))
        channel.start(partial(self._hear, runner))

    def _excuse(self, boot: str) -> None:
        """A runner that is behind keeps its runs. It stays silent, so it gets neither guesses nor more runs."""
        for runner in self.runners:
            if runner.boot == boot:
                runner.absence = 0.0

    def _hear(self, runner: Runner, message: Any) -> None:
        if type(message) is Envelope:
            if guest := runner.guests.get(message.run):
                guest.hear(message.epoch, message.message)
        elif type(message) is Beat:
            runner.elsewhere = max(0, message.running - len(runner.guests))
            runner.draining, runner.finishing = message.draining, message.finishing
        elif type(message) is Ended:
            runner.rest = runner.rest if message.blame else _REST_SECONDS
            if guest := runner.guests.get(message.run):
                guest.lose(message.epoch, message.reason, message.blame, message.final)
        else:
            self._errands(runner, message)

    def _part(self, runner: Runner) -> None:
        self.runners.remove(runner)
        how = "stopped answering" if runner.silent else "died or hung up"
        if runner.guests:
            log.warning("%s %s, with %d runs", runner.name, how, len(runner.guests))
        for guest in list(runner.guests.values()):
            guest.lose(None, f"{runner.name} {how}", blame=False)

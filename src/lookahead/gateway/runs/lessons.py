"""Shares what runs have taught with the other gateways, through the store.

A gateway *exchanges* all of its programs in one read and one write, about once a minute. It does so sooner for a
program's first runs, and for a place that has proved unsafe. Only a run of a program of which it has no recent news
waits for a read, and only briefly.
"""

from __future__ import annotations

import asyncio
import contextlib
import logging
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Mapping
from functools import reduce
from typing import Protocol

from lookahead.calls.history import MOST_PROGRAMS, History
from lookahead.core.learning import Lesson, merged
from lookahead.core.waiting import wait_for
from lookahead.store.programs import Stored

log = logging.getLogger(__name__)

USUAL_SECONDS, SOON_SECONDS = 60.0, 2.0  # Between two exchanges.
PATIENCE_SECONDS = 0.25  # Of a run, for a read.
_YOUNG_RUNS = 3  # Until so many have ended, each run teaches much.
_MOST_UNSAVED = 64  # Lessons of one program. The newest say enough.
_EXPIRY_SECONDS = 3600.0


class _Store(Protocol):
    async def read(self, programs: Iterable[str]) -> dict[str, Stored]: ...
    async def write(self, changed: Mapping[str, Stored]) -> set[str]: ...
    async def expire(self) -> None: ...


class Lessons:
    def __init__(self, history: History, store: _Store, clock: Callable[[], float]) -> None:
        self._history, self._store, self._clock = history, store, clock
        history.on_lesson = self._note
        self._unsaved: dict[str, deque[Lesson]] = {}
        self._read_at: dict[str, float] = {}  # The last was read last.
        self._in_use: set[str] = set()  # Programs with a run that has started since the last exchange.
        self._awaited: dict[str, asyncio.Event] = {}
        self._has_awaited, self._is_urgent = asyncio.Event(), asyncio.Event()
        self._turn = asyncio.Lock()

    async def recall(self, program: str) -> None:
        """Bring the history of a program up to date, for a run that is about to start."""
        self._in_use.add(program)
        is_young = self._history.known(program).runs < _YOUNG_RUNS
        age = self._clock() - self._read_at.get(program, -float("inf"))
        if age > (SOON_SECONDS if is_young else 2 * USUAL_SECONDS):
            self._has_awaited.set()
            with contextlib.suppress(TimeoutError):
                await wait_for(self._awaited.setdefault(program, asyncio.Event()).wait(), PATIENCE_SECONDS)

    def _note(self, program: str, lesson: Lesson) -> None:
        known = self._history.known(program)
        if program not in self._unsaved and len(self._unsaved) >= MOST_PROGRAMS:
            return
        self._unsaved.setdefault(program, deque(maxlen=_MOST_UNSAVED)).append(lesson)
        if known.runs < _YOUNG_RUNS or merged(known, Lesson(unsafe=lesson.unsafe)) != known:
            self._is_urgent.set()

    async def keep(self, leads: Callable[[], bool]) -> None:
        """Work until cancelled. The gateway that `leads` also has old programs forgotten."""
        await asyncio.gather(self._keep_reading(), self._keep_exchanging(leads))

    async def _keep_reading(self) -> None:
        while True:
            await self._has_awaited.wait()
            self._has_awaited.clear()
            async with self._turn:
                programs = list(self._awaited)
                with _logging_failure():
                    self._take(await self._store.read(programs) if programs else {})
                for program in programs:
                    self._awaited.pop(program).set()

    async def _keep_exchanging(self, leads: Callable[[], bool]) -> None:
        expired_at = self._clock()
        while True:
            with contextlib.suppress(TimeoutError):
                await wait_for(self._is_urgent.wait(), USUAL_SECONDS - SOON_SECONDS)
            await self.exchange()
            if leads() and self._clock() > expired_at + _EXPIRY_SECONDS:
                expired_at = self._clock()
                with _logging_failure():
                    await self._store.expire()
            await asyncio.sleep(SOON_SECONDS)

    async def exchange(self) -> None:
        """Save this gateway's lessons, and take in those of the others."""
        async with self._turn:
            self._is_urgent.clear()
            programs, self._in_use = self._in_use.union(self._unsaved), set()
            with _logging_failure():
                stored = await self._store.read(programs) if programs else {}
                self._take(stored)
                await self._save({program: stored[program].revision for program in stored if program in self._unsaved})

    async def _save(self, revisions: Mapping[str, int]) -> None:
        """Write what is known of these programs over the revisions that were just read."""
        if not revisions:
            return
        lessons = {program: self._unsaved.pop(program) for program in revisions}
        changed = {program: Stored(number + 1, self._history.known(program)) for program, number in revisions.items()}
        for program in revisions.keys() - await self._store.write(changed):  # Another gateway came between.
            lessons[program].extend(self._unsaved.get(program, ()))
            self._unsaved[program] = lessons[program]
            self._is_urgent.set()

    def _take(self, stored: Mapping[str, Stored]) -> None:
        """Take the store's word, with this gateway's lessons on top. No unsafe place is ever given up."""
        for program, (_, known) in stored.items():
            lessons = *self._unsaved.get(program, ()), Lesson(unsafe=self._history.known(program).unsafe)
            self._history.take(program, reduce(merged, lessons, known))
            self._read_at.pop(program, None)
            self._read_at[program] = self._clock()
        while len(self._read_at) > MOST_PROGRAMS:
            del self._read_at[next(iter(self._read_at))]


@contextlib.contextmanager
def _logging_failure() -> Iterator[None]:
    try:
        yield
    except Exception:  # Runs go on with what this gateway knows.
        log.exception("what is known of programs could not be shared")

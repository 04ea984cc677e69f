"""Saved output, as it comes, for the clients that wait on runs.

A run that this gateway hosts costs no reads: its output is passed on as it is saved. All the other runs that are
being followed here share one query for what has changed, and one for their new output.
"""

from __future__ import annotations

import asyncio
from collections import defaultdict
from collections.abc import AsyncGenerator, Callable, Container, Iterable, Mapping, Sequence
from itertools import islice

from lookahead.core.api import UnknownRun
from lookahead.core.messages import Output
from lookahead.store.base import Batch, Kind, Run
from lookahead.store.postgres import Glance, PostgresStore

PAST_THE_END = 1 << 62  # An offset at which a stream has nothing to give.
_POLL_SECONDS = 0.05
_POLL_SECONDS_A_RUN = 0.0005
_READS_A_SECOND = 100  # For the output of runs that go on elsewhere. Each may need a statement of its own.
_STRAINED_SECONDS, _STRAINED_READS = 0.5, 2  # At full strain, output lags. A run's end is still read at once.
_BUFFER_BYTES = 1 << 20  # A client that falls further behind is served from the store.


def unknown(run: str) -> UnknownRun:
    return UnknownRun(f"there is no run {run}: `lookahead list` shows the runs, and finished ones expire")


class _Follower:
    def __init__(self, offsets: Sequence[int]) -> None:
        self.sent = list(offsets)
        self.base: int | None = None  # Of its run, unless it is reading the store by itself.
        self.news = asyncio.Event()
        self.pieces: list[Output] = []
        self.size = 0
        self.stale = True  # Only the store can say what comes next.

    def look_again(self) -> None:
        self.stale = True
        self.news.set()

    def lacks(self, seen: Glance) -> set[tuple[int, int]]:
        """The stream and offset of each last piece that it has yet to get."""
        streams = enumerate(zip(self.sent, seen.output, strict=True), 1)
        return {(stream, last) for stream, (sent, last) in streams if last is not None and last >= sent}

    def add(self, pieces: Iterable[Output]) -> None:
        for piece in () if self.stale else pieces:
            if self.size < _BUFFER_BYTES:
                self.pieces.append(piece)
                self.size += len(piece.data)
                self.news.set()
        if self.size >= _BUFFER_BYTES:
            self.look_again()


class Followers:
    def __init__(self, store: PostgresStore, hosted: Container[str], strain: Callable[[], float]) -> None:
        """`strain` is as in `permits`."""
        self._store, self._hosted, self._strain = store, hosted, strain
        self._followers: defaultdict[str, set[_Follower]] = defaultdict(set)
        store.on_saved = self._saved

    async def follow(self, run: str, offsets: Sequence[int], base: int | None) -> AsyncGenerator[Output | Run, None]:
        """`base` is that of the run which the offsets are from. Another with its id is not followed in its place."""
        follower = _Follower(offsets)
        sent = follower.sent
        self._followers[run].add(follower)
        try:
            while True:
                follower.news.clear()
                pieces, follower.pieces, follower.size = follower.pieces, [], 0
                last = None
                if follower.stale and not pieces:
                    follower.stale, follower.base = False, None
                    found, pieces, more = await self._store.output(run, sent)
                    if found is None or base not in (None, found.base):
                        raise unknown(run)
                    base = follower.base = found.base
                    if more:
                        follower.look_again()
                    elif found.state not in ("queued", "running"):
                        last = found
                for stream, offset, data in pieces:
                    start = sent[stream - 1]
                    if offset > start:
                        follower.look_again()
                    elif offset + len(data) > start:
                        sent[stream - 1] = offset + len(data)
                        yield Output(stream, start, data[start - offset :])
                if last is not None:
                    yield last
                    return
                if not follower.stale:
                    await follower.news.wait()
        finally:
            self._followers[run].discard(follower)
            if not self._followers[run]:
                del self._followers[run]

    async def poll(self) -> None:
        seen: dict[str, Glance] = {}
        behind: dict[str, None] = {}  # Runs with new output, in the order of their turns.
        while True:
            strain = min(1.0, self._strain())
            pause = _POLL_SECONDS + _POLL_SECONDS_A_RUN * len(seen) + strain * _STRAINED_SECONDS
            reads = _READS_A_SECOND * (_STRAINED_READS / _READS_A_SECOND) ** strain
            await asyncio.sleep(pause)
            # A run that has just come here is looked at once more, for what its last gateway saved.
            away = [run for run in self._followers if run not in self._hosted]
            before, seen = seen, await self._store.glance(away) if away else {}
            due = []
            for run in {*away, *before}:
                now, then = seen.get(run), before.get(run)
                if now is None or (now != then and now.attempt[0] not in ("queued", "running")):
                    due.append(run)
                elif now != then:
                    behind[run] = None
            turns = list(islice(behind, round(pause * reads)))
            for run in due + turns:
                behind.pop(run, None)
            for run in due:
                for follower in self._followers.get(run, ()):
                    follower.look_again()
            await self._read_together([run for run in turns if run not in due], seen)

    async def _read_together(self, runs: Sequence[str], seen: Mapping[str, Glance]) -> None:
        """Give these runs' followers their new output. One that does not get all that was `seen` reads by itself."""
        followers, readers = [], []
        for run in runs:
            for follower in self._followers.get(run, ()):
                if follower.stale or run not in seen or follower.base != seen[run].base:
                    follower.look_again()
                elif lasts := follower.lacks(seen[run]):
                    followers.append((follower, lasts))
                    readers.append((run, seen[run].base, follower.sent.copy()))
        found = await self._store.more_output(readers) if readers else []
        for (follower, lasts), pieces in zip(followers, found, strict=True):
            follower.add(pieces)
            if not lasts <= {piece[:2] for piece in pieces}:
                follower.look_again()

    def _saved(self, batch: Batch) -> None:
        for follower in self._followers.get(batch.run, ()):
            follower.add(Output(int(row.key), row.number, row.data) for row in batch.rows if row.kind == Kind.OUTPUT)
            if batch.ending is not None:
                follower.look_again()

"""Call identity: the key under which a result is started, saved and picked up.

A key is `DIGEST.WRITE.ROUND.K`:

- DIGEST covers what is asked: an HTTP request, or a function and its arguments.
- WRITE numbers the last write to anything that the call reads, or is 0.
- ROUND goes up when the script sleeps between two equal calls, so polls never start together. For a read that
  follows a write, it goes up after anything by which the script may have waited for that write to take effect.
- K counts the earlier calls that share the other three.

A side effect's key is `effect.NUMBER.PLACE`: its number among the run's writes, and the place of the
exchange in its body. The real thread and the shadow each keep a `Ledger`, and so arrive at the same keys.
"""

from __future__ import annotations

from _blake2 import blake2b  # What hashlib exports, without the milliseconds that it takes to load OpenSSL.
from collections.abc import Iterable


def digest(*parts: bytes) -> str:
    state = blake2b(digest_size=16)
    for part in parts:
        state.update(len(part).to_bytes(8, "big"))
        state.update(part)
    return state.hexdigest()


def effect_key(number: int, place: int) -> str:
    return f"effect.{number}.{place}"


def may_be_early(key: str) -> bool:
    """Whether `Ledger` made this key."""
    return key.count(".") == 3


def fences_of(key: str) -> tuple[str, int, int]:
    """The digest, write number and round of a key that `Ledger` made."""
    asked, write, round_, _ = key.split(".")
    return asked, int(write), int(round_)


def _lineage(name: str) -> list[str]:
    """`a/./b/../c` gives ["", "a", "a/c"]: everything that the resource lies inside, then itself."""
    steps: list[str] = []
    for step in name.split("/"):
        if step == "..":
            del steps[-1:]
        elif step not in ("", "."):
            steps.append(step)
    return ["/".join(steps[:length]) for length in range(len(steps) + 1)]


Place = tuple[str, str, str]
"""Where a read is made: its tool, its line, and a name for the calls that led there."""
NOWHERE: Place = "", "", ""


class Rounds:
    """Parts the reads that follow a write. It may have started a job, so they go together only with no wait between.

    A wait is a sleep, other time spent between calls, or a read that may itself be a poll or a long poll: one made
    from another place, or the very same read just before.
    """

    def __init__(self) -> None:
        self.number = 0
        self._is_over = False  # There has been a wait since this round began.
        self._waited_on = 0  # The last write that a wait has followed.
        self._last: tuple[Place, int] | None = None  # The last such read, and the writes before it.
        self._is_surprise = False  # No shadow could foresee the wait.
        self._surprises: dict[str, int] = {}  # By line. After two, one is expected there every time.

    def branch(self) -> Rounds:
        twin = Rounds()
        vars(twin).update(vars(self))
        if self._last:  # The shadow has its own names for calls in progress.
            twin._last = (*self._last[0][:2], ""), self._last[1]
        return twin

    def wait(self, writes: int, surprise: bool = False) -> None:
        if not self.has_waited(writes):
            self._is_over, self._waited_on, self._is_surprise = True, writes, surprise

    def has_waited(self, writes: int) -> bool:
        return self._is_over and self._waited_on >= writes

    def read(self, write: int, writes: int, place: Place, again: bool) -> int:
        """The round of a read that must see `write`, when there have been `writes` in all."""
        tool, line, _ = place
        if self._last and (again or self._last[0] not in (place, (tool, line, ""))):
            self.wait(max(self._last[1], self._waited_on))
        if self._surprises.get(line, 0) > 1:
            self.wait(writes)
        self._last = place, writes
        if write > self._waited_on:
            return 0
        if self._is_surprise:
            self._surprises = {**self._surprises, line: self._surprises.get(line, 0) + 1}
        self.number += self._is_over
        self._is_over = self._is_surprise = False
        return self.number


class Ledger:
    """The counters of one path through a script."""

    def __init__(self) -> None:
        self.writes = 0
        self._written: dict[str, int] = {}  # The last write to exactly this resource.
        self._written_inside: dict[str, int] = {}  # The last write to it or to anything inside it.
        self._pauses = 0
        self.is_paused = False  # Nothing has happened since the last sleep, so another adds nothing.
        self.rounds = Rounds()
        self._last_asked = ""
        self._rounds: dict[str, tuple[int, int]] = {}  # For each digest: its round, and the pauses when last asked.
        self.counts: dict[str, int] = {}  # Occurrences so far, by `DIGEST.WRITE.ROUND`.

    def branch(self) -> Ledger:
        """A ledger that goes on from here without changing this one. It shares `counts`, and must leave it alone."""
        twin = Ledger()
        twin.writes, twin._pauses, twin.counts = self.writes, self._pauses, self.counts
        twin._written, twin._written_inside = dict(self._written), dict(self._written_inside)
        twin._rounds, twin.is_paused, twin._last_asked = dict(self._rounds), self.is_paused, self._last_asked
        twin.rounds = self.rounds.branch()
        return twin

    def write(self, resources: Iterable[str]) -> int:
        """Note a side effect, and return its number."""
        self.writes += 1
        self.is_paused = False
        for resource in resources:
            lineage = _lineage(resource)
            self._written[lineage[-1]] = self.writes
            self._written_inside.update(dict.fromkeys(lineage, self.writes))
        return self.writes

    def pause(self) -> None:
        """Note a sleep."""
        self._pauses += not self.is_paused
        self.is_paused = True
        self.wait()

    def wait(self, surprise: bool = False) -> None:
        """Note that time has passed, in which earlier writes may have taken effect."""
        self.rounds.wait(self.writes, surprise)

    def last_write(self, reads: Iterable[str]) -> int:
        last = 0
        for resource in reads:
            lineage = _lineage(resource)
            last = max(last, self._written_inside.get(lineage[-1], 0), *(self._written.get(n, 0) for n in lineage))
        return last

    def round_of(self, asked: str) -> int | None:
        """None if nothing with this digest has been asked."""
        return self._rounds[asked][0] if asked in self._rounds else None

    def is_poll(self, asked: str) -> bool:
        """Whether asking this now would repeat the last call, or repeat one after a sleep."""
        return asked == self._last_asked or self._rounds.get(asked, (0, self._pauses))[1] != self._pauses

    def series(self, asked: str, reads: Iterable[str], place: Place = NOWHERE) -> str:
        """Note that a call is reached, and return its key without K."""
        round_, pauses = self._rounds.get(asked, (0, self._pauses))
        round_ += pauses != self._pauses
        if write := self.last_write(reads):
            round_ = self.rounds.read(write, self.writes, place, asked == self._last_asked)
        self._rounds[asked], self.is_paused, self._last_asked = (round_, self._pauses), False, asked
        return f"{asked}.{write}.{round_}"

    def next_key(self, asked: str, reads: Iterable[str], place: Place = NOWHERE) -> str:
        """Count one more occurrence of a call that may be prefetched, and return its key."""
        series = self.series(asked, reads, place)
        k = self.counts.get(series, 0)
        self.counts[series] = k + 1
        return f"{series}.{k}"

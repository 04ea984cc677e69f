"""Call identity: the key under which a result is started, saved and picked up.

A key is `DIGEST.WRITE.ROUND.K`:

- DIGEST covers what is asked: an HTTP request, or a function and its arguments.
- WRITE numbers the last write to anything that the call reads, or is 0.
- ROUND goes up when the script sleeps between two equal calls, so polls never start together. For a read that
  follows a write, any sleep since then raises it: the script may be waiting for that write to take effect.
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


class Ledger:
    """The counters of one path through a script."""

    def __init__(self) -> None:
        self.writes = 0
        self._written: dict[str, int] = {}  # The last write to exactly this resource.
        self._written_inside: dict[str, int] = {}  # The last write to it or to anything inside it.
        self._pauses = 0
        self.is_paused = False  # Nothing has happened since the last sleep, so another adds nothing.
        self._last_slept_on = 0  # The last write that a sleep has followed.
        self._rounds: dict[str, tuple[int, int]] = {}  # For each digest: its round, and the pauses when last asked.
        self.counts: dict[str, int] = {}  # Occurrences so far, by `DIGEST.WRITE.ROUND`.

    def branch(self) -> Ledger:
        """A ledger that goes on from here without changing this one. It shares `counts`, and must leave it alone."""
        twin = Ledger()
        twin.writes, twin._pauses, twin.counts = self.writes, self._pauses, self.counts
        twin._written, twin._written_inside = dict(self._written), dict(self._written_inside)
        twin._rounds, twin.is_paused, twin._last_slept_on = dict(self._rounds), self.is_paused, self._last_slept_on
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
        self.is_paused, self._last_slept_on = True, self.writes

    def last_write(self, reads: Iterable[str]) -> int:
        last = 0
        for resource in reads:
            lineage = _lineage(resource)
            last = max(last, self._written_inside.get(lineage[-1], 0), *(self._written.get(n, 0) for n in lineage))
        return last

    def round_of(self, asked: str) -> int | None:
        """None if nothing with this digest has been asked."""
        return self._rounds[asked][0] if asked in self._rounds else None

    def series(self, asked: str, reads: Iterable[str]) -> str:
        """Note that a call is reached, and return its key without K."""
        round_, pauses = self._rounds.get(asked, (0, self._pauses))
        round_ += pauses != self._pauses
        if write := self.last_write(reads):
            round_ = self._pauses if write <= self._last_slept_on else 0
        self._rounds[asked], self.is_paused = (round_, self._pauses), False
        return f"{asked}.{write}.{round_}"

    def next_key(self, asked: str, reads: Iterable[str]) -> str:
        """Count one more occurrence of a call that may be prefetched, and return its key."""
        series = self.series(asked, reads)
        k = self.counts.get(series, 0)
        self.counts[series] = k + 1
        return f"{series}.{k}"

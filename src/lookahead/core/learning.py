"""What is known of a program from its earlier runs, and what one run adds to that. No I/O.

It is about costs and habits, never about calls or results. So losing it costs time, and no answer.
"""

from __future__ import annotations

from collections.abc import Mapping
from typing import Any, NamedTuple, TypeVar

from lookahead.core import wire
from lookahead.core.forms import is_well_formed
from lookahead.core.wire import record

_VERSION = 1
_MOST_OUTCOMES = 40.0
"""Earlier runs count as at most this many outcomes of a branch, so that a run on other data soon has its say."""
_MOST_BRANCHES, _MOST_QUOTAS, _LONGEST_NAME = 512, 64, 100
MOST_PLACES = 512
_CHAINS_FOR_PROOF, _CHAINS_BETWEEN_LOOKS = 3, 16
_FADING = 0.9
"""What is left of a large run's figures after each smaller one."""

Counts = tuple[float, float]
"""How often a branch was taken, and not taken."""
_NOTHING: dict[Any, Any] = {}
_K = TypeVar("_K")
_V = TypeVar("_V")


@record
class Known(NamedTuple):
    """A run is given this at its start. Its dictionaries are never changed in place."""

    runs: int = 0  # That have ended.
    tokens: int = 0  # The most that a recent one consumed under one quota, or 0 if the last did not end well.
    calls: dict[str, int] = _NOTHING  # Likewise, by quota. "" stands for none.
    branches: dict[str, Counts] = _NOTHING
    proofs: dict[int, int] = _NOTHING  # By a place's digest: the runs that only gathered its streams.
    unsafe: tuple[int, ...] = ()  # The places at which some run has acted on a stream.
    chains: int = 0  # The latest runs in a row that had a shadow, which saved them next to nothing.

    @property
    def is_chain(self) -> bool:
        """Whether the next run is taken to have nothing to overlap. Now and then one is not, in case data differ."""
        return self.chains >= _CHAINS_FOR_PROOF and self.chains % _CHAINS_BETWEEN_LOOKS != 0


@record
class Lesson(NamedTuple):
    """Something that one run has shown. A run may give several, of which one has its end."""

    has_ended: bool = False
    tokens: int = 0  # With its end, as in `Known`.
    calls: dict[str, int] = _NOTHING
    branches: dict[str, Counts] = _NOTHING
    safe: tuple[int, ...] = ()
    unsafe: tuple[int, ...] = ()
    was_chain: bool | None = None  # None if it cannot tell.
    gain: float | None = None  # With an end that went well, the seconds by which guesses had put it ahead.


def merged(known: Known, lesson: Lesson) -> Known:
    """Return what is known after a lesson. Whatever that holds, the result stays under 100 KB."""
    if lesson.has_ended:
        tokens, quotas = _most(lesson.tokens, known.tokens), [it for it in lesson.calls if len(it) <= _LONGEST_NAME]
        calls = {quota: _most(lesson.calls[quota], known.calls.get(quota, 0)) for quota in quotas}
        known = known._replace(runs=known.runs + 1, tokens=tokens, calls=_newest({}, calls, _MOST_QUOTAS))
    if lesson.was_chain is not None:
        known = known._replace(chains=known.chains + 1 if lesson.was_chain else 0)
    if lesson.branches:
        known = known._replace(branches=add_counts(known.branches, lesson.branches))
    if lesson.safe:
        proofs = {place: known.proofs.get(place, 0) + 1 for place in lesson.safe}
        known = known._replace(proofs=_newest(known.proofs, proofs, MOST_PLACES))
    if lesson.unsafe:
        known = known._replace(unsafe=tuple(dict.fromkeys((*known.unsafe, *lesson.unsafe)))[:MOST_PLACES])
    return known


def _most(consumed: int, before: int) -> int:
    """Return the most that recent runs have consumed. A run that failed, or consumed nothing, starts that afresh."""
    return consumed and max(consumed, int(_FADING * before))


def add_counts(earlier: Mapping[str, Counts], more: Mapping[str, Counts]) -> dict[str, Counts]:
    """Return the branches' counts with one more run's."""
    sums = {}
    for branch, (yes, no) in more.items():
        if len(branch) <= _LONGEST_NAME and yes >= 0 and no >= 0 and 0 < yes + no < 1e9:
            before = earlier.get(branch, (0, 0))
            yes, no = yes + before[0], no + before[1]
            scale = min(1.0, _MOST_OUTCOMES / (yes + no))
            sums[branch] = yes * scale, no * scale
    return _newest(earlier, sums, _MOST_BRANCHES)


def _newest(old: Mapping[_K, _V], new: Mapping[_K, _V], most: int) -> dict[_K, _V]:
    items = [*(item for item in old.items() if item[0] not in new), *new.items()]
    return dict(items[-most:])


def pack(known: Known) -> bytes:
    return wire.pack((_VERSION, known))


def unpack(data: bytes) -> Known:
    """Return what was packed. Nothing is known from data that is damaged, or of another version."""
    try:
        version, known = wire.unpack(data)
    except (ValueError, TypeError, LookupError):
        return Known()
    return known if version == _VERSION and type(known) is Known and is_well_formed(known) else Known()

"""A run's record as rows, and back."""

from __future__ import annotations

import contextlib
import operator
import zlib
from collections import defaultdict
from collections.abc import Iterable, Sequence
from itertools import accumulate
from typing import Any, NamedTuple

from lookahead.core.messages import Loose, Made, Part, Trail
from lookahead.core.wire import fit, pack, record, unpack
from lookahead.store.base import Kind, Row
from lookahead.store.phrases import PHRASES

_PLAIN, _DEFLATED, _PHRASED = b"\x01", b"\x02", b"\x04"  # A row's first byte names its format.
_WORTH_DEFLATING = range(1 << 6, 1 << 17)  # At up to 40 ms a megabyte, more would hold up its run and the others.
_LEVEL = 6  # A long stream then takes a quarter less than at level 1.
_MOST_INFLATED = 1 << 20  # No release has deflated more. A row comes from a runner, which could make it say anything.
_MOST_GROWTH = 64  # A row that would grow more than so many times is sealed as it is.
_JOINED_BYTES = 96 << 10  # Of the data in a row of several parts, which is then still worth deflating.
_MANY_CUTS = 8
RUNNER_LOST = "its runner was lost or cut off"  # An `error` of a span.


@record
class Span(NamedTuple):
    """One try at one call, in a run's timeline. Times are Unix times on the gateway.

    `fate` is one of:
    - needed: sent once the script had reached it.
    - early: sent as a guess, and then used.
    - unused: a guess that ended well, and that the script never asked for.
    - dropped: a guess that the shadow took back, or that was in flight when the script ended.
    - preempted: a guess that gave way to a needed call.
    - failed: a try that the script never saw, as it was refused, broke or timed out.
    """

    key: str
    tool: str
    line: str
    quota: str | None
    effect: bool
    odds: float  # When it was sent; 1 for a needed call.
    started: float
    ended: float
    needed: float | None  # When the script reached it.
    fate: str
    waited: float  # Seconds that the script waited for its quota.
    behind_guess: bool  # Whether a guess held quota that it waited for.
    saving: float  # Seconds from its last part's arrival until that was saved.
    writes: bool = False  # As in `Call`.
    tokens: int = 0  # What a model's server billed for it: as stated, or else an estimate.
    may_go_on: bool = False  # It was hung up on, and its server is not known to stop work at that.
    error: str = ""  # Such as "HTTP 500" or "read_timeout", if the call did not go well.
    uncached: int = (
        0  # For a guess: at least so many tokens began an earlier prompt too, yet missed the server's cache.
    )
    model: str = ""  # As its request named it.
    usage: tuple[int, ...] = ()  # As `Reader.usage`, if the whole answer came.
    rate_wait: float = 0.0  # The part of `waited` in which a slot was free, and a limit by the minute was not.
    was_held_back: bool = False  # It had been guessed, and its quota had no room to send it early.
    budget_wait: float = 0.0  # Seconds that the script waited for its team's budget. They are not in `waited`.
    limits: tuple[int, ...] = ()  # Its quota's slots and `RATES` at the time, with 0 for none.
    track: tuple[int, ...] = ()  # As in `Need`.


def span_of(made: Made) -> Span:
    (tool, quota, line, writes, _), times = made.call, (made.started, made.ended, made.started)
    span = Span(made.key, tool, line, quota, made.effect, 1.0, *times, "needed", 0.0, False, 0.0, writes)
    return span._replace(error=made.error) if made.error else span


class Place(NamedTuple):
    """Where one of a run's scripts was started."""

    runner: str
    boot: str  # These three are as in `Hello`.
    process: tuple[Any, ...]
    disk: str
    unfinished: tuple[str, ...]  # The calls of which only the start was saved by then.


class Mark(NamedTuple):
    """How much of a run the outside world has seen."""

    intents: int
    printed: int
    logged: int | None = None  # To standard error. Earlier releases did not count it.

    def is_past(self, earlier: Mark) -> bool:
        return self.intents != earlier.intents or self.has_printed_since(earlier)

    def has_printed_since(self, earlier: Mark) -> bool:
        return self.printed != earlier.printed or earlier.logged not in (None, self.logged)


def _encode(value: object) -> bytes:
    data = pack(value)
    if len(data) in _WORTH_DEFLATING:
        # Setting up a large window takes longer than a small row does.
        window = min((len(PHRASES) + len(data)).bit_length(), zlib.MAX_WBITS)
        deflater = zlib.compressobj(_LEVEL, zlib.DEFLATED, -window, window - 7, zdict=PHRASES)
        if len(smaller := deflater.compress(data) + deflater.flush()) < len(data):
            return _PHRASED + smaller
    return _PLAIN + data


def _decode(data: bytes) -> Any:
    if not data.startswith((_PLAIN, _DEFLATED, _PHRASED)):
        raise ValueError("this run was recorded by a newer version of lookahead: upgrade to read it")
    return unpack(data[1:] if data.startswith(_PLAIN) else _inflate(data, _MOST_INFLATED))


def _inflate(data: bytes, most: int) -> bytes:
    """Raises `ValueError` unless a deflated row's data is whole, and stands for at most so many bytes."""
    inflater = zlib.decompressobj(-zlib.MAX_WBITS, PHRASES) if data.startswith(_PHRASED) else zlib.decompressobj()
    with contextlib.suppress(zlib.error):
        inflated = inflater.decompress(data[1:], most)
        if inflater.eof:
            return inflated
    raise ValueError("a row of this run's record is damaged")


def inflated(row: Row) -> Row:
    """Return an equal row that is not compressed by itself, so that it can be compressed together with others."""
    if row.kind != Kind.OUTPUT and row.data.startswith((_DEFLATED, _PHRASED)):
        with contextlib.suppress(ValueError):
            return row._replace(data=_PLAIN + _inflate(row.data, min(_MOST_GROWTH * len(row.data), _MOST_INFLATED)))
    return row


def whole_outcomes(rows: Iterable[Row]) -> set[str]:
    """Return the keys of the side effects whose whole outcome is among these rows."""
    outcomes = Record(row for row in rows if row.kind == Kind.OUTCOME)
    return set(filter(outcomes.whole, outcomes.parts))


def part_row(part: Part, effect: bool, mark: Mark | None = None, span: Span | None = None) -> Row:
    """A call's last part may keep its `span`, so that a result is never saved without one."""
    return _row_of([part], Kind.OUTCOME if effect else Kind.RESULT, mark, span)


def result_rows(parts: Sequence[Part], mark: Mark | None = None, span: Span | None = None) -> list[Row]:
    """Join consecutive parts of a read into few rows. The first keeps the `mark`, and the last the `span`.

    A row has the number of its last part. So two gateways may group one answer differently: a row that the store
    drops as a repeat holds nothing that earlier rows lack.
    """
    groups: list[list[Part]] = []
    size = 0
    for part in parts:
        if not groups or (size and size + len(part.data) > _JOINED_BYTES):
            groups.append([])
            size = 0
        groups[-1].append(part)
        size += len(part.data)
    return [
        _row_of(group, Kind.RESULT, mark if group is groups[0] else None, span if group is groups[-1] else None)
        for group in groups
    ]


def _row_of(parts: Sequence[Part], kind: Kind, mark: Mark | None, span: Span | None) -> Row:
    *before, part = map(_with_sizes, parts)
    more: dict[str, object] = {"span": tuple(span[1:])} if span else {}
    if before:
        more["before"] = [earlier[2:] for earlier in before]
    return Row(kind, part.key, part.number, _encode((mark and tuple(mark), *part[2:], *([more] if more else ()))))


def _with_sizes(part: Part) -> Part:
    """Put a one-tuple of the chunks' sizes in the place of many cuts. Sizes repeat, and so can be compressed."""
    if len(part.cuts) < _MANY_CUTS:
        return part
    sizes: Any = tuple(map(operator.sub, part.cuts, (0, *part.cuts)))
    return part._replace(cuts=(sizes,))


def _with_cuts(part: Part) -> Part:
    sizes: Any = part.cuts and part.cuts[0]
    if not sizes or isinstance(sizes, int):
        return part
    return part._replace(cuts=tuple(accumulate(sizes, initial=0))[1:])  # The 0 refuses texts, whose sums would be huge.


def trail_row(trail: Trail) -> Row:
    return Row(Kind.TRAIL, "", trail.first, _encode(trail.entries))


def loose_row(loose: Loose) -> Row:
    return Row(Kind.LOOSE, str(loose.end), loose.start, b"")


def place_row(epoch: int, place: Place) -> Row:
    return Row(Kind.PLACE, "", epoch, _encode(tuple(place)))


def carrier_row(key: str, born: int, count: int, carrier: Sequence[Any]) -> Row:
    """`count` rises with each of these rows that the script of the epoch `born` writes."""
    return Row(Kind.CARRIER, key, born << 32 | count, _encode(tuple(carrier)))


def last_carrier(rows: Iterable[Row]) -> tuple[int, tuple[Any, ...]]:
    """Return the epoch of the script that wrote the latest of one call's carriers, or 0, and that carrier's fields."""
    row = max((row for row in rows if row.kind == Kind.CARRIER), key=lambda row: row.number, default=None)
    return (row.number >> 32, _decode(row.data)) if row else (0, ())


def timeline_row(epoch: int, number: int, spans: Sequence[Span]) -> Row:
    return Row(Kind.TIMELINE, str(epoch), number, _encode([tuple(span) for span in spans]))


class Record:
    """Everything saved about one run."""

    def __init__(self, rows: Iterable[Row] = ()) -> None:
        """Raises `ValueError` if a row cannot be read."""
        self.trail: list[bytes] = []
        self.parts: dict[str, list[Part]] = {}  # A call's parts in order, which may stop short of its last.
        self.intents: dict[str, int] = {}  # The epoch that sent each side effect, unless it was taken back.
        self.output: dict[int, bytearray] = {1: bytearray(), 2: bytearray()}
        self.timeline: list[Span] = []
        self._kept_spans: list[Span] = []
        self.marks: dict[str, Mark] = {}  # For a stream: the run's mark when its first part was saved.
        self.places: dict[int, Place] = {}  # Of each script, by the epoch that started it.
        self.gone: set[int] = set()  # Those of them that are known to have ended.
        try:
            self._add(rows)
        except (TypeError, LookupError, AttributeError) as error:
            raise ValueError("a row of this run's record is damaged") from error

    def _add(self, rows: Iterable[Row]) -> None:
        by_kind: defaultdict[int, list[Row]] = defaultdict(list)
        for row in sorted(rows, key=lambda row: row.number):
            by_kind[row.kind].append(row)
        for row in by_kind[Kind.TRAIL]:
            self.trail += _decode(row.data)[max(0, len(self.trail) - row.number) :]
        for row in by_kind[Kind.RESULT] + by_kind[Kind.OUTCOME]:
            self._add_parts(row)
        unsent = {(row.key, row.number) for row in by_kind[Kind.UNSENT]}
        self.intents = {row.key: row.number for row in by_kind[Kind.INTENT] if (row.key, row.number) not in unsent}
        for row in by_kind[Kind.OUTPUT]:
            stream = self.output[int(row.key)]
            stream += row.data[len(stream) - row.number :]
        spans = [fit(Span, fields) for row in by_kind[Kind.TIMELINE] for fields in _decode(row.data)]
        # One attempt may leave a guess unused, and a later one use it.
        tries = {(span.key, span.started): span for span in sorted(spans, key=lambda span: span.fate != "unused")}
        self.timeline = sorted(tries.values(), key=lambda span: span.started)
        # These are of calls whose results are saved, and whose gateway was lost before it had saved its timeline.
        self.lost_spans = [span for span in self._kept_spans if (span.key, span.started) not in tries]
        self.places = {row.number: fit(Place, _decode(row.data)) for row in by_kind[Kind.PLACE]}
        self.loose = [Loose(row.number, int(row.key)) for row in by_kind[Kind.LOOSE]]
        self.gone = {row.number for row in by_kind[Kind.GONE]}

    def _add_parts(self, row: Row) -> None:
        parts = self.parts.get(row.key, [])
        if row.number < len(parts) or (parts and parts[-1].last):
            return
        mark, *fields = _decode(row.data)
        more = fields.pop() if type(fields[-1]) is dict else {}
        joined = [*more.get("before", ()), fields]
        if (first := row.number + 1 - len(joined)) > len(parts):
            return
        if "span" in more:
            self._kept_spans.append(fit(Span, (row.key, *more["span"])))
        for number in range(len(parts), row.number + 1):
            parts.append(_with_cuts(fit(Part, (row.key, number, *joined[number - first]))))
        self.parts[row.key] = parts
        if mark:  # Two gateways may each have saved the start.
            mark = fit(Mark, mark)
            self.marks[row.key] = min(self.marks.get(row.key, mark), mark, key=lambda it: (*it[:2], it.logged or 0))

    def whole(self, key: str) -> list[Part] | None:
        """A call's parts, if all of them are saved."""
        parts = self.parts.get(key)
        return parts if parts and parts[-1].last else None

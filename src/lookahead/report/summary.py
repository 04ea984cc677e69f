"""A run's timeline as a few figures."""

from __future__ import annotations

from bisect import bisect
from collections import defaultdict
from collections.abc import Mapping, Sequence
from typing import TYPE_CHECKING, Any, NamedTuple

from lookahead.core import fixed_models
from lookahead.core.limits import PASSED
from lookahead.core.misses import UNFIXED
from lookahead.store.base import Kind
from lookahead.store.headway import Headway

if TYPE_CHECKING:
    from lookahead.store.base import Ending, Run
    from lookahead.store.record import Record, Span


def timeline_rows(run: Run) -> list[Kind]:
    """The rows that `timeline_of` needs."""
    return [Kind.TIMELINE, Kind.TRAIL] if run.own_epochs > 1 else [Kind.TIMELINE]


def timeline_of(record: Record) -> list[Span]:
    """A guess that one attempt left unused was not wasted, if a later attempt took its saved result."""
    if not record.trail:
        return record.timeline
    from lookahead.record.trail import Step, decode

    reached = {entry.key for entry in map(decode, record.trail) if type(entry) is Step}
    reached -= {span.key for span in record.timeline if used(span)}
    taken = {span.key: span for span in record.timeline if span.fate == "unused" and span.key in reached}
    return [
        span._replace(fate="early", needed=span.ended) if taken.get(span.key) is span else span
        for span in record.timeline
    ]


def used(span: Span) -> bool:
    return span.fate in ("needed", "early")


def kind_of(span: Span) -> str:
    """needed, early, wasted or effect."""
    return "wasted" if not used(span) else "effect" if span.effect else span.fate


def length(span: Span) -> float:
    return max(0.0, span.ended - span.started)


def reached_at(span: Span) -> float:
    """When the script came to a call that it used."""
    return span.started if span.needed is None else span.needed


def blocked(span: Span) -> float:
    """How long the script stood still while this call was on its way."""
    if not used(span):
        return 0.0
    return max(0.0, span.ended - max(span.started, reached_at(span)))


def plural(count: int, noun: str) -> str:
    return f"{count} {noun}" + ("" if count == 1 else "es" if noun.endswith("s") else "s")


def limit_passed(ending: Ending | None) -> str:
    """Name the limit at which a script was stopped, as in "its time limit", or return nothing."""
    return f"its {ending.notes[PASSED]} limit" if ending and ending.has_passed_limit else ""


def advice_on_models(notes: Mapping[str, Any], seconds: float) -> tuple[float, str]:
    """If a run has lost over a fifth of its time for want of `fixed_models`, return how much, and what to write."""
    by_host = notes.get(UNFIXED, {})
    if (lost := sum(by_host.values())) <= max(seconds, 0.0) / 5:
        return 0.0, ""
    return lost, (
        "If the script's commands, webhooks and databases change no model there, put this line in lookahead.toml: "
        + printable(fixed_models.line_for(by_host))
    )


def printable(text: str) -> str:
    """Text that comes from a script must not steer a terminal or break a document."""
    if text.isprintable():
        return text
    return "".join(character if character.isprintable() else ascii(character)[1:-1] for character in text)


class Summary(NamedTuple):
    seconds: float
    saved: float  # By how much a plain run would have been longer: see `store.headway`.
    calls: int
    early: int
    wasted: int
    extra: float  # Time in wasted calls over time in used ones: of calls under a quota, or of all if none is.
    of_quota: bool
    tokens: int = 0  # In the model calls that were used,
    extra_tokens: int = 0  # and in those that were not.
    extra_if_cancelled: float | None = None  # As `extra`, if servers did stop work on the calls that were hung up on.
    uncached: int = 0  # Tokens of shared prompts that early calls did not get from their provider's cache.

    @property
    def speedup(self) -> float:
        return 1 + self.saved / self.seconds if self.seconds > 0 else 1.0

    def __str__(self) -> str:
        is_unsure = self.extra_if_cancelled is not None and self.extra - self.extra_if_cancelled >= 0.02
        least = f"{self.extra_if_cancelled:.0%} to " if is_unsure else ""
        tokens = f", {self.extra_tokens / self.tokens:.0%} extra tokens ({self.extra_tokens:,})" if self.tokens else ""
        cache = f"; at least {self.uncached:,} tokens missed the prompt cache" if self.uncached else ""
        return (
            f"{self.seconds:.1f} s, about {self.speedup:.1f}x the speed of a plain run; "
            f"{self.early} of {plural(self.calls, 'call')} prefetched; "
            f"{least}{self.extra:.0%} extra {'model' if self.of_quota else 'call'} time{tokens}{cache}"
        )


def _unseen_seconds(spans: Sequence[Span]) -> float:
    """For how long servers may have worked on after a hang-up, by the calls of the same tool that lasted longer."""
    whole: defaultdict[str, list[float]] = defaultdict(list)
    for span in spans:
        if span.fate != "failed" and not span.may_go_on:
            whole[span.tool].append(length(span))
    for lengths in whole.values():
        lengths.sort()
    unseen = 0.0
    for span in spans:
        if span.may_go_on and not used(span):
            longer = whole[span.tool][bisect(whole[span.tool], length(span)) :]
            unseen += sum(longer) / len(longer) - length(span) if longer else 0.0
    return unseen


def summarise(spans: Sequence[Span], seconds: float) -> Summary:
    consumed = [span for span in spans if used(span)]
    under_quota = [span for span in spans if span.quota]
    paid = under_quota or spans
    useful = sum(length(span) for span in paid if used(span))
    wasted = sum(length(span) for span in paid if not used(span))
    return Summary(
        seconds,
        saved=sum(map(Headway().add, sorted(consumed, key=reached_at))),
        calls=len(consumed),
        early=sum(span.fate == "early" for span in spans),
        wasted=len(spans) - len(consumed),
        extra=(wasted + _unseen_seconds(paid)) / useful if useful else 0.0,
        extra_if_cancelled=wasted / useful if useful else 0.0,
        of_quota=bool(under_quota),
        tokens=sum(span.tokens for span in consumed),
        extra_tokens=sum(span.tokens for span in spans if not used(span)),
        uncached=sum(span.uncached for span in spans),
    )

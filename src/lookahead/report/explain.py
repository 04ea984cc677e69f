"""Where a run lost time or quota, by source line, and what to change."""

from __future__ import annotations

import re
import shlex
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import TYPE_CHECKING, Any, NamedTuple

from lookahead.core import misses
from lookahead.core.quotas import base_of
from lookahead.quota.limit import RATES
from lookahead.report.summary import blocked, length, plural, reached_at, used
from lookahead.transport.routes import MODELS

if TYPE_CHECKING:
    from lookahead.core.settings import Settings
    from lookahead.store.record import Span

HEADINGS = {
    "setting": "Settings that had no effect",
    "queue": "Waits in the queue",
    "unmarked": "Slow calls that are not marked",
    "unseen": "Time that lookahead could not see into",
    "absent": "Calls that no shadow was there to start",
    "stop": "Where lookahead stopped",
    "wrong": "Wrong guesses",
    "ahead": "Reads sent ahead of a write, to find the calls that follow",
    "cut": "Early calls that were unused when the run stopped",
    "failed": "Early calls that failed",
    "cache": "Early calls that missed the prompt cache",
    "quota": "Waits for quota",
    "local": "Local work and sleeps, which run in order",
    "effect": "Side effects, which always run in order",
    "chain": "Calls that came first, needed an earlier result, or lay behind an unlikely branch",
}

_SEQUENTIAL = {"stops": [{"line": "", "reason": "it ran with --sequential", "remedy": "Leave that out.", "count": 1}]}
"""The notes of a run that had no shadow."""

_ROUTE = re.compile(r"[A-Z]+ \S+")  # The tool name of a request made outside any marked function.
_HIDDEN = re.compile(r"\$\w+|\.\.\.$")  # In such a name: the value of a variable, or the end of a long URL.
_FOR_THE_SHADOW = ".early"  # Ends the key of a read whose result the script never gets.
_SLOW_SECONDS = 0.05
_LEAST_QUEUED_SECONDS = 1.0
_NOTABLE_SHARE = 0.1  # Of the run's time.


class Finding(NamedTuple):
    kind: str  # A key of HEADINGS.
    line: str  # FILE:LINE
    seconds: float  # Of waiting; or for wrong guesses and failures, of call time.
    what: str
    remedy: str = ""


def findings(
    spans: Sequence[Span],
    notes: Mapping[str, Any],
    settings: Settings | None = None,
    whole: bool = True,
    resumed: bool = False,
    times: tuple[float, float] = (0.0, 0.0),
    queued: float = 0.0,
) -> list[Finding]:
    """In the order of HEADINGS, and the dearest first under each. `whole` says that the script ran to its end, and
    `times` are those at which it was submitted and ended. It spent `queued` seconds in a cluster's queue.
    """
    if settings and settings.sequential:
        notes = _SEQUENTIAL
    late = [span for span in spans if span.fate == "needed" and not span.effect]
    crowded_out = {span.key for span in spans if span.quota and (span.was_held_back or span.fate == "preempted")}
    missed = [span for span in late if span.key not in crowded_out]
    found = [*_effects(spans, settings), *_waste(spans, whole), *_cache_misses(spans), *_quota(spans, settings)]
    found += _held_back([span for span in late if span.key in crowded_out], spans, settings)
    if queued >= _LEAST_QUEUED_SECONDS:
        found.append(_queue(queued, spans, settings))
    if not resumed:  # The pause between two attempts would pass for work.
        found += [*_local_work(spans), *_unseen(spans, *times, notes.get("script_cpu"))]
    absent = [] if settings and settings.sequential else list(_absent(missed, notes))
    missed = [span for span in missed if span.line not in {finding.line for finding in absent}]
    found += absent
    unmarked = {finding.line for finding in found if finding.kind == "unmarked"}
    limited = notes.get("waste_limited", ())
    stops = _stops_and_chains([span for span in missed if span.quota not in limited], notes.get("stops", ()))
    found += [stop for stop in stops if stop.seconds or stop.line not in unmarked]  # Or it would be said twice.
    if settings:
        found += _idle_settings(spans, settings, bool(unmarked))
    for quota in limited:
        seconds, waited = _waits([span for span in missed if span.quota == quota])
        guesses = f"guesses under the quota {quota}" if quota else "guesses"
        what = f"{guesses} reached the limit on waste; {waited} that did not start early"
        found.append(Finding("stop", "", seconds, what, "To trade more wasted calls for time, raise --max-waste."))
    return sorted(found, key=lambda finding: (list(HEADINGS).index(finding.kind), -finding.seconds))


def _grouped(spans: Iterable[Span], key: Callable[[Span], Any] = lambda s: (s.line, s.tool)) -> Iterable[list[Span]]:
    groups = defaultdict(list)
    for span in spans:
        groups[key(span)].append(span)
    return groups.values()


def _waits(group: Sequence[Span]) -> tuple[float, str]:
    seconds = sum(map(blocked, group))
    return seconds, f"the script waited {seconds:.1f} s for {plural(len(group), 'call')}"


def place_of(line: str) -> tuple[str, int]:
    """The file and number of FILE:LINE. The number is 0 if there is none."""
    file, _, number = line.rpartition(":")
    return (file, int(number)) if number.isdecimal() else (line, 0)


def _absent(missed: list[Span], notes: Mapping[str, Any]) -> Iterator[Finding]:
    """A line is named if most of its late calls came while the shadow was not looking, for whatever cause."""
    for group in _grouped(missed, lambda span: span.line):
        causes = {cause: count for line, cause, count in notes.get("misses", ()) if line == group[0].line}
        if notes.get("has_shadow") is False:
            causes = {misses.UNSUPPORTED: len(group)}
        if causes and 2 * sum(causes.values()) >= len(group):
            what, remedy = misses.EXPLAINED.get(max(causes, key=causes.__getitem__), ("no shadow was looking", ""))
            seconds, waited = _waits(group)
            yield Finding("absent", group[0].line, seconds, f"{group[0].tool}: {waited}; {what}", remedy)


def _unseen(spans: Sequence[Span], began: float, ended: float, cpu: float | None) -> Iterator[Finding]:
    """The run's time in no call, less the script's own work. If that is not known, the time after its last call."""
    free, in_calls = began, 0.0
    for span in sorted(filter(used, spans), key=reached_at):
        in_calls += max(0.0, span.ended + span.saving - max(free, reached_at(span)))
        free = max(free, span.ended + span.saving)
    seconds = ended - free if cpu is None else ended - began - in_calls - cpu
    if seconds >= max(1.0, 2 * _NOTABLE_SHARE * (ended - began)):
        what = (
            f"for {seconds:.1f} s the script was in no call: it {'was queued, computed, ' * (cpu is None)}slept, or "
            "waited for a process, a pipe or a connection whose traffic lookahead cannot see, such as a tool server's"
        )
        remedy = "If it made calls there, put @tool(prefetch=True) on a function that opens its own connection."
        yield Finding("unseen", "", seconds, what, remedy)


def _stops_and_chains(missed: list[Span], stops: Sequence[Mapping[str, Any]]) -> Iterator[Finding]:
    """A call that did not start early is charged to the nearest stop, since the stop that hid it is not recorded.

    With no stop at all, it waited for what it needed.
    """

    def distance(stop: Mapping[str, Any], line: str) -> tuple[bool, int, int]:
        (file, number), (stop_file, stop_number) = place_of(line), place_of(stop["line"])
        return file != stop_file, abs(number - stop_number), -stop["count"]

    charged: list[list[Span]] = [[] for _ in stops]
    for group in _grouped(missed):
        if stops:
            charged[min(range(len(stops)), key=lambda index: distance(stops[index], group[0].line))] += group
        else:
            seconds, waited = _waits(group)
            yield Finding("chain", group[0].line, seconds, f"{group[0].tool}: {waited}")
    for stop, group in zip(stops, charged, strict=True):
        (seconds, waited), remedy = _waits(group), stop["remedy"].rstrip(".")
        cost = f"{waited} that did not start early" if group else "no timed call near it was held up"
        what = stop["reason"].rstrip(".") + f" ({stop['count']} times)" * (stop["count"] > 1) + f"; {cost}"
        yield Finding("stop", stop["line"], seconds, what, remedy[:1].upper() + remedy[1:] + "." * bool(remedy))


def _name_of(route: str) -> str:
    """The tool name of the requests that a mark covers."""
    method, glob = ("POST", MODELS) if route.split()[0] == MODELS else route.split()[:2]
    return f"{method.upper()} {glob}"


def _idle_settings(spans: Sequence[Span], settings: Settings, any_unmarked: bool) -> Iterator[Finding]:
    """Several scripts may share their settings, so one is named only if some call went without what it offers."""
    tools = {span.tool for span in spans}
    for route in settings.routes if any_unmarked else ():
        if _name_of(route) not in tools:
            what = f"no request outside a tool matched the mark {shlex.quote(route)}"
            yield Finding("setting", "", 0.0, what, "If it was meant for a call below, use the mark given there.")
    limited = set(map(base_of, [*settings.quotas, *settings.rates]))
    named = {span.quota for span in spans if span.quota}
    if (idle := sorted(limited - named)) and (free := sorted(named - limited)):
        what = f"no call was under the quota {' or '.join(idle)}, and those under {' and '.join(free)} had no limit"
        yield Finding("setting", "", 0.0, what, "If they are meant to be the same, correct the mark or --quota.")


def _effects(spans: Sequence[Span], settings: Settings | None) -> Iterator[Finding]:
    marks = {_name_of(route) for route in (settings.routes if settings else ())}
    for group in _grouped(span for span in spans if span.effect and used(span)):
        (seconds, waited), first = _waits(group), group[0]
        if seconds < _SLOW_SECONDS * len(group):
            continue
        if first.tool in marks:
            why = "They match the mark, but use a hosted tool, keep state on the server, or have a field that may."
            yield Finding("effect", first.line, seconds, f"{first.tool}: {waited}", why)
        elif _ROUTE.fullmatch(first.tool):
            remedy = (
                f"If the request has no side effect, run with --prefetch {shlex.quote(_HIDDEN.sub('*', first.tool))}, "
                "or put @tool(prefetch=True) on the function that makes it."
            )
            yield Finding("unmarked", first.line, seconds, f"{first.tool}: {waited}", remedy)
        else:
            remedy = "" if first.writes else f"If {first.tool} changes nothing, mark it @tool(prefetch=True)."
            yield Finding("effect", first.line, seconds, f"{first.tool}: {waited}", remedy)


def _local_work(spans: Sequence[Span]) -> Iterator[Finding]:
    """The time in which the script waited for no call, charged to the call that it made next."""
    reached = sorted((span for span in spans if used(span)), key=reached_at)
    if not reached:
        return
    first = free = reached_at(reached[0])
    gaps = defaultdict(list)
    for span in reached:
        if (gap := reached_at(span) - free) >= _SLOW_SECONDS:
            gaps[span.line, span.tool].append(gap)
        free = max(free, reached_at(span), span.ended + span.saving)
    remedy = "If a function there only computes from its arguments, @tool(prefetch=True) runs it early on another core."
    for (line, tool), group in gaps.items():
        if (seconds := sum(group)) >= max(1.0, _NOTABLE_SHARE * (free - first)):
            what = f"{tool}: the script spent {seconds:.1f} s on its way to {plural(len(group), 'call')}"
            yield Finding("local", line, seconds, what, remedy)


def _waste(spans: Sequence[Span], whole: bool) -> Iterator[Finding]:
    unused = [span for span in spans if span.fate in ("unused", "dropped")]
    for group in _grouped(span for span in unused if span.key.endswith(_FOR_THE_SHADOW)):
        seconds = sum(map(length, group))
        what = f"{group[0].tool}: {plural(len(group), 'read')} cost {seconds:.1f} s of call time"
        yield Finding("ahead", group[0].line, seconds, what)
    for group in _grouped(span for span in unused if not span.key.endswith(_FOR_THE_SHADOW)):
        seconds, odds = sum(map(length, group)), sum(span.odds for span in group) / len(group)
        what = (
            f"{group[0].tool}: {plural(len(group), 'early call')} went unused and cost {seconds:.1f} s of call time; "
            f"lookahead had put their odds at {odds:.0%}"
        )
        remedy = "To spend less on guesses, lower --max-waste, or decide the branch above this call sooner."
        yield Finding("wrong" if whole else "cut", group[0].line, seconds, what, remedy if whole else "")
    for group in _grouped(span for span in spans if span.fate == "failed"):
        what = (
            f"{group[0].tool}: the server refused or dropped {plural(len(group), 'early call')}, unseen by the script"
        )
        remedy = 'If the server has a limit, name it in the mark, as in quota="model", and run with --quota model=N.'
        yield Finding("failed", group[0].line, sum(map(length, group)), what, remedy)


def _cache_misses(spans: Sequence[Span]) -> Iterator[Finding]:
    for group in _grouped(span for span in spans if span.uncached):
        what = (
            f"{group[0].tool}: {plural(len(group), 'early call')} began as an earlier prompt had, yet the server read "
            f"nothing from its cache; that is at least {sum(span.uncached for span in group):,} tokens at full price"
        )
        remedy = "Ask for caching in the request, with cache_control or prompt_cache_key. One call then goes ahead."
        yield Finding("cache", group[0].line, sum(map(length, group)), what, remedy)


def _quota(spans: Sequence[Span], settings: Settings | None) -> Iterator[Finding]:
    held_up = (span for span in spans if span.waited >= _SLOW_SECONDS or span.fate == "preempted")
    for group in _grouped(held_up, lambda span: (span.line, span.quota)):
        seconds, preempted = sum(span.waited for span in group), sum(span.fate == "preempted" for span in group)
        limit, remedy = _limit(group[0].quota, group if seconds else spans, settings)
        waited = f"{plural(len(group) - preempted, 'call')} waited {seconds:.1f} s for {limit}"
        gave_way = f"{plural(preempted, 'guess')} gave way to needed calls"
        what = ", and ".join([waited] * (len(group) > preempted) + [gave_way] * bool(preempted))
        yield Finding("quota", group[0].line, seconds, f"{group[0].tool}: {what}", remedy)


def _held_back(late: Sequence[Span], spans: Sequence[Span], settings: Settings | None) -> Iterator[Finding]:
    """Name the calls that the shadow had found, and that would have started early under a larger quota."""
    for group in _grouped(late, lambda span: (span.line, span.quota)):
        (seconds, waited), (limit, remedy) = _waits(group), _limit(group[0].quota, spans, settings)
        what = f"{group[0].tool}: {waited} that could have started early, but had to wait for {limit}"
        yield Finding("quota", group[0].line, seconds, what, remedy)


def _queue(seconds: float, spans: Sequence[Span], settings: Settings | None) -> Finding:
    """The queue does not record why a run stayed in it, so the quota is named if the run then found it full."""
    what = f"it waited {seconds:.1f} s in the queue, where runs stay while a quota or every runner is full"
    held_up = [span for span in spans if span.quota and (span.waited >= _SLOW_SECONDS or span.was_held_back)]
    if not held_up:
        return Finding("queue", "", seconds, what, "Raise the quota, add runners, or submit with a higher --priority.")
    quota = max(held_up, key=lambda span: span.waited).quota
    remedy = f"{_limit(quota, spans, settings)[1]} Or submit with a higher --priority."
    return Finding("queue", "", seconds, f"{what}; once it ran, it found the quota {quota} full", remedy)


def _limit(quota: str | None, spans: Sequence[Span], settings: Settings | None) -> tuple[str, str]:
    """Name the limit of a quota that these calls waited for, or all of them if none waited, and say how to raise it."""
    name, waits = quota or "NAME", [span for span in spans if span.quota == quota and span.waited >= _SLOW_SECONDS]
    is_rate = 2 * sum(span.rate_wait for span in waits) > sum(span.waited for span in waits)
    given = zip(settings.rates.get(name, ()) if settings else (), RATES, strict=False)
    rates = {kind: count for count, kind in given if count}
    has_slots = not rates or bool(settings and name in settings.quotas)
    limits, forms = [], []
    if has_slots and not (is_rate and rates):
        limits.append("a slot")
        forms.append("N")
    if rates and (is_rate or not (has_slots and waits)):
        counts = (f"{count:,} {kind.replace('_', ' ')}" for kind, count in rates.items())
        limits.append(f"the rate of {' or '.join(counts)} a minute")
        forms += [f"N{RATES[kind]}" for kind in rates]
    limit = " or ".join(limits) + (f" under the quota {quota}" if quota else "")
    return limit, f"Raise --quota {name}={','.join(forms)}, if the server allows more."

"""Where a run lost time or quota, by source line, and what to change."""

from __future__ import annotations

import re
import shlex
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from itertools import accumulate
from typing import TYPE_CHECKING, Any, NamedTuple

from lookahead.core import fixed_models, misses
from lookahead.core.identity import is_stored
from lookahead.core.quotas import base_of, rated
from lookahead.quota.limit import RATES
from lookahead.report.summary import advice_on_models, blocked, length, plural, reached_at, used
from lookahead.store.record import RUNNER_LOST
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
    "limit": "Limits on guessing",
    "wrong": "Wrong guesses",
    "ahead": "Reads sent ahead of a write, to find the calls that follow",
    "cut": "Early calls that were unused when the run stopped",
    "failed": "Early calls that failed",
    "lost": "Calls that were lost with a runner",
    "budget": "Waits for the team's budget",
    "cache": "Early calls that missed the prompt cache",
    "quota": "Waits for quota",
    "server": "Waits for a server that refused or failed calls",
    "cores": "Waits for a core",
    "local": "Local work and sleeps, which run in order",
    "order": "Calls that had to keep their place",
    "unrecorded": "Late calls whose cause is not known",
    "effect": "Side effects, which always run in order",
    "chain": "Calls that came first, needed an earlier result, or lay behind an unlikely branch",
}

_CALL_TIME = ("wrong", "ahead", "cut", "failed", "lost", "cache")
"""The kinds whose seconds the script did not wait for."""
_KINDS = {
    **dict.fromkeys((misses.FIRST, misses.CHAIN, misses.UNLIKELY, misses.EFFECT, misses.COMPUTING), "chain"),
    **dict.fromkeys((misses.TIED, misses.CARRIED, misses.NO_SAMPLE), "chain"),
    **dict.fromkeys((misses.VARIES, misses.LANES_WRONG, misses.NOT_FOR_LANES, misses.LANES_BEHIND), "stop"),
    **dict.fromkeys((misses.UNKNOWN, misses.UNFORESEEN), "unrecorded"),
    **dict.fromkeys((misses.PACED, misses.WRITE, misses.SERVER, misses.FILES, misses.SIDE_BY_SIDE), "order"),
    misses.UNPROVED: "order",
    **dict.fromkeys((misses.UNKNOWABLE, misses.LIBRARY, misses.MISMATCH), "stop"),
    **dict.fromkeys((misses.WINDOW, misses.LANES, misses.NO_ROOM, misses.HELD, misses.NARROW, misses.QUICK), "limit"),
}
"""The kind of finding for each cause of a late call. Any other cause is of the kind "absent"."""

_NOT_CLOSED = "it cannot start early, since it makes no HTTP request and uses more than its arguments and constants"
_CLOSE_IT = "Make its request over HTTP, or have it use only its arguments and constants."

_ROUTE = re.compile(r"[A-Z]+ \S+")  # The tool name of a request made outside any marked function.
_HIDDEN = re.compile(r"\$\w+|\.\.\.$")  # In such a name: the value of a variable, or the end of a long URL.
_WRITING = re.compile(
    r"hook|callback|(?<![a-z])(notify|send|create|update|delete|remove|cancel|submit|publish|upload|trigger)(?![a-z])"
)
_READING = re.compile(
    r"[/:_](completions|embed|embeddings|rerank|(stream)?generatecontent|predict|infer|classify|moderations|translate"
    r"|search|lookup|retrieve|converse|ask)/?$|^/(v1/(messages|responses)|(api/|v[12]/)?(chat|generate))$"
)
"""The ends of paths to which a POST only asks. A "query" may be SQL that writes, and "/search/index" stores."""
_READING_NAME = re.compile(r"(ask|get|fetch|read|search|look_?up|find|list|retrieve|embed|classify|llm)(_(?!or_)|$)")
_FOR_THE_SHADOW = ".early"  # Ends the key of a read whose result the script never gets.
_OWN_FAULTS = {f"HTTP {status}" for status in (400, 401, 403, 404, 410, 422, 500, 502)}
"""Errors that seldom mean a limit."""
_SURE = 0.99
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
    """Return the findings of each kind together, with what the script waited longest for first.

    `whole` says that the script ran to its end, and `times` are those at which it was submitted and ended. It spent
    `queued` seconds in a cluster's queue.
    """
    settings = settings and _as_they_were(settings, spans)
    late = [span for span in spans if span.fate == "needed" and not span.effect]
    crowded_out = _crowded_out(spans)
    missed = [span for span in late if span.key not in crowded_out]
    found = [*_effects(spans, settings), *_waste(spans, whole), *_cache_misses(spans), *_quota(spans, settings)]
    found += _held_back([span for span in late if span.key in crowded_out], spans, settings)
    found += _budget(spans)
    if queued >= _LEAST_QUEUED_SECONDS:
        found.append(_queue(queued, spans, settings))
    if not resumed:  # The pause between two attempts would pass for work.
        cpu = notes.get("script_cpu")
        work = None if cpu is None else cpu + notes.get("adopted", 0.0)  # The script may wait for a fork's work.
        stalled = notes.get("core_wait", 0.0)
        found += [*_local_work(spans, work, stalled), *_unseen(spans, *times, work and work + stalled)]
        found += _core_wait(stalled, times[1] - times[0] - queued)
    if settings and settings.sequential:
        seconds, waited = _waits(missed)
        found.append(Finding("stop", "", seconds, f"it ran with --sequential; {waited}", "Leave that out."))
    elif notes.get("has_shadow") is False:
        found += _all_alike(missed, "absent", misses.EXPLAINED[misses.UNSUPPORTED][0])
    else:
        found += _all_alike((span for span in missed if not span.key), "stop", _NOT_CLOSED, _CLOSE_IT)
        found += _late_calls([span for span in missed if span.key], spans, notes, settings)
    lost, advice = advice_on_models(notes, times[1] - times[0] - queued)
    if advice:
        found.append(Finding("order", "", lost, f"model calls waited {lost:.1f} s behind side effects", advice))
    if settings:
        found += _idle_settings(spans, settings)
    return _dearest_first(found)


def _as_they_were(settings: Settings, spans: Sequence[Span]) -> Settings:
    """A cluster's quotas may have been changed since the run, whose spans say what they were."""
    by_wait = sorted(spans, key=lambda span: span.waited)  # A quota may have changed, so the longest wait tells.
    limits = {span.quota: span.limits for span in by_wait if span.quota and span.limits}
    slots = {**settings.quotas, **{name: sizes[0] for name, sizes in limits.items()}}
    rates = {**settings.rates, **{name: rated(*(size or None for size in sizes[1:])) for name, sizes in limits.items()}}
    return settings._replace(
        routes=fixed_models.split(settings.routes)[1],
        quotas={name: size for name, size in slots.items() if size},
        rates={name: sizes for name, sizes in rates.items() if any(sizes)},
    )


def _dearest_first(found: list[Finding]) -> list[Finding]:
    """Sort by waiting. A setting with no effect comes before all, as it may be behind the rest, and waste after."""
    dearest = dict.fromkeys(HEADINGS, 0.0)
    for finding in found:
        dearest[finding.kind] = max(dearest[finding.kind], finding.seconds)
    kinds = sorted(dearest, key=lambda kind: (kind != "setting", kind in _CALL_TIME, -dearest[kind]))
    return sorted(found, key=lambda finding: (kinds.index(finding.kind), -finding.seconds))


def _grouped(spans: Iterable[Span], key: Callable[[Span], Any] = lambda s: (s.line, s.tool)) -> Iterable[list[Span]]:
    groups = defaultdict(list)
    for span in spans:
        groups[key(span)].append(span)
    return groups.values()


def _waits(group: Sequence[Span]) -> tuple[float, str]:
    seconds = sum(map(blocked, group))
    return seconds, _waited(seconds, len(group))


def _waited(seconds: float, calls: int) -> str:
    return f"the script waited {seconds:.1f} s for {plural(calls, 'call')}"


def place_of(line: str) -> tuple[str, int]:
    """The file and number of FILE:LINE. The number is 0 if there is none."""
    file, _, number = line.rpartition(":")
    return (file, int(number)) if number.isdecimal() else (line, 0)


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
            "waited for a core, or for a process or a connection whose traffic lookahead cannot see, as a tool server's"
        )
        remedy = (
            "A command, an MCP tool or a gRPC method that only reads can be marked, as by --prefetch 'command wc *', "
            "'mcp search' or 'grpc /shop.Catalog/Get'. Make other calls over HTTP from the script's own process."
        )
        yield Finding("unseen", "", seconds, what, remedy)


def _core_wait(seconds: float, whole: float) -> Iterator[Finding]:
    if seconds >= max(1.0, _NOTABLE_SHARE * whole):
        what = f"for {seconds:.1f} s the script was ready to run, but its machine's cores were all in use"
        yield Finding("cores", "", seconds, what, "Add cores or runners, or run less beside it.")


def _crowded_out(spans: Sequence[Span]) -> set[str]:
    """Return the keys of the guesses for which their quota had no room."""
    return {span.key for span in spans if span.quota and (span.was_held_back or span.fate == "preempted")}


def _all_alike(missed: Iterable[Span], kind: str, why: str, remedy: str = "") -> Iterator[Finding]:
    for group in _grouped(missed):
        seconds, waited = _waits(group)
        yield Finding(kind, group[0].line, seconds, f"{group[0].tool}: {waited}; {why}", remedy)


def _late_calls(
    missed: list[Span], spans: Sequence[Span], notes: Mapping[str, Any], settings: Settings | None
) -> Iterator[Finding]:
    """Report the causes that the agent recorded (see `agent/causes.py`). None is inferred where it recorded none."""
    by_line = {group[0].line: group for group in _grouped((s for s in spans if not s.effect), lambda s: s.line)}
    recorded = [misses.Miss(*row) for row in notes.get("misses", ()) if row[0] in by_line]
    hidden_by: defaultdict[misses.Stop, list[misses.Miss]] = defaultdict(list)
    for miss in recorded:
        there = by_line[miss.line]
        early = sum(span.fate == "early" for span in there)
        if miss.seconds is not None and miss.seconds < _SLOW_SECONDS:
            continue
        if miss.cause == misses.STOPPED:
            hidden_by[miss.stop_line, miss.reason, miss.remedy].append(miss)
        elif miss.cause == misses.HELD:
            yield from _held_by_gateway(miss, there, spans, notes, settings)
        elif miss.cause in (misses.LIBRARY, misses.TIED) and early > 2 * miss.calls:
            yield _as_recorded(miss, there)._replace(remedy="")  # Most of its calls were early all the same.
        elif miss.cause in misses.ONLY_LANES and early and notes.get("lane_hits") == 0:  # So passes can, too.
            yield _as_recorded(miss._replace(cause=misses.UNKNOWN), there)
        else:
            yield _as_recorded(miss, there)
    requests = {(span.line, span.tool) for span in spans if span.effect and _ROUTE.fullmatch(span.tool)}
    writes = {line for line, tool in requests if not _looks_like_read(tool)}
    reads = {line for line, _ in requests} - writes
    for (line, reason, remedy), hidden in hidden_by.items():
        is_safe = line in reads if "prefetch=True" in remedy else line not in writes
        stop = line, reason, remedy if is_safe else ""
        seconds, lines = sum(miss.seconds or 0.0 for miss in hidden), " and ".join(miss.line for miss in hidden)
        yield _stop(stop, seconds, f"; {_waited(seconds, sum(miss.calls for miss in hidden))} behind it, at {lines}")

    explained = {miss.line for miss in recorded}
    others = [span for span in missed if span.line not in explained and blocked(span) >= _SLOW_SECONDS]
    yield from _all_alike(others, "unrecorded", "causes are saved as a script ends, for that attempt's main process")
    for noted in notes.get("stops", ()):
        stop = noted["line"], noted["reason"], noted["remedy"]
        if stop not in hidden_by and (others or not noted["line"]):  # Otherwise it is known to have hidden no call.
            yield _stop(stop, 0.0, "")._replace(remedy="")


def _as_recorded(miss: misses.Miss, there: Sequence[Span]) -> Finding:
    """`there` are the spans of its line."""
    seconds = miss.calls * max(map(blocked, there)) if miss.seconds is None else miss.seconds
    why, remedy = misses.EXPLAINED.get(miss.cause, (miss.cause, ""))
    what = f"{_tools_awaited(there)}: {_waited(seconds, miss.calls)}; {why}"
    return Finding(_KINDS.get(miss.cause, "absent"), miss.line, seconds, what, remedy)


def _tools_awaited(there: Sequence[Span]) -> str:
    """A cause is recorded for a line, and a framework may call several tools from one."""
    return " or ".join(dict.fromkeys(span.tool for span in there if span.fate == "needed")) or there[0].tool


def _stop(stop: misses.Stop, seconds: float, cost: str) -> Finding:
    line, reason, remedy = stop[0], stop[1].rstrip("."), stop[2].rstrip(".")
    return Finding("stop", line, seconds, reason + cost, remedy[:1].upper() + remedy[1:] + "." * bool(remedy))


def _held_by_gateway(
    miss: misses.Miss, there: list[Span], spans: Sequence[Span], notes: Mapping[str, Any], settings: Settings | None
) -> Iterator[Finding]:
    """Name the limit that kept back guesses which the shadow had asked for in good time."""
    quota, crowded_out = there[0].quota, _crowded_out(there)
    reported = [span for span in there if span.fate == "needed" and span.key in crowded_out]  # By `_held_back`.
    seconds, calls = (miss.seconds or 0.0) - sum(blocked(s) + s.waited for s in reported), miss.calls - len(reported)
    if calls <= 0 or seconds < _SLOW_SECONDS:
        return
    what = f"{there[0].tool}: {_waited(seconds, calls)} that the shadow had found"
    failed_early = {span.key for span in there if span.fate == "failed"}
    if settings and base_of(quota or "") in settings.cancellable and all(is_stored(span.key) for span in there):
        why = "a cancellable quota starts no guess whose answer is stored, which a hang-up would leave there"
        remedy = "If nothing refers to the stored answers, send store=False. Or leave out --cancellable."
        yield Finding("limit", miss.line, seconds, f"{what}; {why}", remedy)
    elif 2 * sum(span.fate == "needed" and bool(span.error) and span.key in failed_early for span in there) > calls:
        why = "they failed early too, and the script is given an error only by a try at its own time"
        yield Finding("server", miss.line, seconds, f"{what}; {why}")
    elif any(span.budget_wait >= _LEAST_QUEUED_SECONDS for span in there):
        yield Finding("budget", miss.line, seconds, f"{what}; the team's budget had no room for guesses")
    elif quota in notes.get("waste_limited", ()):
        remedy = "To trade more wasted calls for time, raise --max-waste."
        yield Finding("limit", miss.line, seconds, f"{what}; guesses had reached the limit on waste", remedy)
    elif 2 * len(reported) > calls or _was_filled(quota, spans, settings):
        kind, limit, remedy = _limit(quota, spans, settings)
        yield Finding(kind, miss.line, seconds, f"{what}, but that had to wait for {limit}", remedy)
    elif quota in notes.get("allowance_limited", ()):
        why = "the allowance was used up: a run may have only so many unconfirmed calls and tokens out at once"
        remedy = "The allowance grows with each hit, and starts wide once the same code has run to its end."
        yield Finding("limit", miss.line, seconds, f"{what}; {why}", remedy)
    else:
        yield _as_recorded(miss._replace(calls=calls, seconds=seconds), there)


def _was_filled(quota: str | None, spans: Sequence[Span], settings: Settings | None) -> bool:
    """Tell whether the run had to wait for a quota's rate, or ever took all the slots that its settings give it."""
    under = [span for span in spans if span.quota == quota]
    changes = sorted([*((span.started, 1) for span in under), *((span.ended, -1) for span in under)])
    slots = settings.quotas.get(quota or "") if settings else None
    most = max(accumulate(change for _, change in changes))
    return any(span.rate_wait for span in under) or bool(slots and most >= slots)


def _name_of(route: str) -> str:
    """The tool name of the requests that a mark covers."""
    method, glob = ("POST", MODELS) if route.split()[0] == MODELS else route.split()[:2]
    return f"{method.upper()} {glob}"


def _idle_settings(spans: Sequence[Span], settings: Settings) -> Iterator[Finding]:
    """Several scripts may share their settings, so one is named only if some call went without what it offers."""
    tools = {span.tool for span in spans}
    marks = set(map(_name_of, settings.routes))
    slow = {span.tool for span in spans if span.effect and blocked(span) >= _SLOW_SECONDS}
    any_unmarked = any(_ROUTE.fullmatch(tool) and not _WRITING.search(tool.lower()) for tool in slow - marks)
    for route in settings.routes if any_unmarked else ():
        if _name_of(route) not in tools:
            what = f"no request outside a tool matched the mark {shlex.quote(route)}"
            yield Finding("setting", "", 0.0, what, "If it was meant for a call below, correct its spelling.")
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
        elif _ROUTE.fullmatch(first.tool) and not _looks_like_read(first.tool):
            yield Finding("effect", first.line, seconds, f"{first.tool}: {waited}; it has no mark, and may write")
        elif _ROUTE.fullmatch(first.tool):
            remedy = (
                f"If the request has no side effect, run with --prefetch {shlex.quote(_HIDDEN.sub('*', first.tool))}, "
                "or put @tool(prefetch=True) on the function that makes it."
            )
            yield Finding("unmarked", first.line, seconds, f"{first.tool}: {waited}", remedy)
        else:
            may_mark = not first.writes and _is_named_as_read(first.tool)
            remedy = f"If {first.tool} changes nothing, mark it @tool(prefetch=True)." if may_mark else ""
            yield Finding("effect", first.line, seconds, f"{first.tool}: {waited}", remedy)


def _looks_like_read(route: str) -> bool:
    """Tell whether to suggest a mark for "METHOD URL". A write that is marked would be sent on a guess."""
    method, url = route.lower().split()
    path = url.split("://")[-1].partition("/")[2]
    if _WRITING.search(url):
        return False
    return method in ("get", "head") or (method == "post" and bool(_READING.search(f"/{path}")))


def _is_named_as_read(tool: str) -> bool:
    """Tell whether to suggest `prefetch=True` for a function, whose author has marked it as a side effect."""
    name = tool.lower().rpartition(".")[2]
    return bool(_READING_NAME.match(name)) and not (_WRITING.search(name) or "_and_" in name)


def _local_work(spans: Sequence[Span], cpu: float | None, stalled: float) -> Iterator[Finding]:
    """The time in which the script waited for no call, charged to the call that it made next.

    None is reported if the `stalled` seconds, in which it waited for a core, can account for most of it.
    """
    reached = sorted((span for span in spans if used(span)), key=reached_at)
    if not reached:
        return
    first = free = reached_at(reached[0])
    gaps = defaultdict(list)
    for span in reached:
        if (gap := reached_at(span) - free) >= _SLOW_SECONDS:
            gaps[span.line, span.tool].append(gap)
        free = max(free, reached_at(span), span.ended + span.saving)
    remedy = "If a function there only computes from its arguments, @tool(pure=True) runs it early on another core."
    for (line, tool), group in gaps.items():
        if (seconds := sum(group)) >= max(1.0, _NOTABLE_SHARE * (free - first), stalled * 1.5):
            what = f"{tool}: the script spent {seconds:.1f} s on its way to {plural(len(group), 'call')}"
            if cpu is not None and cpu < seconds / 2:
                yield Finding("local", line, seconds, f"{what}, mostly asleep or waiting, and not computing")
            else:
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
        if odds > _SURE:  # No branch was guessed, so a lower limit on waste would not have stopped them.
            remedy = "A wait, a write or news had made them stale, or the script built other requests than the shadow."
        yield Finding("wrong" if whole else "cut", group[0].line, seconds, what, remedy if whole else "")
    for group in _grouped(span for span in spans if span.fate == "failed" and span.error == RUNNER_LOST):
        what = f"{group[0].tool}: its runner was lost or cut off during {plural(len(group), 'call')}"
        yield Finding("lost", group[0].line, sum(map(length, group)), what)
    for group in _grouped(span for span in spans if span.fate == "failed" and span.error != RUNNER_LOST):
        calls, is_command = plural(len(group), "early call"), group[0].tool.startswith("command ")
        fate = f"{calls} gave no result that could be kept" if is_command else f"the server refused or dropped {calls}"
        what = f"{group[0].tool}: {fate}, unseen by the script"
        errors = {span.error for span in group} - {""}
        what += f" ({', '.join(sorted(errors))})" * bool(errors)
        if is_command or (errors and errors <= _OWN_FAULTS):
            remedy = ""
        elif quota := group[0].quota:
            remedy = f"If the server has a limit, run with that as --quota {quota}=N."
        else:
            remedy = (
                'If the server has a limit, name it in the mark, as in quota="model", and run with --quota model=N.'
            )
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
        kind, limit, remedy = _limit(group[0].quota, group if seconds else spans, settings)
        waited = f"{plural(len(group) - preempted, 'call')} waited {seconds:.1f} s for {limit}"
        gave_way = f"{plural(preempted, 'guess')} gave way to needed calls"
        what = ", and ".join([waited] * (len(group) > preempted) + [gave_way] * bool(preempted))
        yield Finding(kind, group[0].line, seconds, f"{group[0].tool}: {what}", remedy)


def _budget(spans: Sequence[Span]) -> Iterator[Finding]:
    for group in _grouped(span for span in spans if span.budget_wait >= _LEAST_QUEUED_SECONDS):
        seconds = sum(span.budget_wait for span in group)
        what = f"{group[0].tool}: {plural(len(group), 'call')} waited {seconds:.1f} s for the team's budget"
        yield Finding("budget", group[0].line, seconds, what, "An operator can raise that with `cluster team set`.")


def _held_back(late: Sequence[Span], spans: Sequence[Span], settings: Settings | None) -> Iterator[Finding]:
    """Name the calls that the shadow had found, and that would have started early under a larger quota."""
    for group in _grouped(late, lambda span: (span.line, span.quota)):
        (seconds, waited), (kind, limit, remedy) = _waits(group), _limit(group[0].quota, spans, settings)
        what = f"{group[0].tool}: {waited} that could have started early, but had to wait for {limit}"
        yield Finding(kind, group[0].line, seconds, what, remedy)


def _queue(seconds: float, spans: Sequence[Span], settings: Settings | None) -> Finding:
    """The queue does not record why a run stayed in it, so the quota is named if the run then found it full."""
    what = f"it waited {seconds:.1f} s in the queue, where runs stay while a quota or every runner is full"
    if any(span.budget_wait >= _LEAST_QUEUED_SECONDS for span in spans):
        return Finding("queue", "", seconds, f"{what}, or their team's budget is spent, as this run found it")
    held_up = [span for span in spans if span.quota and (span.waited >= _SLOW_SECONDS or span.was_held_back)]
    if not held_up:
        remedy = "Raise the quota, add runners, or submit with a higher --priority."
        return Finding("queue", "", seconds, f"{what}, or their team's budget is spent", remedy)
    quota = max(held_up, key=lambda span: span.waited).quota
    remedy = f"{_limit(quota, spans, settings).remedy} Or submit with a higher --priority."
    return Finding("queue", "", seconds, f"{what}; once it ran, it found the quota {quota} full", remedy)


class _Limit(NamedTuple):
    kind: str
    name: str
    remedy: str


def _limit(quota: str | None, spans: Sequence[Span], settings: Settings | None) -> _Limit:
    """Name the limit of a quota that these calls waited for, or all of them if none waited, and say how to raise it."""
    name, waits = quota or "NAME", [span for span in spans if span.quota == quota and span.waited >= _SLOW_SECONDS]
    if settings and base_of(name) not in map(base_of, [*settings.quotas, *settings.rates]):
        if waits and all(span.effect for span in waits):
            return _Limit("order", "early lookups to leave its server, or for a pause after a refusal to end", "")
        return _Limit("server", "room at its server, where no quota is set: lookahead slows down after a refusal", "")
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
    return _Limit("quota", limit, f"Raise --quota {name}={','.join(forms)}, if the server allows more.")

"""What later passes need not do again, and what they must.

A library call that has led to calls is run again only once one of their answers is new. Until then a pass just counts
those calls. That takes a library whose requests follow from its arguments. One that keeps state, such as a checkpointer
or a chat's history, gives itself away by building another first request than before, and that one is never sent:

- `STATEFUL`: an earlier pass may have left something behind, so from now on each pass gets a fresh process.
- `CHAINED`: it happened in a fresh process too, or the request quotes what only an earlier call was given. So the call
  waits until earlier calls of its object have ended.
"""

from __future__ import annotations

import re
from collections.abc import Callable
from typing import Any, NamedTuple

from lookahead.shadow import memory
from lookahead.shadow.heap import MISSING
from lookahead.shadow.iteration import GENERATORS
from lookahead.shadow.occurrences import reach
from lookahead.shadow.state import CHAIN, CHAINED, STATEFUL, Expected, Reached, S, Site
from lookahead.shadow.values import ABSTRACT, ATOMS, NEVER, Unknown, identity
from lookahead.shadow.worlds import is_known


class _Run(NamedTuple):
    calls: list[Reached]
    keys: list[str]  # One for each of those.
    value: Any  # `MISSING` if some had no answer.


_WORDS = re.compile(rb"(?<=')[A-Za-z][\w ,.?!:-]{11,80}")  # The start of a string, which JSON leaves as it is.
_have_ended: set[int] = set()  # Objects of which a call has come to its end in this process.
_runs: dict[str, _Run] = {}
_results: dict[str, tuple[str, Any]] = {}  # By site: the name and value of its first call in an earlier pass.


def needs_check(site: Site, owner: int) -> bool:
    """Whether to build its request again, once, because a call of its object has ended since it was first built."""
    return owner in _have_ended and f"{site.id} checked" not in S.facts.weights and S.stand_ins is None


def through(name: str, site: Site, owner: int, arguments: Any, run: Callable[[], Any]) -> Any:
    """`run()`, or what it gave the last time. `owner` stands for the object that is called."""
    weight = S.facts.weights.get(site.id)
    if S.murky is not None or (S.stand_ins is not None and weight not in (CHAIN, STATEFUL, CHAINED)):
        return run()
    nth = S.occurrences[name] = S.occurrences.get(name, 0) + 1
    name = f"{name}#{nth}"
    if S.stand_ins is not None:  # A trial would feed an agent the answers of other conversations.
        value, S.replaying = _runs[name].value if name in _runs else MISSING, False
        return Unknown(NEVER) if value is MISSING else value
    waits, earlier_arguments = S.unfinished_on.get(owner, (0, None))
    if weight == CHAINED and waits:
        S.note_call()
        S.wakes.add(waits)
        return Unknown(waits)
    is_check = needs_check(site, owner) and name in S.facts.asks and not S.replaying
    if weight in (STATEFUL, CHAINED):
        S.is_last, S.oldest_change = True, -1
    earlier = None if S.replaying or S.recalled or is_check or weight in (STATEFUL, CHAINED) else _runs.get(name)
    if earlier and not _has_news(earlier):
        value = _count_again(name, earlier)
    else:
        foreign = _words_only_in(earlier_arguments, arguments) if waits and not S.body else b""
        expected, calls = Expected(name, site, foreign), len(S.trace)
        value = _observe(name, None if weight == CHAINED or S.replaying else expected, run)
        if type(value) is not Unknown and len(S.trace) > calls:
            _have_ended.add(owner)
        elif is_lazy(value):
            S.lazy[identity(value)] = value, expected
    if is_check:
        S.weigh(f"{site.id} checked", "alike")
    if type(value) is Unknown:
        S.unfinished_on[owner] = value.deps, arguments
    return value


def is_lazy(value: Any) -> bool:
    """Whether a call that gives this has yet to do its work."""
    return type(value) in GENERATORS or hasattr(type(value), "__await__")


def _words_only_in(earlier: Any, arguments: Any) -> bytes:
    own = memory.text_of(arguments)
    return max((words for words in _WORDS.findall(memory.text_of(earlier)) if words not in own), key=len, default=b"")


def _has_news(run: _Run) -> bool:
    return any(call.key is None and key in S.facts.results for call, key in zip(run.calls, run.keys, strict=True))


def _count_again(name: str, run: _Run) -> Any:
    waits, first = 0, len(S.reached)
    for call in run.calls:
        reached = reach(call.asked, call.call, call.reads, place=call.place)
        waits |= 0 if reached.key else reached.deps
    if S.reached[first:] != run.keys or (run.value is MISSING and not waits):  # The path to it has changed.
        del _runs[name]
        S.deferred = True
    elif not waits:
        return run.value
    if S.body:
        S.body.waits |= waits
    S.wakes.add(waits)
    return Unknown(waits or S.pending(name))


def _observe(name: str, expected: Expected | None, run: Callable[[], Any]) -> Any:
    traced, reached, born, guard = len(S.trace), len(S.reached), len(S.born), S.guard
    others = S.doubts, len(S.raised), len(S.redo or ()), S.replaying or S.recalled is not None
    outer, S.oldest_change = S.oldest_change, born
    if expected:
        S.expected = (*S.expected, expected)
    try:
        value = run()
    except Exception:
        is_new = expected in S.expected and name in S.facts.asks  # An earlier pass got as far as a request.
        if expected and is_new and S.facts.weights.get(expected.site.id) != STATEFUL:
            S.distrust(expected.site, STATEFUL)
        raise
    finally:
        is_clean, S.oldest_change = S.oldest_change >= born, min(outer, S.oldest_change)
        S.expected = tuple(one for one in S.expected if one is not expected)
    calls, keys = S.trace[traced:], [key for key in S.reached[reached:] if "." in key]
    if not is_clean or S.guard != guard or others != (S.doubts, len(S.raised), len(S.redo or ()), False):
        return value
    waits = 0
    for call in calls:
        waits |= 0 if call.key else call.deps
    if calls and len(calls) == len(keys):
        if type(value) is Unknown and waits and not value.deps & ~waits:
            _runs[name] = _Run(calls, keys, MISSING)
        elif not waits and type(value) not in ABSTRACT and not hasattr(type(value), "__next__") and _is_data(value):
            _runs[name] = _Run(calls, keys, value)
            S.born.pop(identity(value), None)  # It serves later passes, so changes to it must be undone.
    return value


def _is_data(value: Any) -> bool:
    """Whether a pass that uses it leaves it as it was. A stream or a response that is read does not."""
    return is_known(value) and not any(hasattr(type(value), name) for name in ("close", "aclose", "__aiter__"))


def _is_small_array(value: Any) -> bool:
    """The type is asked first, since some objects make up any attribute."""
    size = getattr(value, "nbytes", None) if hasattr(type(value), "nbytes") else None
    return type(size) is int and size < 100_000


def check_result(site: Site, function: Any, args: tuple[Any, ...], kwargs: dict[str, Any], value: Any) -> None:
    """A site's first call in a pass gives what it gave in the last, unless it has state out of sight, as in C."""
    S.checked.add(site.id)
    result = value if type(value) in ATOMS else memory.dumps(value) if _is_small_array(value) else MISSING
    if result is MISSING or result != result or S.stand_ins is not None:
        return
    name = memory.fingerprint(function, args, kwargs)
    earlier_name, earlier = _results.setdefault(site.id, (name, result))
    if name == earlier_name and result != earlier and ATOMS.issuperset(map(type, args)):
        S.distrust(site, STATEFUL)

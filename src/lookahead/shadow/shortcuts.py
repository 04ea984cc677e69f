"""Skipping functions that do nothing but make one call, such as the wrapper around a model. They are most of a pass.

What a function did in one pass it will do in the next, since later passes only know more. So if it met no
unknown branch and made only simple stores, the next pass need only count its call, redo those and take its value.
"""

from __future__ import annotations

import contextlib
import functools
import marshal
from collections import Counter
from collections.abc import Callable
from typing import Any

from lookahead.shadow import memory, redo, stand_ins
from lookahead.shadow.guesses import labels
from lookahead.shadow.heap import MISSING, fresh
from lookahead.shadow.native import note_blocked_call
from lookahead.shadow.occurrences import place_here, reach
from lookahead.shadow.processes.protocol import UNNAMED
from lookahead.shadow.state import Change, Reached, S
from lookahead.shadow.tools import WORTH_CALLING, unlikely_call
from lookahead.shadow.values import ABSTRACT, ATOMS, Args, Kwargs, Split, Unknown, identity
from lookahead.shadow.worlds import Survey, by_case

Invoke = Callable[[Args, Kwargs], Any]
Kept = tuple[Callable[[], Any], list[Change]]
_FEW_CASES, _MOST_OTHERS = 4, 4
_firsts: dict[Any, Reached] = {}
_waiting: dict[Any, tuple[bool, list[Change]]] = {}
"""Those that give an Unknown while their call has no result, and if that may lead to another call, such as a retry."""
_values: dict[Any, Kept] = {}
_blocked: dict[Any, tuple[bool, bool, list[Change]]] = {}
"""Those that cannot make their call for an unknown argument, if it has a quota, and if it asks a model."""
_lenders: dict[tuple[str, str], Kept] = {}
"""By function and key: values that a trial may use for other calls, to save parsing a stand-in."""
_examples: dict[tuple[str, str], Reached | None] = {}
"""By function and place: the call that it has been seen to make, if it has got so far."""
_askers: set[tuple[str, str]] = set()
"""Functions, with their call sites, that have waited for an argument to make their call."""
_storeless: set[tuple[str, str]] = set()
"""Functions, with their call sites, that store nothing while their call has no result."""
_hopes: dict[Any, int] = {}
"""What those that give an Unknown will give if their request succeeds."""
_simplicity: Counter[str] = Counter()
"""By function: its runs that did nothing but make one call, less the others."""


def serves(routine: str) -> bool:
    return _simplicity[routine] > -_MOST_OTHERS


def note_run(routine: str, is_simple: bool) -> None:
    _simplicity[routine] += _MOST_OTHERS if is_simple else -1


def through(routine: str, function: Any, invoke: Invoke, args: Args, kwargs: Kwargs) -> Any:
    """`invoke(args, kwargs)`, or what it gave the last time."""
    run = functools.partial(invoke, args, kwargs)
    if S.replaying or S.body or S.inherited_reads() != ():
        return run()
    if S.odds() < WORTH_CALLING:
        return unlikely_call() if (routine, S.stack[-1].id) in _storeless else run()
    values, deps = [*args, *kwargs.values()], 0
    for index, value in enumerate(values):
        if type(value) in ATOMS:
            continue
        is_phrase = type(value) is Unknown and type(value.about) is labels.Phrase and index < len(args)
        if is_phrase:
            S.drawn += [piece.site for piece in value.about.pieces if type(piece) is labels.Field]
        if is_phrase and (texts := labels.texts_of(value)) is not None and (routine, S.stack[-1].id) in _askers:
            return _for_each_case(routine, function, invoke, (*args[:index], texts, *args[index + 1 :]), kwargs, index)
        if type(value) is Unknown and value.valid is None:
            values[index], deps = ..., deps | value.deps
        elif type(value) is Split and index < len(args) and _is_worth_parting(routine, value):
            return _for_each_case(routine, function, invoke, args, kwargs, index)
        elif (found := Survey(value)).dark or found.cuts:
            return run()
    name: Any = routine, S.stack[-1].id, memory.call_name(function, values, kwargs)
    if deps:
        if name not in _blocked:
            return _observe(name, deps, run)
        has_quota, is_model, changes = _blocked[name]
        note_blocked_call(deps, 0, is_model)
        S.foreseen += S.odds() * has_quota
        redo.again(changes, deps)
        return _awaited(name, deps)
    if S.murky is not None:
        return run()
    # Equal arguments may meet other globals, so each occurrence is run once for itself.
    nth = S.occurrences[name] = S.occurrences.get(name, 0) + 1
    S.counted.append(name)
    name += (nth,)
    first = _firsts.get(name)
    if S.stand_ins and not first and (value := _skip_nonsense(name, function, values)) is not MISSING:
        return value
    if not first:
        return _observe(name, 0, run)
    reached = reach(first.asked, first.call, first.reads, place=first.place)
    if reached.key is None and name in _waiting:
        may_ask_again, changes = _waiting[name]
        S.wakes.update([reached.deps] * may_ask_again)
        redo.again(changes, reached.deps)
        return _awaited(name, reached.deps)
    if kept := _values.get((name, reached.key)):
        redo.again(kept[1], 0)
        return kept[0]()
    if S.stand_ins and reached.key and (value := _borrow(routine, reached.key)) is not MISSING:
        return value
    S.recalled = S.trace.pop()
    try:
        return _observe(name, 0, run)
    finally:
        S.recalled = None


def _awaited(name: Any, deps: int) -> Unknown:
    value = Unknown(deps)
    value.hope = _hopes.get(name)
    return value


def _is_worth_parting(routine: str, value: Split) -> bool:
    """Whether to go by the argument's few cases, each of which can be skipped. A side effect must not count twice."""
    cases = [one for mask, one in value.cases if mask & S.guard]
    is_simple = len(cases) <= _FEW_CASES and all(type(one) in (str, Unknown) for one in cases)
    return is_simple and (routine, place_here()) in _examples


def _for_each_case(routine: str, function: Any, invoke: Invoke, args: Args, kwargs: Kwargs, index: int) -> Any:
    before, split, after = args[:index], args[index], args[index + 1 :]
    return by_case(
        split.cases, split.deps, lambda one: through(routine, function, invoke, (*before, one, *after), kwargs)
    )


def _skip_nonsense(name: Any, function: Any, values: list[Any]) -> Any:
    """A call that quotes a stand-in will never be made, so a trial does not build it."""
    routine = name[0]
    if (where := (routine, place_here())) not in _examples:
        return MISSING
    if not stand_ins.is_quoted_in(memory.text_of(function, values)):
        return MISSING
    stand_ins.nonsense.add(asked := f"nonsense{hash(name):x}")
    if not (example := _examples[where]):
        S.note_call()
        return Unknown(S.pending(asked))
    reached = reach(asked, example.call, example.reads, place=example.place)
    if reached.key is None:
        return Unknown(reached.deps)
    if (value := _borrow(routine, reached.key)) is MISSING:
        S.trace.pop()
    return value


def _borrow(routine: str, key: str) -> Any:
    if not (kept := _lenders.get((routine, stand_ins.source_of(key)))):
        return MISSING
    if not stand_ins.is_taken_from(value := kept[0](), stand_ins.source_of(key)):
        return MISSING
    redo.again(kept[1], 0)
    return fresh(stand_ins.altered(value, key))


def _observe(name: Any, deps: int, run: Callable[[], Any]) -> Any:
    if S.stand_ins is not None:  # What a trial knows may be false.
        return run()
    traced, blocked, foreseen, born, guard = len(S.trace), S.blocked, S.foreseen, len(S.born), S.guard
    others = S.doubts, len(S.raised), S.draw_count()
    outer, S.oldest_change = S.oldest_change, born
    outer_touched, S.touched = S.touched, 0
    changes: list[Change] = []
    outer_changes, S.redo = S.redo, changes
    try:
        value = run()
    finally:
        S.redo = outer_changes
        if outer_changes is not None:
            outer_changes += changes
        is_clean = S.oldest_change >= born
        S.oldest_change = min(outer, S.oldest_change)
        touched, S.touched = S.touched, S.touched | outer_touched
    is_simple = is_clean and S.guard == guard and others == (S.doubts, len(S.raised), S.draw_count())
    if calls_made := len(S.trace) - traced + S.blocked - blocked:
        note_run(name[0], is_simple and calls_made == 1)
    if not is_simple:
        return value
    waits = value.deps if type(value) is Unknown else 0
    if touched & ~waits or not redo.waits_only_on(changes, waits or -1):  # A later pass may see more to change.
        return value
    if type(value) is Unknown and value.hope is not None:
        _hopes[name] = value.hope
    calls, blocked = S.trace[traced:], S.blocked - blocked
    if deps and not calls and blocked == 1 and type(value) is Unknown and value.deps == deps:
        _blocked[name] = S.foreseen > foreseen, S.reached[-1] == UNNAMED, changes
        _examples.setdefault((name[0], place_here()), None)
        _askers.add(name[:2])
    elif not deps and len(calls) == 1 and not blocked:
        first = _firsts[name] = _examples[name[0], place_here()] = calls[0]
        if first.key is None and type(value) is Unknown and value.deps == first.deps:
            _waiting[name] = first.deps in S.wakes, changes
            if not changes:
                _storeless.add(name[:2])
        elif first.key and type(value) not in ABSTRACT:
            _keep(name, first.key, value, changes)
    return value


def _keep(name: Any, key: str, value: Any, changes: list[Change]) -> None:
    if type(value) in ATOMS or any(value is kept for kept in S.last_recalled):
        _values[name, key] = (lambda: value), changes
    elif identity(value) in S.born:
        with contextlib.suppress(ValueError):
            data = marshal.dumps(value)
            _values[name, key] = (lambda: fresh(marshal.loads(data))), changes
    if (name, key) in _values and all(redo.is_namespace(owner) for _, owner, *_ in changes):
        _lenders[name[0], key] = _values[name, key]

"""Going on in the interpreter with the built-in iterators that the script had made before the snapshot."""

from __future__ import annotations

import functools
import itertools
from collections.abc import Callable, Iterator
from typing import Any

from lookahead.shadow.calls import call
from lookahead.shadow.heap import MISSING, fresh
from lookahead.shadow.iteration import iterate, takeovers
from lookahead.shadow.live.frames import fields
from lookahead.shadow.models import iterators, recipes
from lookahead.shadow.models.registry import model
from lookahead.shadow.state import S
from lookahead.shadow.values import Maybe, Rest, identity


class Unfinished:
    """A call of the script's function that a built-in iterator is waiting on. The iterator has lost its item."""

    def __init__(self, is_of: Callable[[Any], bool], finish: Callable[[], Any], item: Any) -> None:
        self.is_of, self.finish, self.item = is_of, finish, item


def _resumed(function: Any, source: Any, /, spread: bool = False) -> tuple[Any, Any]:
    """The function and the source, such that the unfinished call, if it is of this function, comes first."""
    unfinished = next((one for one in S.unfinished if one.is_of(function)), None)
    if unfinished is None:
        return function, source
    S.unfinished.remove(unfinished)
    pending = [unfinished.finish]
    first = () if spread else unfinished.item
    resumed = _Stage(lambda *args: pending.pop()() if pending else call(function, args, {}))
    return resumed, iterators.chain([[first], source])


def _resumed_rows(function: Any, rows: Any) -> tuple[Any, Any]:
    return _resumed(function, rows, spread=True)


class _Stage:
    def __init__(self, run: Callable[..., Any]) -> None:
        self.run = run


model((_Stage, "__call__"))(lambda stage, *args: stage.run(*args))


def _takes_over(*kinds: Any) -> Callable[[Callable[[Any], Any]], None]:
    def register(take: Callable[[Any], Any]) -> None:
        for kind in filter(None, kinds):
            takeovers[kind] = lambda live: fresh(take(live))

    return register


@_takes_over(map)
def _map(live: Any) -> Any:
    function, *sources = live.__reduce__()[1]
    return iterators.starmap(*_resumed_rows(function, fresh(iterators.zip_(*sources))))


@_takes_over(itertools.chain)
def _chain(live: Any) -> Any:
    sources, active = fields(live, "oo")
    return iterators.chain(iterators.chain([[active or ()], sources or ()]))


@_takes_over(itertools.islice)
def _islice(live: Any) -> Any:
    source, following, stop, step, count = fields(live, "onnnn")
    return call(recipes.islice, (source or (), following - count, None if stop < 0 else max(0, stop - count), step), {})


@_takes_over(itertools.takewhile)
def _takewhile(live: Any) -> Any:
    predicate, source, has_stopped = fields(live, "oon")
    return call(recipes.takewhile, _resumed(predicate, () if has_stopped else source), {})


@_takes_over(itertools.dropwhile)
def _dropwhile(live: Any) -> Any:
    predicate, source, has_begun = fields(live, "oon")
    return call(recipes.dropwhile, (*_resumed(predicate, source), not has_begun), {})


@_takes_over(itertools.accumulate)
def _accumulate(live: Any) -> Any:
    total, source, function, initial = fields(live, "oooo")
    function, source = _resumed(function, source)
    if initial is not None:
        return call(recipes.accumulate, (source, function), {"initial": initial})
    return call(recipes.accumulate_on, (source, function, total, total is not None), {})


@_takes_over(itertools.pairwise)
def _pairwise(live: Any) -> Any:
    source, last = fields(live, "oo")
    return call(recipes.pairwise, (source or (), last, last is not None), {})


@_takes_over(getattr(itertools, "batched", None))
def _batched(live: Any) -> Any:
    source, size = fields(live, "on")
    return call(recipes.batched, (source or (), size), {})


_takes_over(filter)(lambda live: iterators.filter_(*_resumed(*live.__reduce__()[1])))
_takes_over(enumerate)(lambda live: iterators.enumerate_(*live.__reduce__()[1]))
_takes_over(zip)(lambda live: iterators.zip_(*live.__reduce__()[1]))
_takes_over(itertools.starmap)(lambda live: iterators.starmap(*_resumed_rows(*fields(live, "oo"))))
_takes_over(itertools.filterfalse)(lambda live: call(recipes.filterfalse, _resumed(*fields(live, "oo")), {}))


_TEE_CELLS, _INT = 57, 0xFFFFFFFF


@_takes_over(type(itertools.tee(())[0]))
def _tee(live: Any) -> Iterator[Any]:
    """What other branches have read lies in linked blocks. All branches share what is read from here on."""
    block, start = fields(live, "on")
    while block:
        source, count, block, *items = fields(block, "ono" + "o" * _TEE_CELLS)
        yield from items[start & _INT : count & _INT]
        start = 0
    items, read = S.twins.setdefault(~identity(source), (iterate(source), []))
    for place in itertools.count():
        read += itertools.islice(items, place == len(read))
        if place == len(read):
            return
        yield read[place]


class _Groups:
    """What a `groupby` shares with the group that it handed out last."""

    def __init__(self, live: Any) -> None:
        source, key, self._label, _, held = fields(live, "ooooo")
        key, source = _resumed(key, source)
        self._groups = iterators.groupby(iterators.chain([[] if held is None else [held], source]), key)

    @classmethod
    def of(cls, live: Any) -> _Groups:
        name = -identity(live)
        if name not in S.twins:
            S.twins[name] = live, cls(live)
        groups: _Groups = S.twins[name][1]
        return groups

    @functools.cached_property
    def _first(self) -> tuple[Any, list[Any]]:
        """What is left of the group that was handed out, and the group after it if that had to be read."""
        first = next(self._groups, MISSING)
        if first is MISSING or type(first) is Rest:
            return ([], []) if first is MISSING else ([first], [first])
        label, items = first.value if type(first) is Maybe else first
        return (items, []) if self._label is not None and label == self._label else ([], [first])

    def current(self) -> Iterator[Any]:
        yield from iterate(self._first[0])

    def later(self) -> Iterator[Any]:
        yield from self._first[1]
        for group in self._groups:  # noqa: UP028  (`yield from` would close it when a loop breaks.)
            yield group


_takes_over(itertools.groupby)(lambda live: _Groups.of(live).later())
_takes_over(type(next(itertools.groupby("a"))[1]))(lambda live: _Groups.of(fields(live, "o")[0]).current())

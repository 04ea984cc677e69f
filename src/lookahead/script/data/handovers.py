"""Queues, events and locks that a body shares with other threads or tasks.

Their state after a call holds the others' doings, which replay repeats. So the body's own are noted as it does them.
"""

from __future__ import annotations

from _thread import RLock
from _weakref import ref
from contextlib import suppress
from functools import partial

from lookahead.core.errors import Unsaveable
from lookahead.script.data import state
from lookahead.script.data.images import repeat_steps
from lookahead.script.data.paths import ATOMS, peek
from lookahead.script.data.roles import role_of
from lookahead.script.threads.strands import wrap

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable, Iterator
    from typing import Any

    from lookahead.script.data.reach import Reach

_HOOKS = "_put", "_get", "task_done", "set", "clear"
_CHANGES = "put", "put_nowait", "get", "get_nowait", "task_done", "set", "clear", "set_result", "set_exception"
_PATIENCE = 10.0  # Seconds for a full queue's reader to make room on replay.


class _Tally:
    def __init__(self, is_at_work: Callable[[], bool], thing: Any) -> None:
        self.is_at_work, self.identity = is_at_work, id(thing)
        self.steps: list[tuple[str, Any]] = []
        for base in type(thing).__mro__[:-1]:
            _hook(base)
        _tallies.add(ref(self, _tallies.discard))


_tallies: set[ref[_Tally]] = set()
_hooked: set[type] = set()
_hooking = RLock()


def watchers(reach: Reach, is_at_work: Callable[[], bool] | None) -> Iterator[tuple[object, tuple[state.Kind, Any]]]:
    """`is_at_work` tells whether the thread that calls it works for the body. It is None once the body has begun."""
    for identity, thing in reach.handovers.items():
        kind = type(thing)
        if is_at_work and not vars(kind).keys().isdisjoint(_HOOKS):
            yield identity, (state.Kind(partial(_Tally, is_at_work), _steps, repeat_steps), thing)
            continue
        halves = [name for name in ("acquire", "release") if reach.names(name)]
        for name in *filter(reach.names, _CHANGES), *halves * (len(halves) == 1):
            if hasattr(kind, name):
                yield identity, (state.UNSEEN, f"{kind.__name__}.{name}")


def _hook(kind: type) -> None:
    """Only a script whose tools reach such an object pays for this."""
    with _hooking:
        for name in vars(kind).keys() & _HOOKS if kind not in _hooked else ():
            wrap(kind, name)(partial(_note, name))
        _hooked.add(kind)


def _note(name: str, method: Any, thing: Any, *item: Any) -> Any:
    result = method(thing, *item)
    for reference in _tallies.copy():
        if (tally := reference()) and tally.identity == id(thing) and tally.is_at_work():
            tally.steps.append((name, item[0] if item else result))
    return result


def _steps(thing: Any, tally: _Tally) -> list[tuple[Any, ...]] | None:
    """A key or a connection that it took from a queue and put back has only gone to the end."""
    steps: list[tuple[Any, ...]] = []
    taken: list[int] = []
    unfinished = 0
    for name, item in tally.steps:
        if name == "_get":
            taken.append(id(item))
        elif name == "_put" and id(item) in taken and (type(item) in ATOMS or role_of(type(item)).opaque):
            taken.remove(id(item))
            steps.append((_rotate,))
            unfinished += 1
        elif name == "task_done" and unfinished:
            unfinished -= 1
        else:
            steps.append((_put, item) if name == "_put" else (_call, name))
    if taken:
        raise Unsaveable("took an item from a queue that other threads or tasks may use")
    return steps or None


def _put(queue: Any, item: Any) -> None:
    queue.put(item, timeout=_PATIENCE) if hasattr(queue, "mutex") else queue.put_nowait(item)


def _rotate(queue: Any) -> None:
    with suppress(AttributeError):  # A stack or a heap is as it was.
        peek(queue, "queue" if hasattr(queue, "mutex") else "_queue").rotate(-1)


def _call(thing: Any, name: str) -> None:
    getattr(thing, name)()

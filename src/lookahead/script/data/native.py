"""State that is kept in C: arrays, data frames, iterators, and any other object of an extension."""

from __future__ import annotations

import gc
import io
import sys
from types import BuiltinFunctionType, FunctionType, GeneratorType, ModuleType

from lookahead.core.errors import Unsaveable
from lookahead.script.data import wholes
from lookahead.script.data.budget import cost_of_bytes
from lookahead.script.data.bytecode import names_in
from lookahead.script.data.paths import (
    ATOMS,
    FIELD,
    built_in,
    defines,
    fields_of,
    is_a,
    is_array,
    sources_of,
    words,
)
from lookahead.script.data.state import Kind

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

    from lookahead.script.data.watch import Watch

_ALONE = 3  # The references to a base that has one view, as `as_view` counts them.
_MOST_STEPS = 10_000_000
_PURE = frozenset("builtins itertools json _json math operator _operator re string textwrap".split())
_IMPURE = frozenset("breakpoint eval exec input open print".split())


def _buffer_look(thing: Any) -> tuple[Any, bytes]:
    form = (thing.shape, getattr(thing, "dtype", None)) if hasattr(thing, "shape") else None
    return form, thing.tobytes() if hasattr(thing, "tobytes") else bytes(thing)


def _buffer_change(thing: Any, before: tuple[Any, bytes]) -> object:
    now = _buffer_look(thing)
    if now[0] and now[0][1] != before[0][1]:
        raise Unsaveable("changed the type of an array's items")
    return None if now == before else (now[0] and now[0][0], len(now[1]), wholes.patches_between(before[1], now[1]))


def _buffer_apply(thing: Any, change: tuple[Any, int, list[tuple[int, bytes]]]) -> None:
    data = wholes.patched(_buffer_look(thing)[1], *change[1:])
    if is_a(thing, memoryview):
        thing.cast("B")[:] = data
    elif change[0] is None:
        thing[:] = type(thing)(thing.typecode, data) if hasattr(thing, "typecode") else data
    else:
        if thing.shape != change[0]:
            thing.resize(change[0], refcheck=False)
        thing[...] = sys.modules["numpy"].frombuffer(data, thing.dtype).reshape(change[0])


def as_view(view: Any, watch: Watch) -> Any:
    """As from `__reduce__`, for an array that shares the memory of one which the script has, or may have."""
    base, reach = view.base, watch.reach
    for _, other in list(reach.special.values()):
        if is_array(other) and other.base is base:
            reach.link(base, other, (FIELD, "base"), visit=False)
    is_worth_saving = sys.getrefcount(base) > _ALONE and base.nbytes <= max(4 * view.nbytes, 1 << 20)
    if view.dtype.hasobject or not base.flags.forc or not (reach.has_found(base) or is_worth_saving):
        return NotImplemented
    start = view.__array_interface__["data"][0] - base.__array_interface__["data"][0]
    return _view, (base, (view.shape, view.dtype), (start, view.strides), view.flags.writeable)


def _view(base: Any, form: tuple[Any, ...], place: tuple[Any, ...], is_writeable: bool) -> Any:
    view = sys.modules["numpy"].ndarray(*form, base, *place)
    view.flags.writeable &= is_writeable
    return view


def _cells_change(array: Any, before: list[Any]) -> list[tuple[int, Any]] | None:
    cells = zip(array.flat, before, strict=True)
    return [(place, now) for place, (now, was) in enumerate(cells) if now is not was] or None


def _cells_apply(array: Any, change: list[tuple[int, Any]]) -> None:
    for place, value in change:
        array[sys.modules["numpy"].unravel_index(place, array.shape)] = value


def _sealed_look(thing: Any) -> object:
    if hasattr(thing, "ag_frame"):
        frame = None if thing.ag_running else thing.ag_frame
        return frame and (frame.f_lasti, list(map(id, frame.f_locals.values())))
    return thing.copy().digest(*[16][thing.digest_size > 0 :]) if hasattr(thing, "hexdigest") else words(thing)


def _sealed_change(thing: Any, before: object) -> None:
    if _sealed_look(thing) != before:
        raise Unsaveable(f"changed a {type(thing).__name__}, whose state cannot be saved")


def _place(iterator: Any, depth: int = 0) -> Any:
    """How far it has come, in terms that are the same in every attempt."""
    kind = built_in(type(iterator))
    if kind is object or depth > 50:
        return [value for value in fields_of(iterator) if type(value) in ATOMS]
    if kind is GeneratorType:
        frame = iterator.gi_frame
        if frame is None:
            return None
        own = frame.f_lasti, [repr(value) for value in frame.f_locals.values() if type(value) in ATOMS - {object}]
        return own, [_place(one, depth + 1) for one in sources_of(iterator)]
    if defines(kind, "__length_hint__") and kind.__name__ != "repeat":
        return iterator.__length_hint__()
    if issubclass(kind, io.IOBase | io.TextIOWrapper):
        return _file_place(iterator)
    inner = [_place(one, depth + 1) for one in sources_of(iterator)]
    if kind.__name__ in ("count", "repeat"):
        return repr(iterator).rpartition(",")[2] if kind.__name__ == "repeat" else repr(iterator)
    if kind.__module__ == "itertools" or kind is enumerate:
        return [word for word in words(iterator) if word < 1 << 20], inner  # Larger words may be addresses.
    return getattr(iterator, "line_num", None), inner


def _file_place(file: Any) -> Any:
    if file.closed or not file.seekable():
        return None
    try:
        return file.tell()
    except OSError:  # A text file in the middle of a loop. Its structure holds the place in the decoded block.
        return file.buffer.tell(), [word for word in words(file) if 1 < word < 1 << 14]


def _is_pure(thing: Any, depth: int = 0) -> bool:
    """Whether advancing or calling it only computes, so that replay may do that again."""
    kind = type(thing)
    if kind in ATOMS or kind in (list, dict, set, frozenset) or is_a(thing, io.IOBase):
        return thing is not sys.stdin
    if kind is GeneratorType or kind is FunctionType:
        frame = getattr(thing, "gi_frame", None)
        if kind is GeneratorType and frame is None:
            return False  # Its code's globals are out of reach, so it is judged before the call.
        code, names = (frame.f_code, frame.f_globals) if frame else (thing.__code__, thing.__globals__)
        used = names_in(code)
        held = [*frame.f_locals.values(), *sources_of(thing)] if frame else [*(thing.__closure__ or ())]
        held += [names[name] for name in used if name in names and names[name] is not thing]
        return depth < 8 and _IMPURE.isdisjoint(used) and all(_is_pure(one, depth + 1) for one in held)
    if kind is ModuleType:
        return thing.__name__ in _PURE
    if kind is BuiltinFunctionType or kind is type:
        return (thing.__module__ or type(thing.__self__).__module__) in _PURE and thing.__name__ not in _IMPURE
    if kind.__module__ not in (*_PURE, "_csv", "_collections"):
        return False
    return depth < 8 and all(_is_pure(one, depth + 1) for one in gc.get_referents(thing) if one is not kind)


def _iterator_change(iterator: Any, before: tuple[Any, bool]) -> tuple[Any] | None:
    if getattr(iterator, "gi_running", False) or (now := _place(iterator)) == before[0]:
        return None
    if not before[1]:
        raise Unsaveable("advanced a generator of the script's that does more than compute")
    return (now,)


def _iterator_apply(iterator: Any, change: tuple[Any]) -> None:
    (place,) = change
    if isinstance(iterator, io.IOBase) and not isinstance(place, tuple):
        iterator.close() if place is None else iterator.seek(place)
        return
    for _ in range(_MOST_STEPS):
        if _place(iterator) == place:
            return
        if next(iterator, _iterator_apply) is _iterator_apply and _place(iterator) != place:
            break
    raise ValueError("the iterator does not pass the place where it was left")


def _iterator_look(iterator: Any) -> tuple[Any, bool]:
    if getattr(iterator, "gi_running", False):  # It is the one that calls the tool.
        return None, False
    return _place(iterator), hasattr(iterator, "__length_hint__") or _is_pure(iterator)


BUFFER = Kind(_buffer_look, _buffer_change, _buffer_apply)
CELLS = Kind(lambda array: list(array.flat), _cells_change, _cells_apply)
SEALED = Kind(_sealed_look, _sealed_change, None)
ITERATOR = Kind(_iterator_look, _iterator_change, _iterator_apply, is_place=True)


def kind_of(thing: Any) -> tuple[Kind, float]:
    """How to watch it, and what that costs, in items."""
    kind = type(thing)
    if defines(kind, "__next__"):
        is_known = kind.__module__ in (*_PURE, "_csv") or defines(kind, "__length_hint__") or is_a(thing, io.IOBase)
        return ITERATOR if is_known else SEALED, 0
    if defines(kind, "ag_frame") or defines(kind, "hexdigest"):
        return SEALED, 0
    if defines(kind, "__array_interface__") and defines(kind, "flat"):
        if thing.dtype.kind == "O":
            return CELLS, thing.size * 2
        if not thing.dtype.hasobject and not defines(kind, "mask"):
            return BUFFER, cost_of_bytes(thing.nbytes)
    if is_a(thing, bytearray | memoryview) or kind.__module__ == "array":
        return BUFFER, cost_of_bytes(memoryview(thing).nbytes)
    return wholes.WHOLE, wholes.cost_of(thing)

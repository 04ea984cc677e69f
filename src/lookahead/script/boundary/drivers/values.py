"""A driver's results and errors as bytes, and a digest of its arguments. The pickles name no module of ours."""

from __future__ import annotations

import copyreg
import io
import pickle
import re
import sys
from collections import OrderedDict, namedtuple
from collections.abc import Callable, Iterable, Iterator, MappingView, Sequence
from contextlib import suppress
from copy import deepcopy
from functools import partial
from hashlib import blake2b
from operator import methodcaller
from types import FunctionType
from typing import Any

from lookahead.record import private
from lookahead.record.values import decode, encode

_ADDRESS = re.compile(r" at 0x[0-9a-f]+")
_PROTOCOL = 5


class _Results(pickle.Pickler):
    def reducer_override(self, thing: Any) -> Any:
        kind: Any = type(thing)
        if kind is memoryview:
            return methodcaller("cast", thing.format), (_Call(memoryview, thing.tobytes()),)
        if kind is _Call:
            return thing.function, thing.args
        if kind in (UnicodeEncodeError, UnicodeDecodeError):  # Their text comes from what their constructor is given.
            return NotImplemented
        if isinstance(thing, BaseException) and kind.__reduce__ is BaseException.__reduce__:
            # Pickle's own way calls the class, which fails for most that have an `__init__`.
            return copyreg.__newobj__, (kind,), {**vars(thing), "args": thing.args}  # type: ignore[attr-defined]
        if isinstance(thing, BaseException) and hasattr(thing, "_pgconn"):  # psycopg's way changes the error itself.
            vars(twin := kind.__new__(kind, *thing.args)).update(vars(thing))
            return twin.__reduce__()
        if kind is type and hasattr(thing, "_fields") and not _has_name(thing):  # A row factory has made it.
            return namedtuple, (thing.__name__, thing._fields)
        return NotImplemented


class _Arguments(_Results):
    meet: Callable[[Any], object] = bool  # It is told of each object that is not plain data.

    def reducer_override(self, thing: Any) -> Any:
        self.meet(thing)
        if isinstance(thing, type | FunctionType):
            return NotImplemented if _has_name(thing) else (str, (thing.__qualname__,))
        if hasattr(thing, "getquoted") and hasattr(thing, "adapted"):  # psycopg2's adapters.
            return tuple, ((type(thing).__name__, thing.adapted),)
        if (reduced := super().reducer_override(thing)) is NotImplemented and not callable(thing):
            try:
                thing.__reduce_ex__(_PROTOCOL)
            except Exception:
                return str, (_ADDRESS.sub("", repr(thing)),)
        return reduced


class _ByName(_Arguments):
    def persistent_id(self, thing: Any) -> Any:
        data = thing.encode(errors="surrogatepass") if type(thing) is str else thing
        return repr(private.cut(data)) if type(data) is bytes and private.is_in(data) else None


class _Call:
    def __init__(self, function: Any, *args: Any) -> None:
        self.function, self.args = function, args


def _has_name(thing: Any) -> bool:
    found: Any = sys.modules.get(thing.__module__)
    for name in thing.__qualname__.split("."):
        found = getattr(found, name, None)
    return found is thing


def dumps(value: Any) -> bytes:
    _Results(file := io.BytesIO(), _PROTOCOL).dump(value)
    return file.getvalue()


loads = pickle.loads


def history_of(error: BaseException) -> bytes:
    """Its frames and causes, which a pickle lacks. `raise` will add the exception that the script is handling."""
    _copy_history(error, bearer := Exception())
    if bearer.__context__ is sys.exception():
        bearer.__context__ = None
    return encode(bearer)


def add_history(error: BaseException, history: bytes) -> None:
    _copy_history(decode(history), error)


def _copy_history(source: BaseException, target: BaseException) -> None:
    for name in "__traceback__", "__cause__", "__context__", "__suppress_context__":
        setattr(target, name, getattr(source, name))


def as_loaded(value: Any) -> Any:
    """A saved set comes back in another order, so a live one is given that too. It may be one of a pipeline's."""
    if type(value) is list and any(type(one) is set for one in value):
        return list(map(as_loaded, value))
    return set(list(value)) if type(value) is set else value


def digest(value: Any, is_by_name: Callable[[], bool] = bool, meet: Callable[[Any], object] = bool) -> bytes:
    """Equal for equal content, whichever of its parts are one object. `is_by_name` is asked if that holds a secret."""
    data = _pickled(value, _Arguments, meet)
    if private.is_in(data) and is_by_name():
        data = _pickled(value, _ByName)
    return blake2b(data, digest_size=16).digest()


def _pickled(value: Any, kind: type[_Arguments], meet: Callable[[Any], object] = bool) -> bytes:
    pickler = kind(file := io.BytesIO(), _PROTOCOL)
    pickler.fast, pickler.meet = True, meet
    try:
        pickler.dump(value)
    except Exception:  # It holds a cycle, or an object that refuses.
        file = io.BytesIO(_ADDRESS.sub("", repr(value)).encode(errors="replace"))
    return file.getvalue()


def is_lazy(items: Any) -> bool:
    """Whether code of the script's may make each item as it is asked for."""
    is_coded = isinstance(getattr(type(items), "__iter__", None), FunctionType)
    return isinstance(items, Iterator) or (is_coded and not isinstance(items, Sequence | MappingView))


def drawn(items: Iterable[Any], failures: list[Exception]) -> list[Any]:
    """Each as it was when it was given, since a generator may fill one object again. Its error goes to `failures`."""
    copies = []
    try:
        for item in items:
            copies.append(frozen(item))
    except Exception as error:
        failures.append(error)
    return copies


def failing(items: Iterable[Any], failure: Exception | None) -> Iterator[Any]:
    """For the driver, in place of what was `drawn`."""
    yield from items
    if failure:
        raise failure


def frozen(value: Any, uncopied: list[Any] | None = None, text: str = "") -> Any:
    """A copy that the script's later changes do not reach. The parts that they can reach are added to `uncopied`.

    That leaves out the parameters which a statement's `text` does not name, as when it is given `vars(self)`.
    """
    with suppress(Exception):
        return deepcopy(value)
    part = partial(frozen, uncopied=uncopied, text=text)
    if type(value) in (list, tuple):
        return type(value)(map(part, value))
    if isinstance(value, tuple) and hasattr(value, "_make"):
        return value._make(map(part, value))
    if type(value) in (dict, OrderedDict):
        named = {key for key in value if f"%({key})" in text} or value
        return type(value)((key, part(item) if key in named else frozen(item)) for key, item in value.items())
    if isinstance(value, MappingView):
        return list(map(part, value))  # type: ignore[call-overload]
    if type(value).__module__ == "psycopg2.extensions" and type(value).__name__ == "Binary":
        return type(value)(part(value.adapted))
    if type(value) is memoryview:
        return memoryview(value.tobytes())
    if uncopied is not None:
        uncopied.append(value)
    return value

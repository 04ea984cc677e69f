"""Outcomes as bytes: a value, or an exception.

Plain data is MessagePack, with a tag for each kind that it lacks. An object of the script's or of a library is a pickle
inside such a tag. No class or function of ours is ever named, so our modules can move and old records still open.
"""

from __future__ import annotations

import _pickle  # The `pickle` module adds nothing that is needed here, and takes several milliseconds to import.
import io
import sys
from functools import partial
from types import FunctionType, TracebackType

from lookahead.core.errors import Unsaveable
from lookahead.core.marks import set_fields, without_runtime_frames
from lookahead.core.messages import MAX_RESULT
from lookahead.process.origin import is_users
from lookahead.process.own_libraries import msgpack
from lookahead.record import private

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Mapping, Sequence
    from typing import Any

RETURNED, YIELDED, RAISED = range(3)
ATOMS = frozenset({type(None), bool, int, float, complex, str, bytes})

# These numbers are stored. The last is a reference inside a pickle.
_TUPLE, _PICKLE, _EXCEPTION, _TEXT_WITH_SECRET, _BYTES_WITH_SECRET, _BYTEARRAY, _SCRIPTS_OWN = range(1, 8)
_SECRET_TAGS: dict[type, int] = {str: _TEXT_WITH_SECRET, bytes: _BYTES_WITH_SECRET, bytearray: _BYTEARRAY}
_CARRY_HEADERS = frozenset({"httpx", "httpx2", "requests", "urllib3", "aiohttp", "urllib.request", "http.client"})
_HOOKS = frozenset(
    """__class__ __getattr__ __getattribute__ __getnewargs__ __getnewargs_ex__ __getstate__ __iter__ __reduce__
    __reduce_ex__ items""".split()
)
_MOST_CAUSES = 8

Frame = tuple[str, str, tuple[int | None, ...]]  # File, function, and the lines and columns of what it was running.


def encode(value: Any, shared: Mapping[int, int] | None = None) -> bytes:
    """Raises `Unsaveable`.

    `shared` numbers the objects, by id, that the script has already. With it, parts of the value that are one object
    stay one. Without it, lists and dicts are copied, which is quicker, and a `bytearray` comes back as bytes.
    """
    try:
        if shared is not None and type(value) not in ATOMS and not issubclass(type(value), BaseException):
            data = _pack(msgpack.ExtType(_PICKLE, _pickled(value, shared)))
        elif private.is_in(data := _pack(value)):
            data = _pack(_without_secrets(value))
    except Unsaveable:
        raise
    except Exception as error:
        raise Unsaveable(f"gave a value that cannot be saved ({type(error).__name__})") from error
    _check_size(len(data), MAX_RESULT)
    return data


def decode(data: bytes, shared: Sequence[Any] = ()) -> Any:
    """`shared` has the script's objects, by their numbers."""
    return msgpack.unpackb(
        data, ext_hook=partial(_from_tag, shared), strict_map_key=False, unicode_errors="surrogatepass"
    )


def pickled(value: Any, limit: int = MAX_RESULT) -> bytes:
    """An ordinary pickle, for a shadow or a closed function's worker. Raises `Unsaveable`."""
    file = _Limited()
    file.limit = limit
    try:
        _Pickler(file, 5).dump(value)
    except Unsaveable:
        raise
    except Exception as error:
        raise Unsaveable(f"gave a value that cannot be pickled ({type(error).__name__})") from error
    return file.getvalue()


def _pack(value: Any) -> bytes:
    packer = msgpack.Packer(default=_to_tag, strict_types=True, unicode_errors="surrogatepass", buf_size=1024)
    data: bytes = packer.pack(value)
    return data


def _to_tag(value: Any) -> msgpack.ExtType:
    if type(value) is tuple:
        return msgpack.ExtType(_TUPLE, _pack(list(value)))
    if issubclass(type(value), BaseException):
        return msgpack.ExtType(_EXCEPTION, _pack(_exception_fields(value, _MOST_CAUSES)))
    return msgpack.ExtType(_PICKLE, _pickled(value, {}))


def _from_tag(shared: Sequence[Any], tag: int, data: bytes) -> Any:
    if tag == _PICKLE:
        unpickler = _Unpickler(io.BytesIO(data))
        unpickler.shared = shared
        return unpickler.load()
    fields = decode(data)
    if tag == _TUPLE:
        return tuple(fields)
    if tag == _EXCEPTION:
        return _exception_from(fields)
    return _with_secrets(tag, fields)


def _secret_parts(value: Any) -> tuple[int, private.Pieces] | None:
    """If it is text that holds a secret variable's value, its tag and its pieces."""
    if type(value) in (str, bytes, bytearray):
        data = value.encode(errors="surrogatepass") if type(value) is str else bytes(value)
        if private.is_in(data):
            return _SECRET_TAGS[type(value)], private.cut_keys(data)
    return None


def _with_secrets(tag: int, pieces: private.Pieces) -> Any:
    data = private.join(pieces)
    if tag == _TEXT_WITH_SECRET:
        return data.decode(errors="surrogatepass")
    return data if tag == _BYTES_WITH_SECRET else bytearray(data)


def _without_secrets(value: Any) -> Any:
    kind = type(value)
    if kind in (list, tuple):
        return kind(map(_without_secrets, value))
    if kind is dict:
        return {_without_secrets(key): _without_secrets(item) for key, item in value.items()}
    if issubclass(kind, BaseException):
        return msgpack.ExtType(_EXCEPTION, _pack(_without_secrets(_exception_fields(value, _MOST_CAUSES))))
    if parts := _secret_parts(value):
        return msgpack.ExtType(parts[0], _pack(list(parts[1])))
    return value


# Pickles.


class _Limited(io.BytesIO):
    """It refuses a large value before that is copied."""

    limit = MAX_RESULT

    def write(self, data: Any) -> int:
        _check_size(self.tell() + memoryview(data).nbytes, self.limit)
        return super().write(data)


def _check_size(size: int, limit: int) -> None:
    if size > limit:
        raise Unsaveable(f"gave a value of more than {limit >> 20} MiB")


def _has_hooks(kind: type) -> bool:
    """Whether pickling would run code of the script's, which plain Python would not."""
    hooks = [hook for base in kind.__mro__ for name, hook in vars(base).items() if name in _HOOKS]
    functions = [hook.fget if type(hook) is property else hook for hook in hooks]
    return any(type(one) is FunctionType and is_users(one.__code__.co_filename) for one in functions)


class _Pickler(_pickle.Pickler):
    def reducer_override(self, thing: Any) -> Any:
        kind: Any = type(thing)
        is_named = issubclass(kind, type) or kind is FunctionType
        module = str((thing if is_named else kind).__module__)
        if module.startswith("lookahead.") and not module.startswith("lookahead.bench."):
            raise Unsaveable(f"kept an object of {module}")
        if not is_named and (module in _CARRY_HEADERS or module.partition(".")[0] in _CARRY_HEADERS):
            raise Unsaveable(f"kept a {module}.{kind.__name__}, which may hold credentials")
        if module == "itertools" and not is_named and sys.version_info >= (3, 12):  # To pickle one gives a warning.
            raise Unsaveable(f"kept an iterator of {module}")
        if not is_named and _has_hooks(kind):
            raise Unsaveable(f"kept a {kind.__name__}, which cannot be saved without running the script's own code")
        return NotImplemented


class _ReferringPickler(_Pickler):
    shared: Mapping[int, int]
    has_secrets = False

    def persistent_id(self, thing: Any) -> Any:
        kind = type(thing)
        if kind in ATOMS or kind is bytearray:
            return _secret_parts(thing) if self.has_secrets else None
        if id(thing) in self.shared:
            return _SCRIPTS_OWN, self.shared[id(thing)]
        if kind in (set, frozenset) and list(thing) != list(kind(list(thing))):
            raise Unsaveable("gave a set whose order a copy would not have")
        if issubclass(kind, BaseException):
            return _EXCEPTION, _exception_fields(thing, _MOST_CAUSES)
        return None


class _Unpickler(_pickle.Unpickler):
    shared: Sequence[Any]

    def persistent_load(self, reference: tuple[int, Any]) -> Any:
        tag, fields = reference
        if tag == _SCRIPTS_OWN:
            return self.shared[fields]
        return _exception_from(fields) if tag == _EXCEPTION else _with_secrets(tag, fields)


def _pickled(value: Any, shared: Mapping[int, int], has_secrets: bool = False) -> bytes:
    pickler = _ReferringPickler(file := _Limited(), 4)
    pickler.shared, pickler.has_secrets = shared, has_secrets
    pickler.dump(value)
    data = file.getvalue()
    return _pickled(value, shared, True) if not has_secrets and private.is_in(data) else data


# Exceptions. Pickle's own way calls the class, which fails for most that have an `__init__`.


def _exception_fields(error: BaseException, causes: int) -> list[Any]:
    base = _built_in_base(type(error))
    links = [_linked(link, causes - 1) for link in (error.__cause__, error.__context__)]
    built_from = base.__reduce__(error)[1]
    frames = _frames(error.__traceback__)
    return [type(error), built_from, error.args, frames, dict(vars(error)), links, error.__suppress_context__]


def _linked(error: BaseException | None, causes: int) -> list[Any] | None:
    """A cause that cannot be saved is left out, since it shows only in a traceback."""
    if error is None or not causes:
        return None
    try:
        _pack(fields := _exception_fields(error, causes))
    except Exception:
        return None
    return fields


def _exception_from(fields: Sequence[Any]) -> BaseException:
    kind, built_from, args, frames, attributes, links, is_suppressed = fields
    error = make_exception(kind, _built_in_base(kind), built_from, args, frames)
    fill_exception(error, (attributes, (*(link and _exception_from(link) for link in links), is_suppressed)))
    return error


def _built_in_base(kind: type) -> Any:
    return next(base for base in kind.__mro__ if base.__module__ == "builtins")


def make_exception(kind: Any, base: Any, built_from: Any, args: Any, frames: Sequence[Frame]) -> BaseException:
    try:
        error: BaseException = base.__new__(kind, *built_from)
    except TypeError:  # Its class is written in C, and has a constructor of its own.
        error = kind.__new__(kind, *built_from)
    base.__init__(error, *built_from)
    set_fields(error, args=args)
    for frame in reversed(frames):
        set_fields(error, __traceback__=_traceback(frame, error.__traceback__))
    return error


def fill_exception(error: BaseException, fields: tuple[dict[str, Any], Any]) -> None:
    error.__dict__.update(fields[0])
    cause, context, is_suppressed = fields[1]
    set_fields(error, __cause__=cause, __context__=context, __suppress_context__=is_suppressed)


def _frames(traceback: TracebackType | None) -> list[Frame]:
    frames: list[Frame] = []
    traceback = without_runtime_frames(traceback)
    while traceback:
        code = traceback.tb_frame.f_code
        positions = list(code.co_positions())[max(traceback.tb_lasti, 0) // 2]
        frames.append((code.co_filename, code.co_name, positions))
        traceback = traceback.tb_next
    return frames


def _traceback(frame: Frame, inner: TracebackType | None) -> TracebackType:
    """An entry that prints as the recorded one did: its code has a name at that very place in that file.

    Its frame is that of a generator which never runs. Any other would keep its callers' frames and their locals alive.
    """
    import ast

    filename, name, (line, end_line, column, end_column) = frame
    place = {"lineno": line or 1, "end_lineno": end_line or line or 1}
    place |= {"col_offset": column or 0, "end_col_offset": end_column or 0}
    tree = ast.parse("lambda: (yield undefined)", mode="eval")
    for node in ast.walk(tree):
        vars(node).update(place if hasattr(node, "lineno") else {})
    code = eval(compile(tree, filename, "eval"), {}).__code__.replace(co_name=name)
    wanted = place["lineno"], place["end_lineno"], place["col_offset"], place["end_col_offset"]
    at = next((2 * at for at, found in enumerate(code.co_positions()) if found == wanted), 0)
    generator = FunctionType(code, {})()
    return TracebackType(inner, generator.gi_frame, at, place["lineno"])

"""How a body ended, with its changes to the script's data, as bytes from which replay can restore both."""

from __future__ import annotations

import _pickle  # The `pickle` module adds nothing that is needed here, and takes several milliseconds to import.
import io
from types import FunctionType, TracebackType

from lookahead.core.marks import without_runtime_frames
from lookahead.core.messages import MAX_RESULT
from lookahead.script.reach import ATOMS, Path, Reach
from lookahead.script.state import Unsaveable

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

_CARRY_HEADERS = frozenset({"httpx", "httpx2", "requests", "urllib3", "aiohttp", "urllib.request", "http.client"})

Frame = tuple[str, str, tuple[int | None, ...]]  # File, function, and the lines and columns of what it was running.


class _Pickler(_pickle.Pickler):
    def reducer_override(self, thing: Any) -> Any:
        kind = type(thing)
        if kind.__module__ in _CARRY_HEADERS or kind.__module__.partition(".")[0] in _CARRY_HEADERS:
            raise Unsaveable(f"kept a {kind.__module__}.{kind.__name__}, which may hold credentials")
        if not isinstance(thing, BaseException):
            return NotImplemented
        base: Any = next(base for base in kind.__mro__ if base.__module__ == "builtins")
        links = thing.__cause__, thing.__context__, thing.__suppress_context__
        fields = kind, base, base.__reduce__(thing)[1], thing.args, _frames(thing.__traceback__)
        return _exception, fields, (thing.__dict__, links), None, None, _fill_exception


class _SharingPickler(_Pickler):
    """Writes an object that the script already had as the way to it, so that it stays the same object."""

    paths: dict[int, Path]

    def persistent_id(self, thing: Any) -> Any:
        if type(thing) in ATOMS or type(thing) is tuple or isinstance(thing, type | FunctionType):
            return None
        return self.paths.get(id(thing))


class _Unpickler(_pickle.Unpickler):
    objects: dict[Path, Any]

    def persistent_load(self, path: Any) -> Any:
        return self.objects[path]


def dumps(value: Any, reach: Reach | None = None) -> bytes:
    """With no `reach`, this is an ordinary pickle."""
    if type(value) in ATOMS:
        return _within_limit(_pickle.dumps(value))
    file = io.BytesIO()
    pickler: Any = _SharingPickler(file) if reach else _Pickler(file)
    if reach:
        pickler.paths = reach.paths
    try:
        pickler.dump(value)
    except Unsaveable:
        raise
    except Exception as error:
        raise Unsaveable(f"gave a value that cannot be pickled ({type(error).__name__})") from error
    return _within_limit(file.getvalue())


def with_changes(how: int, value: Any, changes: list[Any], reach: Reach | None) -> tuple[bool, bytes]:
    """Returns whether loading it takes a `Reach`, and the pickle of `(how, value, changes)`."""
    if type(value) in ATOMS and not changes:
        return False, _within_limit(_pickle.dumps((how, value, ())))
    return reach is not None, dumps((how, value, changes), reach)


def _within_limit(data: bytes) -> bytes:
    if len(data) > MAX_RESULT:
        raise Unsaveable(f"gave a value of more than {MAX_RESULT >> 20} MiB")
    return data


def loads(data: bytes, reach: Reach | None = None) -> Any:
    unpickler = _Unpickler(io.BytesIO(data))
    unpickler.objects = reach.objects if reach else {}
    return unpickler.load()


def _frames(traceback: TracebackType | None) -> list[Frame]:
    frames: list[Frame] = []
    traceback = without_runtime_frames(traceback)
    while traceback:
        code = traceback.tb_frame.f_code
        positions = list(code.co_positions())[max(traceback.tb_lasti, 0) // 2]
        frames.append((code.co_filename, code.co_name, positions))
        traceback = traceback.tb_next
    return frames


def _exception(kind: Any, base: Any, built_from: tuple[Any, ...], args: tuple[Any, ...], frames: list[Frame]) -> Any:
    """Pickle's own way calls the class, which fails for most that have an `__init__`."""
    error = base.__new__(kind, *built_from)
    base.__init__(error, *built_from)
    error.args = args
    for frame in reversed(frames):
        error.__traceback__ = _traceback(frame, error.__traceback__)
    return error


def _fill_exception(error: BaseException, fields: tuple[dict[str, Any], tuple[Any, Any, bool]]) -> None:
    error.__dict__.update(fields[0])
    error.__cause__, error.__context__, error.__suppress_context__ = fields[1]


def _traceback(frame: Frame, inner: TracebackType | None) -> TracebackType:
    """An entry that prints as the recorded one did: it comes from failing at that very place in that file."""
    import ast

    filename, name, (line, end_line, column, end_column) = frame
    place = {"lineno": line or 1, "end_lineno": end_line or line or 1}
    place |= {"col_offset": column or 0, "end_col_offset": end_column or 0}
    failing = ast.Expression(ast.Name("undefined", ast.Load(), **place))
    try:
        eval(compile(failing, filename, "eval").replace(co_name=name), {})
    except NameError as error:
        made: Any = error.__traceback__.tb_next  # type: ignore[union-attr]
    return TracebackType(inner, made.tb_frame, made.tb_lasti, made.tb_lineno)

"""Work that is done once and remembered from pass to pass: library calls that make requests, and local work."""

from __future__ import annotations

import contextlib
import pickle
import signal
from collections.abc import Callable, Iterable, Iterator
from types import FunctionType, MethodType
from typing import Any

from lookahead.shadow.source import CLIENTS, is_users_class
from lookahead.shadow.state import S, cpu_time
from lookahead.shadow.values import ABSTRACT, ATOMS, NEVER, Maybe, Split, Spoilt, Unknown, identity

LARGEST = 8 << 20
QUICK = 0.0005
"""Local work that takes less is simply done again."""
SLOW = 0.008
"""Local work that takes more is put off until a call needs it, and then done beside the pass."""
PLAIN_DATA = frozenset({"datetime", "decimal", "fractions", "pathlib", "pathlib._local", "uuid"})
_TEXTS = frozenset({str})
_SIMPLE = ATOMS | {type(...)}
_named: dict[int, Any] = {}


class TooSlow(BaseException):
    pass


def _outline(value: Any, depth: int) -> Any:
    kind = type(value)
    if kind in ATOMS:
        return value if kind is str else repr(value) if kind is not bytes else (0, value)
    if kind is FunctionType:
        cells = [cell.cell_contents for cell in value.__closure__] if value.__closure__ and depth > 6 else None
        return 3, value.__qualname__, cells and _outline(cells, 2)
    if value is ...:
        return 8
    if kind in ABSTRACT:
        return _outline_abstract(value, depth)
    if S.spoilt and (spoilt := S.spoilt.get(identity(value))) is not None:
        return 12, spoilt.deps, spoilt.valid, _outline_plain(value, kind, depth)
    if depth and (kind is tuple or kind is list) and _TEXTS.issuperset(map(type, value)) and len(value) < 2_000:
        return 1, *value
    return _outline_plain(value, kind, depth)


def _outline_abstract(value: Any, depth: int) -> Any:
    kind = type(value)
    inner: Any
    if kind is Split:
        inner = depth and [(mask & S.guard, _outline(one, depth - 1)) for mask, one in value.cases if mask & S.guard]
    elif kind is Unknown:
        about = value.about.target if type(value.about) is Spoilt else value.about
        inner = [value.valid, depth and type(about) is not type and _outline(about, depth - 1)]
    else:
        inner = [value.mask, kind is Maybe and depth and _outline(value.value, depth - 1)]
    return 11, value.deps, *(inner or ())


def _outline_plain(value: Any, kind: type, depth: int) -> Any:
    if depth and issubclass(kind, (list, tuple, set, frozenset)) and len(value) < 2_000:
        return 1, *[item if type(item) is str else _outline(item, depth - 1) for item in value]
    if depth and issubclass(kind, dict) and len(value) < 2_000:
        return 2, _outline(list(value), 1), _outline(list(value.values()), depth)
    if kind.__module__ == "re" and kind.__name__ == "Match":
        return 10, value.string, value.regs
    if issubclass(kind, (str, int, float)) or kind.__module__ in PLAIN_DATA:
        return kind.__name__, repr(value)
    if kind is MethodType:
        return 4, value.__func__.__qualname__, _outline(value.__self__, depth - 1)
    if depth and (is_users_class(kind) or hasattr(kind, "model_fields_set")) and not issubclass(kind, type):
        if not kind.__module__.startswith("langchain") or "messages" in kind.__module__:
            return 5, kind.__name__, _outline(getattr(value, "__dict__", None) or id(value), min(depth - 1, 4))
    elif kind.__name__ == "Request" and hasattr(value, "full_url"):
        return 6, value.full_url, value.get_method(), _outline([value.data, value.headers], 2)
    if identity(value) in S.born:  # Its address says nothing, as another pass may have had something else there.
        is_lasting = hasattr(kind, "close") and {"__await__", "__iter__", "read"}.isdisjoint(dir(kind))
        is_client = is_lasting and kind.__module__.partition(".")[0] in CLIENTS
        return 9, kind.__name__, None if is_client else dumps(value) or cpu_time()
    _named[identity(value)] = value  # So that no other object gets its address.
    return 7, identity(value)


def fingerprint(*values: Any) -> str:
    """Equal in every pass for equal values. A wrong match costs a wrong guess."""
    try:
        return f"{hash(_outline(values, 9)):x}"
    except ValueError:  # An empty cell.
        return f"{id(values):x}"


def call_name(function: Any, values: list[Any], keywords: Iterable[str]) -> Any:
    """The same for the arguments of a function that is named apart. Most are texts, which need no outline."""
    if type(function) is FunctionType:  # Lambdas that a loop makes differ only in their defaults.
        values = [*values, *(function.__defaults__ or ()), *(function.__kwdefaults__ or {}).values()]
    if _SIMPLE.issuperset(map(type, values)) and not getattr(function, "__closure__", None):
        return hash((*values, *map(type, values), *keywords))
    return fingerprint(function, values, *keywords)


def text_of(*values: Any) -> bytes:
    """All the strings that their fingerprint covers."""
    try:
        return ascii(_outline(values, 9)).encode()
    except ValueError:
        return b""


def dumps(value: Any) -> bytes | None:
    try:
        data = pickle.dumps(value, pickle.HIGHEST_PROTOCOL)
    except BaseException:
        return None
    return data if len(data) <= LARGEST else None


def remember(name: str, value: Any) -> None:
    if name not in S.facts.values:
        S.facts.values[name] = S.learnt.values[name] = dumps(value)
    if S.facts.values[name] is None and hasattr(type(value), "model_fields_set"):  # It is only data all the same.
        S.objects.setdefault(name, value)


def recall(name: str) -> tuple[bool, Any]:
    """Whether there is a value, and the value. One object serves every pass, since their changes are undone."""
    is_first = name not in S.recalled_names
    S.recalled_names.add(name)
    if is_first and name in S.objects:
        S.last_recalled = [S.objects[name]]
        return True, S.objects[name]
    if data := S.facts.values.get(name):
        with contextlib.suppress(Exception):
            value = pickle.loads(data)
            return True, S.objects.setdefault(name, value) if is_first else value
    return False, None


class Raised:
    """The outcome of a job that ended with an error of the script's own."""

    def __init__(self, error: Exception) -> None:
        self.error = error


def awaited(name: str) -> Any:
    """Return a value that another process works out, or raise the error that it met."""
    found, value = recall(name)
    if type(value) is Raised:
        raise value.error.with_traceback(None)
    return value if found else Unknown(NEVER if name in S.facts.values else S.pending(name))


@contextlib.contextmanager
def time_limit(seconds: float) -> Iterator[None]:
    def expire(*_: object) -> None:
        raise TooSlow

    signal.signal(signal.SIGVTALRM, expire)
    signal.setitimer(signal.ITIMER_VIRTUAL, seconds)
    try:
        yield
    finally:
        signal.setitimer(signal.ITIMER_VIRTUAL, 0)


def local_work(owner: str, name: str, run: Callable[[], Any], changes_things: bool) -> Any:
    """The value of a function that seems to make no calls: now if it is light, else once a call needs it."""
    if not changes_things and name in S.facts.values:
        return awaited(name)
    if S.facts.weights.get(owner) != "heavy":
        started = cpu_time()
        if changes_things:
            S.is_last, S.oldest_change = True, -1
        try:
            with time_limit(SLOW * (8 if changes_things else 1)):
                value = run()
        except TooSlow:
            S.weigh(owner, "heavy")
        else:
            if not changes_things and cpu_time() - started > QUICK and dumps(value):
                remember(name, value)
            return value
    S.jobs[name] = owner, run
    S.doubts += 1  # Nothing but a segment can do this again.
    return awaited(name)

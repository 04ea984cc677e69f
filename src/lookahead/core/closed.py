"""Closed functions: tools that wait without HTTP, and whose result cannot depend on when or where they run.

Such a function reads nothing but plain data, which goes into its identity, and changes nothing. So it can be
run early as a whole, in another process. Every other tool's body runs on the real thread.
"""

from __future__ import annotations

import builtins
import marshal
import sys
import time
from types import CodeType, FunctionType, ModuleType

from lookahead.core.identity import digest
from lookahead.core.marks import Tool

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

REMEDY = "make its request over HTTP, or have it use only its arguments and constants"

_PURE = frozenset(
    """_hashlib _json _sre _struct base64 binascii collections hashlib itertools json math operator re statistics
    string struct textwrap unicodedata zlib""".split()
)
_NETWORK = frozenset({"grpc", "psycopg", "psycopg2", "pymongo", "pymysql", "redis", "socket"})
_BARRED = frozenset(
    """breakpoint compile copyright credits delattr dir eval exec exit globals hash help id input license locals
    memoryview open print quit setattr getattr vars super type""".split()
)
_CHANGES = frozenset("add append clear discard extend insert pop popitem remove reverse setdefault sort update".split())
_ATOMS = frozenset({str, int, float, bool, bytes, type(None)})
_LARGEST = 256 << 10


class _Open(Exception):
    """Why a function is not closed."""


class _Code:
    """What a function's bytecode may touch. Attribute names count too, which errs on the side of running in order."""

    def __init__(self, code: CodeType) -> None:
        from opcode import opname

        self.names: dict[str, None] = {}
        self.fingerprint: list[Any] = []
        operations: set[str] = set()
        pending = [code]
        while pending:
            one = pending.pop()
            self.names.update(dict.fromkeys(one.co_names))
            operations.update(opname[op] for op in set(one.co_code[::2]))
            pending += [constant for constant in one.co_consts if type(constant) is CodeType]
            self.fingerprint += [one.co_code, one.co_names, repr([c for c in one.co_consts if type(c) is not CodeType])]
        self.digest = digest(repr(self.fingerprint).encode(errors="backslashreplace"))
        self.catches = "CHECK_EXC_MATCH" in operations or (
            "PUSH_EXC_INFO" in operations and "WITH_EXCEPT_START" not in operations
        )
        self.changes = not _CHANGES.isdisjoint(self.names) or any(
            name.startswith(("STORE_SUBSCR", "STORE_SLICE", "DELETE_SUBSCR")) for name in operations
        )
        self.fault = ""
        if code.co_flags & (0x20 | 0x80 | 0x200):
            self.fault = "it is a generator or a coroutine"
        elif not operations.isdisjoint({"STORE_GLOBAL", "DELETE_GLOBAL", "STORE_ATTR", "DELETE_ATTR"}):
            self.fault = "it changes a global or an attribute"
        elif code.co_freevars and not operations.isdisjoint({"STORE_DEREF", "DELETE_DEREF"}):
            self.fault = "it changes a variable of the function around it"
        elif "IMPORT_NAME" in operations or any(name.startswith("__") for name in self.names):
            self.fault = "it imports a module or uses a special attribute"


_codes: dict[CodeType, _Code] = {}
_faults: dict[Tool, str] = {}


class _Inputs:
    """Everything that one call of a closed function can read."""

    def __init__(self, function: Any) -> None:
        self.parts: list[Any] = []
        self.globals: list[tuple[str, str, Any]] = []
        self.containers: set[int] = set()
        self._seen: set[Any] = set()
        self._changes = self._catches = self._network = False
        self._function(function)
        if self._network and self._catches:
            raise _Open("it catches errors, so an early attempt's failure could become its result")

    def digest(self, args: tuple[Any, ...], kwargs: dict[str, Any]) -> str:
        values = [self._data(arg, "an argument") for arg in (*args, *kwargs.values())]
        if self._changes and self.containers:
            raise _Open("it may change a list or dict that the script can see")
        data = marshal.dumps([self.parts, values, list(kwargs)], 2)  # Version 2 gives equal values equal bytes.
        if len(data) > _LARGEST:
            raise _Open("it reads too much data")
        return digest(data)

    def _function(self, function: Any) -> None:
        if type(function) is not FunctionType or "-packages/" in function.__code__.co_filename:
            raise _Open("it is a library's code, and has not made an HTTP request")
        if function in self._seen:
            return
        self._seen.add(function)
        code = _codes.get(function.__code__) or _codes.setdefault(function.__code__, _Code(function.__code__))
        if code.fault:
            raise _Open(code.fault)
        self._changes |= code.changes
        self._catches |= code.catches
        self.parts.append(code.digest)
        namespace = function.__globals__
        for name in code.names:
            if name in namespace:
                if self._use(namespace[name], name, code):
                    self.globals.append((function.__module__, name, namespace[name]))
            elif name in _BARRED and hasattr(builtins, name):
                raise _Open(f"it uses {name}")
        cells = [cell.cell_contents for cell in function.__closure__ or ()]
        for value in (*(function.__defaults__ or ()), *(function.__kwdefaults__ or {}).values(), *cells):
            self._use(value, "a default or an outer variable", code)

    def _use(self, value: Any, name: str, code: _Code) -> bool:
        """Returns whether it is data."""
        kind = type(value)
        package = (value.__name__ if kind is ModuleType else getattr(value, "__module__", None)) or ""
        package = package.partition(".")[0] if kind is ModuleType or (callable(value) and kind not in _ATOMS) else ""
        if value is time:
            if others := [used for used in code.names if used not in ("sleep", name) and hasattr(time, used)]:
                raise _Open(f"it reads the clock ({others[0]})")
        elif package in _PURE or package in _NETWORK:
            self._network |= package in _NETWORK
            self.parts.append(getattr(value, "__name__", name))
        elif (
            kind is FunctionType and not hasattr(value, "__lookahead_tool__") and package not in sys.stdlib_module_names
        ):
            self._function(value)
        elif value is not time.sleep:
            self.parts.append(self._data(value, name))
            return True
        return False

    def _data(self, value: Any, name: str, depth: int = 0) -> Any:
        kind = type(value)
        if kind in _ATOMS:
            return value
        if kind.__name__ == "Pattern" and kind.__module__ == "re":
            return "pattern", value.pattern, int(value.flags)
        if kind not in (list, tuple, dict, set, frozenset):
            raise _Open(f"it uses {name}, which is no plain data ({kind.__name__})")
        if depth > 30 or len(value) > 10_000:
            raise _Open("it reads too much data")
        if kind not in (tuple, frozenset):
            self.containers.add(id(value))
        items = [*value, *value.values()] if kind is dict else [*value]
        plain = _ATOMS.issuperset(map(type, items))
        return [kind.__name__, items if plain else [self._data(item, name, depth + 1) for item in items]]


def why_not(tool: Tool) -> str:
    """Why the function is not closed, whatever its arguments."""
    if tool not in _faults:
        try:
            _Inputs(tool.function)
        except (_Open, ValueError) as fault:
            _faults[tool] = str(fault)
        else:
            _faults[tool] = ""
    return _faults[tool]


def is_closed(tool: Tool) -> bool:
    return not why_not(tool)


def digest_of(tool: Tool, args: tuple[Any, ...], kwargs: dict[str, Any]) -> str | None:
    """What identifies this call as a whole, or None if its body has to run on the real thread."""
    try:
        return None if why_not(tool) else _Inputs(tool.function).digest(args, kwargs)
    except (_Open, ValueError):
        return None


def pack_call(tool: Tool, args: tuple[Any, ...], kwargs: dict[str, Any]) -> bytes | None:
    """The call, for a process whose copy of the script may be older."""
    import pickle

    function: Any = tool.function
    cells = [cell.cell_contents for cell in function.__closure__ or ()]
    made = marshal.dumps(function.__code__), function.__module__, function.__defaults__, function.__kwdefaults__, cells
    try:
        return pickle.dumps((made, _Inputs(function).globals, args, kwargs))
    except Exception:
        return None


def run_packed(packed: bytes, expected: str) -> bytes | None:
    """The pickled value, provided that the call has the `expected` digest both before and after it runs."""
    import pickle
    from types import CellType

    (code, module, defaults, keyword_defaults, cells), settings, args, kwargs = pickle.loads(packed)
    for owner, name, value in settings:
        setattr(sys.modules[owner], name, value)
    function = FunctionType(marshal.loads(code), vars(sys.modules[module]), None, defaults, tuple(map(CellType, cells)))
    function.__kwdefaults__ = keyword_defaults
    if _Inputs(function).digest(args, kwargs) != expected:
        return None
    value = function(*args, **kwargs)
    inputs = _Inputs(function)
    if inputs.digest(args, kwargs) != expected or not _is_own(value, inputs.containers):
        return None
    return pickle.dumps(value)


def _is_own(value: Any, shared: set[int]) -> bool:
    """Whether a copy of the value is as good as the value: it is plain, ordered, and no part of the inputs."""
    kind = type(value)
    if kind in (list, tuple, dict):
        items = [*value, *value.values()] if kind is dict else value
        return id(value) not in shared and all(_is_own(item, shared) for item in items)
    return kind in _ATOMS

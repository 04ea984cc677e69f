"""Closed functions: tools that wait without HTTP, and whose result cannot depend on when or where they run.

Such a function reads nothing but plain data, which goes into its identity, and changes nothing. So it can be
run early as a whole, in another process. Every other tool's body runs on the real thread.
"""

from __future__ import annotations

import marshal
import os
import sys
from types import CodeType, FunctionType, ModuleType

from lookahead.core import chance, copies, stubs
from lookahead.core.identity import FIXED, OUTSIDE, UNADDRESSED, digest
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
_CHANCE = {
    "os": {"urandom"},
    "random": set("choice choices expovariate gauss getrandbits lognormvariate randint random randrange".split())
    | {"normalvariate", "Random", "sample", "shuffle", "SystemRandom", "uniform"},
    "secrets": {"choice", "randbelow", "randbits", "token_bytes", "token_hex", "token_urlsafe"},
    "uuid": {"uuid4"},
}
_CHANGES = frozenset(
    """_count_elements add append attrgetter clear delitem difference_update discard extend iadd iand iconcat imul
    insert intersection_update ior isub ixor methodcaller pop popitem remove reverse setdefault setitem shuffle sort
    subtract symmetric_difference_update update""".split()
)
_ATOMS = frozenset({str, int, float, bool, bytes, type(None)})
_LARGEST = 256 << 10


class _Open(Exception):
    """Why a function is not closed."""


class _Code:
    """What a function's bytecode may touch. Any attribute is taken to be used on any module, which errs safely."""

    def __init__(self, code: CodeType) -> None:
        from lookahead.purity.code import Names

        names = Names(code)
        self.code, self.globals, self.attributes, self.constants = (
            code,
            names.globals,
            names.attributes,
            names.constants,
        )
        operations = names.operations
        fingerprint = [part for one in names.codes for part in _fingerprint(one)]
        self.digest = digest(repr(fingerprint).encode(errors="backslashreplace"))
        self.catches = "CHECK_EXC_MATCH" in operations or (
            "PUSH_EXC_INFO" in operations and "WITH_EXCEPT_START" not in operations
        )
        stores = any(name.startswith(("STORE_SUBSCR", "STORE_SLICE", "DELETE_SUBSCR")) for name in operations)
        self.changes = stores or names.works_in_place or not _CHANGES.isdisjoint(self.globals | self.attributes)
        self.compares_identity, self.raises = "IS_OP" in operations, "RAISE_VARARGS" in operations
        self.fault = ""
        if code.co_flags & (0x20 | 0x80 | 0x200):
            self.fault = "it is a generator or a coroutine"
        elif not operations.isdisjoint({"STORE_GLOBAL", "DELETE_GLOBAL", "STORE_ATTR", "DELETE_ATTR"}):
            self.fault = "it changes a global or an attribute"
        elif code.co_freevars and not operations.isdisjoint({"STORE_DEREF", "DELETE_DEREF"}):
            self.fault = "it changes a variable of the function around it"
        elif "IMPORT_NAME" in operations or any(name.startswith("__") for name in self.globals | self.attributes):
            self.fault = "it imports a module or uses a special attribute"


def _fingerprint(code: CodeType) -> list[Any]:
    """List what tells this code from any other. It goes into stored keys, so it must not change."""
    constants = [constant for constant in code.co_consts if type(constant) is not CodeType]
    signature = code.co_varnames, code.co_argcount, code.co_posonlyargcount, code.co_kwonlyargcount
    return [code.co_code, code.co_names, repr(constants), *signature, code.co_flags, code.co_exceptiontable]


_codes: dict[int, _Code] = {}  # By identity, since equal code has constants of its own.
_faults: dict[Tool, str] = {}
_kinds: dict[Tool, tuple[bool, bool, bool]] = {}


class _Inputs:
    """Everything that one call of a closed function can read."""

    def __init__(self, function: Any) -> None:
        self.parts: list[Any] = []
        self.globals: list[tuple[str, str, Any]] = []
        self.containers: dict[int, tuple[int, Any]] = {}  # By id: each one's number, and itself to keep the id in use.
        self.met: list[Any] = []  # All its data, in order.
        self._seen: dict[Any, int] = {}  # Its functions, each with its number.
        self.draws = self._changes = self.catches = self._sleeps = self.connects = self._compares_identity = False
        self._raises = False
        self._packages: set[str] = set()  # The libraries that it uses, but for those of chance and time.
        self._members: list[Any] = []  # What it names in any library.
        self._function(function)
        if self.draws and self._raises:
            raise _Open("it may fail by chance, and would fail less often if an early attempt's failure were dropped")
        if self.connects and self.catches:
            raise _Open("it catches errors, so an early attempt's failure could become its result")
        if self.connects and self._sleeps:
            raise _Open("it sleeps as well as connecting, and calls side by side would not keep its pace")

    def digest(self, args: tuple[Any, ...], kwargs: dict[str, Any]) -> str:
        values = [self._data(arg, "an argument") for arg in (*args, *kwargs.values())]
        if self._changes and self.containers:
            raise _Open("it may change a list or dict that the script can see")
        if self.draws and not chance.is_free():
            raise _Open("it draws random numbers, whose order the script has fixed with a seed")
        if self._compares_identity:
            values.append(copies.aliases_in(self.met))
        if self.connects:
            values += [os.getcwd(), sorted(os.environ.items())]  # Clients find their servers there.
            values.append(sys.modules["_socket"].getdefaulttimeout())
        values.append(self._libraries())
        data = marshal.dumps(
            [self.parts, values, list(kwargs), sys.get_int_max_str_digits()], 2
        )  # Version 2 gives equal values equal bytes.
        if len(data) > _LARGEST:
            raise _Open("it reads too much data")
        return digest(data)

    def _libraries(self) -> str:
        from lookahead.purity import Impure
        from lookahead.purity.library_state import state_of

        try:
            return state_of(self._packages | ({"socket"} if self.connects else set()), self._members)
        except (Impure, RecursionError) as fault:
            raise _Open(f"it {fault}") from None

    def _function(self, function: Any) -> None:
        if type(function) is not FunctionType or "-packages/" in function.__code__.co_filename:
            raise _Open("it is a library's code, and has not made an HTTP request")
        if function in self._seen:
            return self.parts.append(self._seen[function])
        self._seen[function] = len(self._seen)
        own = stubs.original(function.__code__)
        code = _codes.get(copies.identity(own)) or _codes.setdefault(copies.identity(own), _Code(own))
        if code.fault:
            raise _Open(code.fault)
        self._changes |= code.changes
        self.catches |= code.catches
        self._raises |= code.raises
        self._compares_identity |= code.compares_identity
        self.met += code.constants
        self.parts.append(code.digest)
        self.parts.append(self._data({k: v for k, v in vars(function).items() if k != "__wrapped__"} or None, "itself"))
        namespace = function.__globals__
        for name in code.globals:
            if name in namespace:
                if self._use(namespace[name], name, code):
                    self.globals.append((function.__module__, name, namespace[name]))
            elif name in _BARRED:
                raise _Open(f"it uses {name}")
            else:
                self.parts.append(_label(function.__builtins__.get(name)))  # type: ignore[attr-defined, unused-ignore]
        cells = [cell.cell_contents for cell in function.__closure__ or ()]
        self.parts += function.__kwdefaults__ or ()
        for value in (*(function.__defaults__ or ()), *(function.__kwdefaults__ or {}).values(), *cells):
            self._use(value, "a default or an outer variable", code)

    def _use(self, value: Any, name: str, code: _Code) -> bool:
        """Returns whether it is data."""
        if type(value) is ModuleType:
            for used in code.attributes:
                if hasattr(value, used):
                    self._member(value.__name__, used, getattr(value, used))
            self._member(value.__name__, "", value)
        elif origin := _origin(value):
            self._member(*origin, value)
        elif type(value) is FunctionType and not hasattr(value, "__lookahead_tool__"):
            self._function(value)
        else:
            self.parts.append(self._data(value, name))
            return True
        return False

    def _member(self, module: str, name: str, value: Any) -> None:
        """The function uses this module, or something in it."""
        package = module.partition(".")[0]
        leads_out = type(value) is ModuleType and value.__name__.partition(".")[0] not in (package, *_PURE)
        if package in _CHANCE and (not name or name in _CHANCE[package]):
            self.draws |= bool(name)
        elif package == "time" and name in ("", "sleep"):
            self._sleeps |= bool(name)
        elif (package not in _PURE and package not in _NETWORK) or leads_out or name == "NormalDist":
            raise _Open(f"it uses {module}.{name}".rstrip("."))
        else:
            self._packages.add(package)
        self._members.append(value)
        self.connects |= package in _NETWORK
        self._changes |= name in _CHANGES  # It may have been imported under another.
        self.parts.append((module, name, _label(value)))

    def _data(self, value: Any, name: str, depth: int = 0) -> Any:
        kind = type(value)
        self.met.append(value)
        if kind in _ATOMS:
            return value
        if kind.__name__ == "Pattern" and kind.__module__ == "re":
            return "pattern", value.pattern, int(value.flags)
        if kind not in (list, tuple, dict, set, frozenset):
            raise _Open(f"it uses {name}, which is no plain data ({kind.__name__})")
        if depth > 30 or len(value) > 10_000:
            raise _Open("it reads too much data")
        if kind not in (tuple, frozenset):
            if id(value) in self.containers:
                return ["the same as", self.containers[id(value)][0]]  # `is` tells it from an equal one.
            self.containers[id(value)] = len(self.containers), value
        items = [*value, *value.values()] if kind is dict else [*value]
        if plain := _ATOMS.issuperset(map(type, items)):
            self.met += items
        return [kind.__name__, items if plain else [self._data(item, name, depth + 1) for item in items]]


def _label(value: Any) -> Any:
    """Tells what a library provides from what the script may have patched in."""
    return value if type(value) in _ATOMS else (type(value).__name__, str(getattr(value, "__qualname__", "")))


def _origin(value: Any) -> tuple[str, str] | None:
    """The module and name of a library's function or class. A method of the script's own object has none."""
    name = getattr(value, "__name__", None) if callable(value) else None
    for module in ("time", "random", "os", getattr(value, "__module__", None)) if type(name) is str else ():
        library = sys.modules.get(module or "")
        is_known = module and module.partition(".")[0] in (*sys.stdlib_module_names, *_NETWORK)
        if module and name and is_known and getattr(library, name, None) is value:
            return module, name
    return None


def why_not(tool: Tool) -> str:
    """Why the function is not closed, whatever its arguments."""
    if tool not in _faults:
        try:
            inputs = _Inputs(tool.function)
            _kinds[tool] = inputs.draws, inputs.connects, inputs.catches
        except (_Open, ValueError) as fault:
            _faults[tool] = str(fault)
        else:
            _faults[tool] = ""
    return _faults[tool]


def let_go() -> None:
    """Keep the script's tools alive no longer."""
    _faults.clear()
    _kinds.clear()


def draws(tool: Tool) -> bool:
    """Whether a closed function uses randomness, which it must then take from `chance.Apart`."""
    return _kinds[tool][0]


def connects(tool: Tool) -> bool:
    """Whether a closed function uses the network."""
    return _kinds[tool][1]


def has_room(tool: Tool) -> bool:
    """Whether the script's recursion limit lets it take this closed function's value from a fork."""
    return copies.has_room(_kinds[tool][2])


def reads(tool: Tool) -> tuple[str, ...]:
    """What a closed function reads besides its marks."""
    if not connects(tool):
        return ()
    return (OUTSIDE,) if tool.quota != "model" else (UNADDRESSED, FIXED) if tool.reads_nothing else (UNADDRESSED,)


def is_closed(tool: Tool) -> bool:
    return not why_not(tool)


def digest_of(tool: Tool, args: tuple[Any, ...], kwargs: dict[str, Any]) -> str | None:
    """What identifies this call as a whole, or None if its body has to run on the real thread."""
    try:
        if why_not(tool):
            return None
        inputs = _Inputs(tool.function)
        return inputs.digest(args, kwargs) if inputs.draws == draws(tool) else None
    except (_Open, ValueError, OSError):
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
    import warnings
    from types import CellType

    (code, module, defaults, keyword_defaults, cells), settings, args, kwargs = pickle.loads(packed)
    for owner, name, value in settings:
        setattr(sys.modules[owner], name, value)
    function = FunctionType(marshal.loads(code), vars(sys.modules[module]), None, defaults, tuple(map(CellType, cells)))
    function.__kwdefaults__ = keyword_defaults
    if _Inputs(function).digest(args, kwargs) != expected:
        return None
    chance.Apart()
    with warnings.catch_warnings(record=True, action="always") as warned, copies.Shallow():
        value = function(*args, **kwargs)
    inputs = _Inputs(function)
    if warned or inputs.digest(args, kwargs) != expected or not _is_own(value, inputs.containers):
        return None
    return _pickled(value, inputs.met)


def _pickled(value: Any, met: list[Any]) -> bytes:
    """A plain pickle. If the value has parts of the inputs, a second one follows, in which they go by their places."""
    import io
    import pickle

    places, used = copies.places_in(met), []

    class Referring(pickle.Pickler):
        def persistent_id(self, part: Any) -> int | None:
            if (place := places.get(copies.identity(part))) is not None:
                used.append(place)
            return place

    Referring(second := io.BytesIO()).dump(value)
    return pickle.dumps(value) + second.getvalue() * bool(used)


def value_in(answer: bytes, tool: Tool, args: tuple[Any, ...], kwargs: dict[str, Any]) -> Any:
    """What `run_packed` gave for this call, with the script's own objects in it."""
    import io
    import pickle

    value = pickle.load(file := io.BytesIO(answer))
    if file.tell() == len(answer):
        return value
    (inputs := _Inputs(tool.function)).digest(args, kwargs)

    class Referring(pickle.Unpickler):
        def persistent_load(self, place: int) -> Any:
            return inputs.met[place]

    return Referring(file).load()


def _is_own(value: Any, shared: dict[int, Any]) -> bool:
    """Whether a copy of the value is as good as the value: it is plain, ordered, and no part of the inputs."""
    kind = type(value)
    if kind in (list, tuple, dict):
        items = [*value, *value.values()] if kind is dict else value
        return id(value) not in shared and all(_is_own(item, shared) for item in items)
    return kind in _ATOMS and value == value  # Only its identity makes a NaN equal to itself.

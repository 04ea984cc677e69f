"""Sorts objects by how they keep their state, which decides how they are watched."""

from __future__ import annotations

import io
import sys
from collections import deque
from functools import cache, partial
from types import BuiltinMethodType, CellType, FunctionType, MemberDescriptorType, MethodType, ModuleType

from lookahead.script.data import state, streams
from lookahead.script.data.paths import built_in, defines, is_users_module
from lookahead.script.origin import other_threads

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from typing import Any

HTTP = frozenset({"httpx", "httpx2", "requests", "aiohttp", "openai", "anthropic", "urllib.request", "urlopen"})
DRIVERS = frozenset({"psycopg", "psycopg2", "asyncpg", "MySQLdb", "pyodbc", "duckdb", "grpc", "zmq", "sqlalchemy"})
CALLABLES = (MethodType, BuiltinMethodType, staticmethod, classmethod, property, partial)

_CONNECTION_METHODS = ("cursor", "commit", "sendall", "sendmail", "execute_command", "communicate", "insert_one")
_VALUES = frozenset("builtins datetime decimal enum fractions ipaddress pathlib re typing uuid zoneinfo".split())
# Their objects stand for something outside the script's data, and change as it does.
_HANDLES = DRIVERS | frozenset(
    """_asyncio _contextvars _socket _ssl _thread _weakrefset aiohttp anyio asyncio boto3 botocore concurrent
    contextvars http httpcore httpcore2 logging lookahead multiprocessing os pymongo redis select selectors
    socket sqlite3 ssl subprocess threading tqdm trio urllib3 weakref""".split()
)
_SLOTS = {
    "logging.Logger": ("level", "disabled", "propagate"),
    "logging.RootLogger": ("level", "disabled"),
    "threading.Semaphore": ("_value",),
    "threading.BoundedSemaphore": ("_value",),
    "queue.Queue": ("queue", "unfinished_tasks"),
    "queue.LifoQueue": ("queue", "unfinished_tasks"),
    "queue.PriorityQueue": ("queue", "unfinished_tasks"),
}
_SHARED = {"threading.Event": state.EVENT, "_thread.lock": state.LOCK, "_queue.SimpleQueue": state.SIMPLE_QUEUE}
_WEAK = "weakref.WeakKeyDictionary", "weakref.WeakValueDictionary", "_weakrefset.WeakSet"
_OF_TASKS = "asyncio.queues.", "asyncio.locks.", "_asyncio.Future", "concurrent.futures._base.Future"


class Role:
    """What all objects of one class have in common."""

    def __init__(self, kind: type) -> None:
        base, module = built_in(kind), str(kind.__module__)
        self.name, package = f"{module}.{kind.__name__}", module.partition(".")[0]
        self.code = issubclass(kind, (type, ModuleType, FunctionType, CellType, *CALLABLES))
        self.container = base if issubclass(base, list | tuple | dict | set | frozenset | deque) else None
        self.users = is_users_module(module) or kind.__name__ == "SimpleNamespace"
        libraries = [one for one in kind.__mro__[:-1] if not is_users_module(one.__module__)]
        # A library's code may use any of its attributes, not only those that the script's code names.
        self.open = any(one.__module__ not in ("abc", "typing", "types", "builtins") for one in libraries)
        self.connects = not self.users and any(defines(kind, name) for name in _CONNECTION_METHODS)
        is_client = package in HTTP and not defines(kind, "model_fields")
        is_value = package in _VALUES and not (defines(kind, "__next__") or defines(kind, "ag_frame"))
        is_value &= kind not in (bytearray, memoryview)
        is_value &= not issubclass(kind, BaseException)
        self.opaque = not (self.users or self.container) and (
            self.connects or is_client or is_value or package in _HANDLES or _is_numpy_value(kind)
        )
        self.opaque |= defines(kind, "_member_map_") and not self.users
        self.opaque &= self.name != "_thread._local"
        slots = [
            name
            for one in kind.__mro__
            if "__slots__" in one.__dict__
            for name, value in list(one.__dict__.items())
            if type(value) is MemberDescriptorType
        ]
        pointers = len(slots) + (kind.__dictoffset__ > 0) + (kind.__weakrefoffset__ > 0)
        is_plain = self.container or issubclass(kind, (BaseException, int, float, str, bytes))
        self.native = defines(kind, "_constructor") or (  # The first is a pandas frame or series.
            not (is_plain or self.name == "_thread._local") and kind.__basicsize__ > object.__basicsize__ + 8 * pointers
        )
        self.slots = [*slots, "args"] if issubclass(kind, BaseException) else slots
        self.stream = issubclass(kind, io.IOBase)
        self.is_final = defines(kind, "__del__") or kind is memoryview or package == "tempfile"  # Its end shows.
        self.has_dict = bool(kind.__dictoffset__)


def _is_numpy_value(kind: type) -> bool:
    return any(base.__module__ == "numpy" and base.__name__ in ("generic", "dtype", "ufunc") for base in kind.__mro__)


role_of: Callable[[type], Role] = cache(Role)


def may_hold_data(module: str) -> bool:
    package = module.partition(".")[0]
    return package not in sys.stdlib_module_names and package not in HTTP and package not in _HANDLES


def watched_slots(role: Role) -> tuple[str, ...]:
    """With other threads about, a change to a queue or semaphore may be theirs, and they will make it again."""
    return () if other_threads() and not role.name.startswith("logging") else _SLOTS.get(role.name, ())


def is_handover(role: Role) -> bool:
    """Whether it passes something between threads or tasks, and there may be others."""
    is_of_threads = is_special(role) and not role.name.startswith("logging")
    return role.name.startswith(_OF_TASKS) or (is_of_threads and other_threads() > 0)


def is_special(role: Role) -> bool:
    return role.name in _SLOTS or role.name in _SHARED


def watcher_of(thing: Any, role: Role) -> state.Kind | None:
    """The way to watch an object of the standard library or an HTTP library that has one of its own."""
    kind = type(thing)
    if role.name in _SHARED:
        return None if other_threads() else _SHARED[role.name]
    if role.stream:
        return streams.watcher_of(thing)
    if kind.__name__ in ("Client", "AsyncClient", "Session") and role.name.startswith(("httpx", "requests.")):
        return state.CLIENT
    if any(base.__module__ == "_random" for base in kind.__mro__):
        return None if kind.__name__ == "SystemRandom" else state.RANDOM
    if defines(kind, "total_changes"):
        return state.DATABASE
    if role.name.startswith("multiprocessing.sharedctypes.Synchronized"):
        return state.SHARED_MEMORY
    if role.name in _WEAK:
        return state.WEAK
    return state.VARIABLE if kind.__name__ == "ContextVar" else None

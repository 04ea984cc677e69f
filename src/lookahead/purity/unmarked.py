"""A digest of all that a call can reach, for a function that nobody has vouched for.

The walk does not ask which parts of an object the code uses. It takes every object whole, and refuses any that it
cannot take whole. That leaves plain data, the user's functions, plain classes and their instances, and the listed
members of the standard library. A module is never a value: only the member that `module.member` names is in reach.
"""

from __future__ import annotations

import re
import sys
from collections import Counter, OrderedDict
from collections.abc import Mapping, Sequence
from functools import partial
from hashlib import blake2b
from numbers import Number
from types import FunctionType, MemberDescriptorType, ModuleType
from typing import Any

from lookahead.core import stubs
from lookahead.core.copies import aliases_in, identity
from lookahead.process import cpython
from lookahead.purity import Impure, libraries, standard
from lookahead.purity.code import names_in
from lookahead.purity.inputs import ATOMS, Inputs, is_users
from lookahead.purity.paths import FORMATTING, Path, check_template, paths_in
from lookahead.purity.values import CONTAINERS, is_plain_class, is_plain_dict, slot_values

_DESCRIPTIONS = frozenset(
    """__annotate_func__ __annotations__ __annotations_cache__ __dataclass_fields__ __dataclass_params__ __dict__
    __getnewargs__ __getstate__ __orig_bases__ __replace__ __setstate__ __slotnames__ __weakref__""".split()
)
"""Members of a class that nothing in reach can name, and that only `copy`, `pickle` and their like look at."""
_GENERATED = ("__create_fn__.", "_recursive_repr.", "recursive_repr.", "namedtuple.")
"""Where `dataclass` and `namedtuple` define the methods that they give a class."""


class UnmarkedInputs(Inputs):
    is_marked = False

    def __init__(self, function: FunctionType, arguments: Any) -> None:
        self.objects, self.numbers, self.pickled, self.constants = [], {}, {}, []
        self.classes: list[type] = []
        self.addresses: list[int] = []
        self.catches = False  # No handler in reach can catch a `RecursionError`.
        self._hash = blake2b(b"unmarked", digest_size=16)
        self._operations, self._modules = set(), {}
        positional, *named = arguments
        self._put([name for name, _ in named])
        self._add_each(*positional, *(value for _, value in named))
        self._add_function(function)
        # Only its address tells one NaN from another, as a key or in a list.
        nans = [identity(one) for one in self.constants if type(one) in (float, complex) and one != one]
        aliases = "IS_OP" in self._operations and aliases_in(self.constants)
        self._put(libraries.settings({}, set()), standard.state(self._modules), nans, aliases)
        self._put(sys.version, hash("the seed decides the order of sets"))
        self.lasting_key = self._hash.hexdigest()
        self._put(self.addresses)
        self.key = self._hash.hexdigest()

    def is_same(self, earlier: Inputs) -> bool:
        return super().is_same(earlier) and all(a is b for a, b in zip(self.constants, earlier.constants, strict=True))

    def _add_each(self, *values: Any) -> None:
        self._put(len(values))
        for value in values:
            self._add(value)

    def _add_members(self, members: dict[str, Any]) -> None:
        self._put(list(members))
        self._add_each(*members.values())

    def _add(self, value: Any, may_be_called: bool = True) -> None:
        kind = type(value)
        if kind is re.RegexFlag:
            self._put("flag", int(value))
        elif type(kind) is not type:  # Even to hash its class could run the user's code.
            raise _out_of_bounds(value)
        elif kind in ATOMS:
            self.constants.append(value)
            self._put(value)
        elif kind is tuple or kind is frozenset:
            self.constants.append(value)
            self._add_container(value, kind)
        else:
            if callable(value) and not is_users(kind):
                self._put("address")
                self.addresses.append(identity(value))  # `repr` and `hash` give it away.
            self._add_object(value, kind)

    def _add_object(self, value: Any, kind: type) -> None:
        number = self.numbers.setdefault(identity(value), len(self.objects))
        if number < len(self.objects):
            self._put("again", number)
            return
        self.objects.append(value)
        self._put(kind.__name__)
        if kind in CONTAINERS or kind is set:
            self._add_container(value, kind)
        elif kind is FunctionType and is_users(value):
            self._add_function(value)
        elif kind is type and is_users(value):
            self._add_class(value)
        elif is_users(kind):
            self._add_instance(value, kind)
        else:
            self._add_from_library(value, kind)

    def _add_container(self, value: Any, kind: Any) -> None:
        if kind is Counter or kind is OrderedDict:
            self._modules["collections"] = None
        if issubclass(kind, dict) and not is_plain_dict(value):
            raise _out_of_bounds(value)
        if issubclass(kind, dict):
            self._put(hash(tuple(dict.keys(value))))  # A set that is made from it takes its keys' hashes from it.
        if kind is set or kind is frozenset:
            self._put(_table_of(value))
        super()._add_container(value, kind)

    def _add_function(self, function: FunctionType) -> None:
        for path in paths_in(stubs.original(function.__code__)):
            self._add_path(path, function)
        self._add_each(*self._add_code(function))

    def _add_code(self, function: FunctionType) -> list[Any]:
        """Add the function's bytecode and attributes, and return the values that it carries."""
        names, keywords = names_in(stubs.original(function.__code__)), function.__kwdefaults__ or {}
        self._operations |= names.operations
        self.constants += names.constants
        self._put([_table_of(one) for one in names.constants if type(one) is frozenset])  # A set display copies these.
        self._put(names.digest, function.__qualname__, list(keywords))
        self._add_members(vars(function) if is_users(function) else {})
        cells = [cell.cell_contents for cell in function.__closure__ or ()]
        return [*(function.__defaults__ or ()), *keywords.values(), *cells]

    def _add_path(self, path: Path, function: Any) -> None:
        scope = function.__globals__ if path.name in function.__globals__ else function.__builtins__
        value, rest = _member(scope, path.name), list(path.attributes)
        while type(value) is ModuleType and rest:
            value = _member(vars(value), rest.pop(0))
        for at, attribute in enumerate(rest):
            if attribute in FORMATTING:
                check_template(None if at else value)
        if path.is_called and not rest and (type(value) is FunctionType or standard.home_of(value)):
            self._add_object(value, type(value))  # Its address cannot matter, so it may be younger than the snapshot.
        else:
            self._add(value)

    def _add_class(self, kind: type) -> None:
        members = {name: member for name, member in vars(kind).items() if name not in _DESCRIPTIONS}
        if "__del__" in members or type(vars(kind).get("__dict__")) not in (type(None), type(FunctionType.__code__)):
            raise _out_of_bounds(kind)
        self.classes.append(kind)
        roles = [issubclass(kind, role) for role in (tuple, Mapping, Number, Sequence)]  # It may be registered as one.
        self._put(kind.__name__, kind.__qualname__, roles, list(members))
        self._add_each(*(base for base in kind.__bases__ if base is not object and base is not tuple))
        for member in members.values():
            self._add_class_member(member)

    def _add_class_member(self, member: Any) -> None:
        kind = type(member)
        self._put(kind.__name__)
        if kind is staticmethod or kind is classmethod:
            self._add_class_member(member.__func__)
        elif kind is property:
            self._add_each(member.fget, member.fset, member.fdel)
        elif kind is MemberDescriptorType:
            self._put(member.__name__)
            self._add(member.__objclass__)
        elif kind is type(Path.name):  # A field of a named tuple.
            self._put(member.__reduce__()[1])
        elif kind is FunctionType and _is_generated(member):
            self._add_generated(member)
        else:
            self._add(member)

    def _add_generated(self, method: FunctionType) -> None:
        """Add a method that Python wrote. It uses special attributes, but only to get at its object's fields."""
        dataclasses = getattr(sys.modules.get("dataclasses"), "__dict__", {})
        helpers = object, tuple.__new__, dataclasses.get("_HAS_DEFAULT_FACTORY"), dataclasses.get("FrozenInstanceError")
        for value in self._add_code(method):
            if type(value) is set and method.__name__ == "__repr__":  # It has the objects that are being shown.
                self._put(len(value))
            elif not any(value is helper for helper in helpers):
                self._add_class_member(value)
        scope = method.__globals__
        names = (name for name in names_in(method.__code__).globals if name[0] != "_" and name != "get_ident")
        self._add_each(*(scope[name] for name in names if name in scope))  # A thread's id only guards `repr`'s cycles.

    def _add_instance(self, value: Any, kind: type) -> None:
        if not is_plain_class(kind):
            raise _out_of_bounds(value)
        self._add(kind)
        if issubclass(kind, tuple):
            self._add_container(value, tuple)
        if kind.__dictoffset__:
            self._add(object.__getattribute__(value, "__dict__"))
        slots = slot_values(value)
        self._put(list(slots))
        self._add_each(*slots.values())

    def _add_from_library(self, value: Any, kind: type) -> None:
        if kind is range or value is NotImplemented or value is Ellipsis:
            self._put(repr(value))
        elif kind is re.Pattern:
            self._modules["re"] = None
            self._put(value.pattern, int(value.flags))
        elif kind is partial:
            self._add_each(value.func, value.args, value.keywords, vars(value))
        elif (module := standard.home_of(value)) and not _holds_data(value):
            self._modules[module] = None
            self._put(module, value.__name__, [name for name in getattr(value, "__dict__", ()) if name[-2:] != "__"])
        elif kind is type(str.lower) and value.__objclass__ is str and value.__name__.isalpha():
            if value.__name__ in FORMATTING:
                check_template(None)
            self._put(value.__name__)
        else:
            raise _out_of_bounds(value)


def inputs_of(function: FunctionType, arguments: Any, is_marked: bool) -> Inputs:
    return Inputs(function, arguments) if is_marked else UnmarkedInputs(function, arguments)


def _table_of(items: set[Any] | frozenset[Any]) -> tuple[bytes, int]:
    """Return what decides a set's future order: the hash in each slot of its table, and where `pop` will look next."""
    head = cpython.words(8).from_address(id(items))  # The start of a `PySetObject`.
    last_slot, table, _, finger = head[4:]
    slots = cpython.words(2 * (last_slot + 1)).from_address(table)
    if head[4:6] != [last_slot, table]:  # Python lets no other thread run between this test and the copy.
        raise Impure("has no mark, and can reach a set that another thread is changing")
    return memoryview(bytes(slots)).cast("Q")[1::2].tobytes(), finger


def _member(namespace: dict[str, Any], name: str) -> Any:
    if type(namespace) is not dict or name not in namespace:
        raise Impure(f"has no mark, and uses {name}, which is not plainly defined")
    return namespace[name]


def _is_generated(function: FunctionType) -> bool:
    code = function.__code__
    if code.co_filename != "<string>" and not libraries.is_standard(code.co_filename):
        return False
    module = str(function.__globals__.get("__name__"))
    return code.co_qualname.startswith(_GENERATED) or module.startswith("namedtuple_")


def _holds_data(value: Any) -> bool:
    """Say whether the script has hung data of its own on this function or class of a library."""
    members = [member for name, member in getattr(value, "__dict__", {}).items() if name[-2:] != "__"]
    if type(value) is FunctionType:
        return bool(members)
    return not all(type(member) in ATOMS or hasattr(type(member), "__get__") for member in members)


def _out_of_bounds(value: Any) -> Impure:
    has_name = any(type(value) is kind for kind in (type, FunctionType, ModuleType, type(len)))
    what = value.__name__ if has_name else f"a {type(value).__name__}"
    return Impure(f"has no mark, and can reach {what}")

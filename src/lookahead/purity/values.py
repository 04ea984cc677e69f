"""A pure call's value as bytes. Parts of its inputs go by reference, so the real thread gets its own objects back."""

from __future__ import annotations

import gc
import io
import pickle
import sys
from collections import Counter, OrderedDict, defaultdict, deque
from contextlib import suppress
from enum import Enum
from importlib import import_module
from itertools import pairwise
from types import MemberDescriptorType
from typing import Any

from lookahead.core.copies import identity, places_in
from lookahead.purity import Impure
from lookahead.purity.inputs import ATOMS, SHOWN_WHOLE, Inputs, has_own_pickling, is_users

CONTAINERS = frozenset({list, tuple, dict, bytearray, Counter, OrderedDict, defaultdict, deque})


def is_plain_dict(mapping: Any) -> bool:
    """Say whether a dict is no more than its items. A key that the user's code hashes may have had another hash."""
    keys = dict.keys(mapping)
    has_plain_keys = ATOMS.issuperset(map(type, keys)) or all(map(_is_plain_key, keys))
    return has_plain_keys and not getattr(mapping, "__dict__", None)


def _is_plain_key(key: Any) -> bool:
    return all(map(_is_plain_key, key)) if type(key) is tuple else type(key) in ATOMS


def is_plain_class(kind: type) -> bool:
    """Say whether an object of this class is no more than its fields. A base such as `list` holds content too."""
    return all(base is object or base is tuple or is_users(base) for base in kind.__mro__)


def pack(value: Any, inputs: Inputs) -> bytes:
    packer = _Packer(packed := io.BytesIO(), inputs, _older_parts(value, inputs) if inputs.is_marked else {})
    try:
        packer.dump(value)
    except (pickle.PicklingError, TypeError, AttributeError) as error:
        raise Impure(f"returns what cannot be copied ({error})") from None
    spans = sorted(_span(array) for array in packer.arrays.values() if array.size)
    if any(later[0] < earlier[1] for earlier, later in pairwise(spans)):
        raise Impure("returns arrays that share memory")
    if not all(array.flags.forc and array.dtype.isnative for array in packer.arrays.values()):
        raise Impure("returns an array whose copy may differ in its strides or its byte order")
    return packed.getvalue()


def _older_parts(value: Any, inputs: Inputs) -> dict[int, Any]:
    """By identity, what the value may hold that the call did not make. The worker froze its heap just before."""
    young, older, seen, parts = set(map(identity, gc.get_objects())), dict(inputs.pickled), set[int](), [value]
    while parts := [part for part in parts if type(part) not in ATOMS and identity(part) not in seen]:
        seen.update(map(identity, parts))
        older |= {identity(part): part for part in filter(gc.is_tracked, parts) if identity(part) not in young}
        parts = gc.get_referents(*{identity(part): part for part in parts if identity(part) not in older}.values())
    return older


def _cannot_change(value: Any) -> bool:
    """Or else its copy is itself, as with a class."""
    kind, numpy = type(value), sys.modules.get("numpy")
    if kind in (tuple, slice) or f"{kind.__module__}.{kind.__name__}" in SHOWN_WHOLE:
        return True
    return bool(numpy and issubclass(kind, numpy.dtype)) or pickle.loads(pickle.dumps(value)) is value


def _span(array: Any) -> tuple[int, int]:
    """The addresses at which its items begin and end."""
    start = array.__array_interface__["data"][0]
    reaches = [(length - 1) * stride for length, stride in zip(array.shape, array.strides, strict=True)]
    return start + sum(min(0, one) for one in reaches), start + sum(max(0, one) for one in reaches) + array.itemsize


def unpack(packed: bytes, inputs: Inputs) -> Any:
    """Raises `Impure` if it is not clear which of two equal inputs the value has in it."""
    return _Unpacker(io.BytesIO(packed), inputs).load()


def _slots(kind: type) -> list[MemberDescriptorType]:
    return [slot for owner in kind.__mro__ for slot in vars(owner).values() if type(slot) is MemberDescriptorType]


def slot_values(instance: Any) -> dict[int, Any]:
    """Return what is in those of an object's `__slots__` that are set, by their places."""
    found = {}
    for place, slot in enumerate(_slots(type(instance))):
        with suppress(AttributeError):
            found[place] = slot.__get__(instance)
    return found


def _make(kind: Any, items: tuple[Any, ...] | None) -> Any:
    return object.__new__(kind) if items is None else tuple.__new__(kind, items)


def _fill(instance: Any, state: tuple[dict[str, Any] | None, dict[int, Any]]) -> None:
    fields, slots = state
    if fields is not None:
        object.__setattr__(instance, "__dict__", fields)
    for place, value in slots.items():
        _slots(type(instance))[place].__set__(instance, value)


class _Packer(pickle.Pickler):
    def __init__(self, file: io.BytesIO, inputs: Inputs, older: dict[int, Any]) -> None:
        super().__init__(file, pickle.HIGHEST_PROTOCOL)
        self._inputs, self._older, self._places = inputs, older, places_in(inputs.constants)
        self._repeats: dict[int, list[int]] = {}  # By identity: the later places of an input that was met again.
        for place, constant in enumerate(map(identity, inputs.constants)):
            if self._places.get(constant, place) != place:
                self._repeats.setdefault(constant, []).append(place)
        self._unordered: set[int] = set()  # Sets whose order nothing depends on.
        self.arrays: dict[int, Any] = {}  # Of numpy, by identity. Each one's copy has memory of its own.

    def persistent_id(self, value: Any) -> int | tuple[int, ...] | str | None:
        kind, inputs = type(value), self._inputs
        if (place := self._places.get(identity(value))) is not None:
            repeats = self._repeats.pop(identity(value), None)
            return (place, *repeats) if repeats else ~place
        if kind in ATOMS:
            if value is getattr(sys.modules.get("numpy"), "nan", self):
                return "numpy"
            if value != value:
                raise Impure("returns NaN, which only its identity makes equal to itself")
            return None
        if (number := inputs.numbers.get(identity(value))) is not None:
            return number
        if kind in (set, frozenset) and identity(value) not in self._unordered:
            raise Impure("returns a set, whose order a copy may not keep")
        if inputs.is_marked:
            self._check_apart(value)
        else:
            self._check_plain(value)
        return None

    def _check_plain(self, value: Any) -> None:
        """Refuse a value of a function with no mark, unless its copy is sure to be exact."""
        kind = type(value)
        if kind in CONTAINERS:
            is_plain = not issubclass(kind, dict) or is_plain_dict(value)
        else:
            is_plain = any(value is one for one in (*CONTAINERS, _make, _fill))
            is_plain |= kind in self._inputs.classes and is_plain_class(kind)
        if not is_plain:
            raise Impure(f"has no mark, and returns a {kind.__name__} that is not plain data")

    def reducer_override(self, value: Any) -> Any:
        """Copy a plain object field by field, whatever its class says about pickling."""
        if not (is_users(kind := type(value)) and is_plain_class(kind)):
            return NotImplemented
        items = tuple(tuple.__iter__(value)) if issubclass(kind, tuple) else None
        fields = object.__getattribute__(value, "__dict__") if kind.__dictoffset__ else None
        return _make, (kind, items), (fields, slot_values(value)), None, None, _fill

    def _check_apart(self, value: Any) -> None:
        """A change to the copy would not reach an input that the value shares memory with."""
        if names := getattr(value, "__pydantic_fields_set__", None):
            self._unordered.add(identity(names))
        inside, kind = self._older, type(value)
        if kind is object or (identity(value) in inside and not _cannot_change(value)):
            raise Impure("returns a part of what it was given, or of a library")
        if _pickles_in_part(value):
            raise Impure(f"returns a {kind.__name__}, whose copy may differ")
        if (numpy := sys.modules.get("numpy")) and issubclass(kind, numpy.ndarray):
            self.arrays[identity(value)] = value
            arrays = (one for one in inside.values() if issubclass(type(one), numpy.ndarray))
            if value.base is not None and any(numpy.may_share_memory(value, array) for array in arrays):
                raise Impure("returns a view of what it was given")


def _pickles_in_part(value: Any) -> bool:
    """A library's way to pickle knows nothing of the user's subclass, and an error loses its cause and its frames."""
    kind: Any = type(value)
    if kind in CONTAINERS:
        return bool(getattr(value, "__dict__", None))
    if is_users(kind) and not (is_plain_class(kind) or issubclass(kind, type | Enum)):
        is_default = kind.__reduce_ex__ is object.__reduce_ex__ and kind.__reduce__ is object.__reduce__
        return has_own_pickling(kind) or not is_default or issubclass(kind, list | dict)
    return issubclass(kind, BaseException)


class _Unpacker(pickle.Unpickler):
    def __init__(self, file: io.BytesIO, inputs: Inputs) -> None:
        super().__init__(file)
        self._inputs = inputs

    def persistent_load(self, number: int | tuple[int, ...] | str) -> Any:
        if isinstance(number, str):
            return import_module(number).nan
        if isinstance(number, tuple):  # In the worker, all these places held one object.
            first, *others = (self._inputs.constants[place] for place in number)
            if any(other is not first for other in others):
                raise Impure("returns one of several equal inputs")
            return first
        return self._inputs.objects[number] if number >= 0 else self._inputs.constants[~number]

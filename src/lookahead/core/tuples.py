"""`typing.NamedTuple`, made so that it does not slow the start of every run.

It needs no `typing`, and compiles a class's constructor only when that is first called.
"""

from __future__ import annotations

from collections import namedtuple

__all__ = ["NamedTuple"]

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import NamedTuple
else:
    _Widest = namedtuple("_Widest", "a b c d e f g h i j k l m n o p")
    _GETTERS = [getattr(_Widest, field) for field in _Widest._fields]

    class _Record(tuple):
        __slots__ = ()
        _asdict, __getnewargs__ = _Widest._asdict, _Widest.__getnewargs__

        def __new__(cls, /, *args, **kwargs):
            if len(args) == len(cls._fields) and not kwargs:
                return tuple.__new__(cls, args)
            made = namedtuple(cls.__name__, cls._fields, defaults=cls._field_defaults.values())
            cls.__new__ = staticmethod(made.__new__)
            return cls(*args, **kwargs)

        def _replace(self, /, **changes):
            made = tuple.__new__(type(self), map(changes.pop, self._fields, self))
            if changes:
                raise TypeError(f"{type(self).__name__} has no field {next(iter(changes))!r}")
            return made

        def __repr__(self):
            return f"{type(self).__name__}({', '.join(f'{key}={value!r}' for key, value in self._asdict().items())})"

    class _Maker(type):
        def __new__(cls, name, bases, body):
            fields = tuple(body.get("__annotations__", ()))
            body["_field_defaults"] = {field: body[field] for field in fields if field in body}
            body |= zip(fields, _GETTERS[: len(fields)], strict=True)
            return type(name, (_Record,), body | {"__slots__": (), "_fields": fields, "__match_args__": fields})

    NamedTuple = type.__new__(_Maker, "NamedTuple", (), {})

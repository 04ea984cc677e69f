"""`typing.NamedTuple`, made so that it does not slow the start of every run.

It needs no `typing`, and compiles a class's constructor only when that is first given a keyword.
"""

from __future__ import annotations

from collections import namedtuple

__all__ = ["NamedTuple"]

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import NamedTuple
else:
    from collections import _tuplegetter

    class _Record(tuple):
        __slots__ = ()

        def __new__(cls, /, *args, **kwargs):
            if not kwargs and (rest := cls._rests.get(len(args))) is not None:
                return tuple.__new__(cls, args + rest)
            made = namedtuple(cls.__name__, cls._fields, defaults=cls._field_defaults.values())
            cls.__new__ = staticmethod(made.__new__)
            return cls(*args, **kwargs)

        def __getnewargs__(self):
            return tuple(self)

        def _asdict(self):
            return dict(zip(self._fields, self, strict=True))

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
            defaults = tuple(body["_field_defaults"].values())  # `_rests` has what to add to each number of arguments.
            body["_rests"] = {len(fields) - len(defaults) + at: defaults[at:] for at in range(len(defaults) + 1)}
            body |= {field: _tuplegetter(place, None) for place, field in enumerate(fields)}
            return type(name, (_Record,), body | {"__slots__": (), "_fields": fields, "__match_args__": fields})

    NamedTuple = type.__new__(_Maker, "NamedTuple", (), {})

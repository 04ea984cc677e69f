"""The locks that a script makes itself. They tell the runtime of each taking, and a shadow treats them as any lock."""

from __future__ import annotations

import _thread
from functools import partial

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from typing import Any

_Plain: Any = _thread.LockType
_PlainRLock: Any = _thread.RLock


def take(acquire: Callable[..., bool], blocking: Any, timeout: Any, forever: Any) -> bool:
    """The runtime replaces this. `forever` is the timeout that means none."""
    return acquire(blocking, timeout)


class _PassesForPlain(type):
    """Scripts find the type of locks by making one."""

    def __instancecheck__(cls, instance: object) -> bool:
        return isinstance(instance, _Plain if cls is Lock else _PlainRLock)


class Lock(metaclass=_PassesForPlain):
    """It passes for the built-in, which cannot be subclassed."""

    __slots__ = ("__weakref__", "_plain")
    __class__, __module__ = _Plain, "_thread"

    def __init__(self) -> None:
        self._plain = _thread.allocate_lock()

    def acquire(self, blocking: bool = True, timeout: float = -1) -> bool:
        return take(self._plain.acquire, blocking, timeout, -1)

    def __enter__(self) -> bool:
        return self.acquire()

    def release(self) -> None:
        self._plain.release()

    def __exit__(self, *_: object) -> None:
        self._plain.release()

    def __getattr__(self, name: str) -> Any:
        return getattr(object.__getattribute__(self, "_plain"), name)

    def __reduce_ex__(self, protocol: Any) -> Any:
        return self._plain.__reduce_ex__(protocol)

    def __repr__(self) -> str:
        return repr(self._plain)


class RLock(_PlainRLock, metaclass=_PassesForPlain):  # type: ignore[misc]
    __slots__ = ()
    __module__ = "_thread"

    def acquire(self, blocking: bool = True, timeout: float = -1) -> bool:
        plain = partial(_PlainRLock.acquire, self)
        return bool(plain(blocking, timeout)) if self._is_owned() else take(plain, blocking, timeout, -1)

    def __enter__(self) -> bool:
        return self.acquire()

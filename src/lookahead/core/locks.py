"""The locks that a script makes itself. They tell the runtime of each taking, and a shadow treats them as any lock."""

from __future__ import annotations

import _thread
from functools import partial

from lookahead.core.copies import identity

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from typing import Any

_Plain: Any = _thread.LockType
_PlainRLock: Any = _thread.RLock
_holders: dict[int, int] = {}  # By identity: the thread that last held a lock. The script's objects stay as they are.


def take(acquire: Callable[..., bool], blocking: Any, timeout: Any, forever: Any) -> bool:
    """The runtime replaces this. `forever` is the timeout that means none."""
    return acquire(blocking, timeout)


def on_passing() -> None:
    """The runtime replaces this. The caller has got a lock from another thread, or has waited for one in vain."""


def note_holder(lock: object) -> None:
    _holders[identity(lock)] = _thread.get_ident()


def note_taking(lock: object, blocking: bool, is_taken: bool) -> bool:
    if _holders.get(identity(lock)) not in (None, _thread.get_ident()) if is_taken else blocking:
        on_passing()
    if is_taken:
        note_holder(lock)
    return is_taken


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
        _holders.pop(identity(self), None)

    def acquire(self, blocking: bool = True, timeout: float = -1) -> bool:
        return note_taking(self, blocking, take(self._plain.acquire, blocking, timeout, -1))

    def __enter__(self) -> bool:
        return self.acquire()

    def release(self) -> None:
        note_holder(self)
        self._plain.release()

    def __exit__(self, *_: object) -> None:
        note_holder(self)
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
        if self._is_owned():
            return bool(plain(blocking, timeout))
        return note_taking(self, blocking, take(plain, blocking, timeout, -1))

    def __enter__(self) -> bool:
        return self.acquire()


def plain_acquire(lock: Any) -> Callable[..., bool] | None:
    """A way to take it without telling the runtime. None for a lock of another kind."""
    if type(lock) is RLock:
        return partial(_PlainRLock.acquire, lock)
    plain = lock._plain if type(lock) is Lock else lock
    return plain.acquire if type(plain) in (_Plain, _PlainRLock) else None

"""Stands in for the script's `select.poll` and `select.epoll` objects. Event loops get the built-in ones."""

from __future__ import annotations

import sys

from lookahead.process.origin import is_users
from lookahead.script.patches import replace

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable, Iterable
    from typing import Any

    Timed = Callable[[Callable[[float], Any], Iterable[Any], float], Any]

listeners: list[tuple[Callable[[], bool], Callable[[], None]]] = []
"""Each tells whether a call is the script's, which may be through a package, and is told of such a call's wait."""


def install(select: Any, timed: Timed) -> None:
    """`timed` makes each wait that has a timeout. It gets a function that looks, the descriptors, and the seconds."""
    make = select.poll

    def poll() -> Any:
        is_scripts = _is_called_by_user() or any(is_scripts() for is_scripts, _ in listeners)
        return _Poll(make(), timed) if is_scripts else make()

    replace(select, "poll", poll)
    if hasattr(select, "epoll"):
        select.epoll = _epoll_maker(select.epoll, timed)


def _is_called_by_user() -> bool:
    caller = sys._getframe(1).f_back
    return caller is not None and is_users(caller.f_code.co_filename)


def _epoll_maker(plain: Any, timed: Timed) -> type:
    class Maker(type):
        def __call__(cls, *args: Any, **kwargs: Any) -> Any:
            made = plain(*args, **kwargs)
            return _Epoll(made, timed) if _is_called_by_user() else made

        def __instancecheck__(cls, instance: object) -> bool:
            return isinstance(instance, plain | _Epoll)

        def __getattr__(cls, name: str) -> Any:
            return getattr(plain, name)

    return Maker("epoll", (), {"__module__": "select", "__doc__": plain.__doc__})


class _Poll:
    """It passes for a `select.poll` object."""

    _SECOND = 1000

    def __init__(self, plain: Any, timed: Timed) -> None:
        self._plain, self._timed, self.modify = plain, timed, plain.modify
        self._fds: set[int] = set()

    def register(self, fd: Any, *args: Any, **kwargs: Any) -> None:
        self._plain.register(fd, *args, **kwargs)
        self._fds.add(_number(fd))

    def unregister(self, fd: Any) -> None:
        self._plain.unregister(fd)
        self._fds.discard(_number(fd))

    def poll(self, timeout: Any = None, *args: Any, **kwargs: Any) -> Any:
        for is_scripts, tell in listeners:
            if is_scripts():
                tell()
        if not (isinstance(timeout, int | float) and timeout >= 0 and _is_called_by_user()):
            return self._plain.poll(timeout, *args, **kwargs)

        def look(seconds: float) -> Any:
            return self._plain.poll(seconds * self._SECOND, *args, **kwargs)

        return self._timed(look, list(self._fds), timeout / self._SECOND)

    def __repr__(self) -> str:
        return repr(self._plain)


class _Epoll(_Poll):
    """It passes for a `select.epoll` object."""

    _SECOND = 1

    def __getattr__(self, name: str) -> Any:
        return getattr(object.__getattribute__(self, "_plain"), name)

    def __enter__(self) -> _Epoll:
        self._plain.__enter__()
        return self

    def __exit__(self, *_: object) -> None:
        self._plain.close()


def _number(fd: Any) -> int:
    return int(fd if isinstance(fd, int) else fd.fileno())

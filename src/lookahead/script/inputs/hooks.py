"""What the stand-ins for clocks and entropy share: passing for a built-in, and knowing who called."""

from __future__ import annotations

from lookahead.script.origin import is_users

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from types import FrameType
    from typing import Any, Protocol, TypeVar

    from lookahead.script.threads.strands import Strands

    T = TypeVar("T")

    class Recorder(Protocol):
        def recorded(self, kind: str, produce: Callable[[], T]) -> T:
            """The next saved value of this kind, or else a new one, which is saved."""

        @property
        def strands(self) -> Strands: ...


SCRIPT = ""
RUNTIME = "lookahead"


class StandIn(staticmethod):  # type: ignore[type-arg]
    """Like the built-in that it replaces, it pickles by name and does not become a method in a class."""

    def __get__(self, instance: object, owner: object = None) -> Any:
        return self

    def __reduce__(self) -> str:
        return self.__name__

    def __repr__(self) -> str:
        return f"<built-in function {self.__name__}>"

    def call_through(self, function: Callable[..., Any]) -> None:
        """From now on, call this instead. It has to keep the old function alive, which may be running."""
        names = dict(vars(self))
        super().__init__(function)
        vars(self).update(names)


def replace(module: Any, name: str, function: Callable[..., Any]) -> StandIn:
    stand_in = StandIn(function)
    stand_in.__name__ = stand_in.__qualname__ = name
    stand_in.__module__, stand_in.__doc__ = module.__name__, getattr(module, name).__doc__
    setattr(module, name, stand_in)
    return stand_in


def package_of(frame: FrameType) -> str:
    """The library whose code this is, or SCRIPT. The shadow's interpreter counts as the script that it runs."""
    name: str = frame.f_globals.get("__name__") or ""
    if name.startswith("lookahead."):
        return SCRIPT if name.startswith("lookahead.shadow.") else RUNTIME
    return SCRIPT if is_users(frame.f_globals.get("__file__") or frame.f_code.co_filename) else name.partition(".")[0]

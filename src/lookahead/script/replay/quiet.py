"""The two contexts in which the runtime does not record what a thread does."""

from __future__ import annotations

from lookahead.process.threads import get_ident
from lookahead.transport import in_own_transport

TYPE_CHECKING = False
if TYPE_CHECKING:
    from contextvars import ContextVar

    from lookahead.script.replay.position import Scope


class Unrecorded:
    """Inside this context nothing is recorded or fenced: not requests, nor clocks, nor random draws."""

    def __init__(self, scope: ContextVar[Scope]) -> None:
        self._scope = scope

    def __enter__(self) -> None:
        self._scope.set(self._scope.get().inner())

    def __exit__(self, *_: object) -> None:
        self._scope.set(self._scope.get().parent)  # type: ignore[arg-type]


class Quiet:
    """Inside this context, the calling thread's files, sockets and processes are the runtime's own."""

    def __init__(self, scope: ContextVar[Scope]) -> None:
        self._scope = scope
        self.threads: list[int] = []  # Those inside it, once for each time that they have entered.

    def __enter__(self) -> None:
        self.threads.append(get_ident())

    def __exit__(self, *_: object) -> None:
        self.threads.remove(get_ident())

    def overlooks(self) -> bool:
        """Tell whether this thread is in either context, or in a transport that sends a recorded request."""
        return in_own_transport.get() or get_ident() in self.threads or self._scope.get().is_unrecorded

"""Names for the script's pools of connections, so that the gateway can keep each one's connections for it alone."""

from __future__ import annotations

from _weakrefset import WeakSet
from itertools import count

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from typing import Any

# Options that mean the same on any connection, by level: keep-alive, no delay, the probes' timing, the user timeout.
_CARRIED = {1: (9,), 6: (1, 4, 5, 6, 18)}

on_close: dict[str, Callable[[], None]] = {}
"""By a client's name: what to do once, when the script closes or drops that client."""
challenged: set[str] = set()
"""The clients that a server has asked to sign in."""
_numbers = count(1)


def hang_up(name: str, on_close: dict[str, Callable[[], None]] = on_close) -> None:
    """Have the idle connections closed that are kept for this client."""
    if then := on_close.pop(name, None):
        then()


class Client:
    """It lives exactly as long as the library's pool does."""

    def __init__(self) -> None:
        self.name = str(next(_numbers))
        self.turns: Any = None  # At the pool's limited connections.
        self.extra: list[None] = []  # One for each connection that a replayed request has got besides those.
        self.idle: dict[Any, Any] = {}  # For a library whose own pool cannot hold the connections that it opened.
        self.calls: WeakSet[Any] = WeakSet()  # Closing the pool closes their responses.
        self._sent_itself = False

    def open_calls(self) -> list[Any]:
        """A copy of `calls`, made in one step, since other threads may be adding to it."""
        return [call for reference in vars(self.calls)["data"].copy() if (call := reference()) is not None]

    def changes_sender(self, portable: bool) -> bool:
        """Whether the script's own connections, which are idle, should now be closed.

        A server that takes one connection at a time would otherwise keep the other sender waiting.
        """
        sent_itself, self._sent_itself = self._sent_itself, not portable
        if not portable:
            self.close()
        return sent_itself and portable

    def close(self) -> None:
        """Close its connections. A pool that is used again is another client, and gets none of them."""
        name, self.name = self.name, str(next(_numbers))
        hang_up(name)

    def __del__(self, hang_up: Callable[[str], None] = hang_up) -> None:  # The module may be gone at exit.
        hang_up(self.name)


def client_of(pool: Any) -> Client:
    attributes = vars(pool)
    client: Client = attributes.get("_lookahead_client") or attributes.setdefault("_lookahead_client", Client())
    return client


def carried(options: Any) -> tuple[tuple[int, int, int], ...] | None:
    """These socket options for a `Request`, or None if one of them cannot go with it."""
    found = [tuple(option) for option in options or ()]
    if all(len(one) == 3 and isinstance(one[2], int) and one[1] in _CARRIED.get(one[0], ()) for one in found):
        return tuple((int(level), int(name), int(value)) for level, name, value in found)
    return None

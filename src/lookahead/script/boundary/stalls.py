"""A timeout that a cluster's script keeps in its own event loop, while the cluster is holding up a side effect.

The server may have answered long ago, and a script that timed out would send the request again. So such a timer asks
the gateway first, and goes off only once the run has been served without a break for the timer's whole length.
"""

from __future__ import annotations

from collections import deque
from itertools import count

from lookahead.core.messages import CALM, Call, Leave, Need

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from typing import Any

    from lookahead.script.interfaces import Runtime

_TIMEOUTS = frozenset({"Timeout._on_timeout", "_release_waiter", "TimeoutHandle.__call__", "CancelScope._timeout"})
"""What asyncio, aiohttp and anyio call when one runs out."""
_POLL_SECONDS = 0.005
_numbers = count()


def is_timeout(callback: object) -> bool:
    return getattr(callback, "__qualname__", "") in _TIMEOUTS


def go_off(runtime: Runtime, loop: Any, seconds: float, is_off: Callable[[], bool], act: Callable[[], object]) -> None:
    if runtime.detached or not any(key.startswith("effect.") for key in list(runtime.in_flight)):
        act()
        return
    link, key = runtime.link, f"{CALM}{round(min(seconds, 1e6) * 1000)}.{next(_numbers)}"
    inbox = link.inboxes[key] = deque()
    link.send(Need(key, Call("", None, ""), None))

    def look() -> None:
        if not (runtime.detached or inbox or is_off()):
            link.poll()
            loop.call_later(_POLL_SECONDS, look)
            return
        del link.inboxes[key]
        if not runtime.detached:
            link.send(Leave(key))
        if not is_off():
            act()

    look()

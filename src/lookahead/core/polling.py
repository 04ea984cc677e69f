"""Waiting for something that another process does, and gives no sign of."""

from __future__ import annotations

import time
from collections.abc import Callable


def holds_within(seconds: float, condition: Callable[[], object], pause: float = 0.05) -> bool:
    """Ask `condition` until it is true or the time is up, and say which."""
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(pause)
    return True

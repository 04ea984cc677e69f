"""The only part of the shadow that runs on the real thread: forking a snapshot."""

from __future__ import annotations

from collections.abc import Callable
from typing import NamedTuple

from lookahead.core.identity import Ledger


class Scene(NamedTuple):
    """Where the real thread stands, beyond what its frames say."""

    ledger: Ledger  # With the call in progress counted, be it a side effect or not.
    effects: dict[str, int]  # Calls begun of each side-effecting tool, by name.
    key: str | None  # The key of the exchange or closed function that it waits on, if any.
    routes: tuple[str, ...]  # The --prefetch patterns.
    detach: Callable[[], None]  # Called first in the fork: stop recording, auditing and talking to the agent.


def snapshot(address: str, scene: Scene) -> None:
    """Fork a snapshot that connects to `address`. It is no child of this process, and this never raises."""

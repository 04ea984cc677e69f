"""Slots that the script holds while it does something else, so that it never waits for ever on one of its own.

A response from the script's own transport is read only as the script asks for it, and a generator runs only when it is
advanced. Each says here how it could give way, which it is told to do once another call under a quota is waiting.
"""

from __future__ import annotations

from collections import Counter, defaultdict
from contextlib import contextmanager

from lookahead.process.threads import RLock

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable, Iterator

_lock = RLock()
_waiting: Counter[str | None] = Counter()
_offers: defaultdict[str | None, dict[Callable[[], None], None]] = defaultdict(dict)
responses: dict[str, tuple[str | None, Callable[[], bool]]] = {}
"""By key, those that have begun under a quota: which quota, and whether nobody is waiting for more just now."""


def reading(quota: str | None) -> tuple[str, ...]:
    """For `Need.reading`. A stream may never end, and only the gateway can take its slot away."""
    return tuple(key for key, (its, is_idle) in responses.copy().items() if its == quota and is_idle())


def is_wanted(quota: str | None) -> bool:
    return _waiting[quota] > 0


@contextmanager
def wanted(quota: str | None) -> Iterator[None]:
    """Around a wait that may be for a slot."""
    try:
        with _lock:
            _waiting[quota] += 1
            offers = [offer for its in (list(_offers) if quota else ()) for offer in _offers.pop(its)]
        for give_way in offers:
            give_way()
        yield
    finally:
        with _lock:
            _waiting[quota] -= 1


def offer(quota: str | None, give_way: Callable[[], None]) -> None:
    """`give_way` is called once at most, on any thread, and must not block."""
    with _lock:
        if not is_wanted(quota):
            _offers[quota][give_way] = None
            return
    give_way()


def withdraw(quota: str | None, give_way: Callable[[], None]) -> None:
    with _lock:
        _offers[quota].pop(give_way, None)


def forget_all() -> None:
    """For a forked worker, which has none of its parent's threads or responses."""
    global _lock
    _lock = RLock()
    for each in _waiting, _offers, responses:
        each.clear()

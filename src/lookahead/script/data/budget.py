"""What watching the script's data may cost. Work is counted in items."""

from __future__ import annotations

from _weakref import ref
from time import monotonic

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

ITEMS_A_SECOND = 1_500_000  # Copying and comparing one takes about 0.7 microseconds.
_EVERY_CALL, _FIRST_CREDIT, _SHARE_OF_RUN = 5_000, 150_000, 0.03
_BYTES_AN_ITEM = 256  # So many bytes cost as much to copy and compare as one item of a list.
_MOST_BYTES = 128 << 20  # A watch holds two copies, and must not be what exhausts the memory.


def cost_of_bytes(count: int) -> float:
    return count // _BYTES_AN_ITEM if count <= _MOST_BYTES else float("inf")


class Budget:
    """What a run may still spend on large data, and what it has learnt is not worth watching."""

    def __init__(self) -> None:
        self.ignored: dict[int, Any] = {}  # Objects of libraries that keep caches or connections to themselves.
        self.too_large: dict[object, float] = {}  # Data, by its ids, and an allowance that did not cover it.
        self.outgrown: set[int] = set()  # Tools, by their code's id, whose data a first look has not covered.
        self._began, self._spent = monotonic(), 0.0

    def ignore(self, thing: Any) -> None:
        identity = id(thing)
        try:
            self.ignored[identity] = ref(thing, lambda _: self.ignored.pop(identity, None))
        except TypeError:  # Keeping it keeps its id from being used again.
            self.ignored[identity] = thing

    def allowance(self) -> float:
        credit = _FIRST_CREDIT + (monotonic() - self._began) * _SHARE_OF_RUN * ITEMS_A_SECOND - self._spent
        return _EVERY_CALL + max(credit, 0)

    def spend(self, items: float) -> None:
        self._spent += max(items - _EVERY_CALL, 0)

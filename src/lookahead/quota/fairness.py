"""Whose turn it is, when several runs wait for one quota."""

from __future__ import annotations

from collections import Counter
from collections.abc import Callable, Hashable, Iterator
from typing import Generic, NamedTuple, TypeVar

from lookahead.quota.ranking import Ranking

T = TypeVar("T", bound=Hashable)

_BANDS = 0.9, 0.5  # Odds. A submitter's surer guesses go before the others, whichever program they come from.


class Owner(NamedTuple):
    """Whom a run works for."""

    submitter: str = ""
    program: str = ""
    priority: int = 0
    team: str = ""

    @property
    def member(self) -> tuple[str, str]:
        """Two teams may have submitters of one name."""
        return self.team, self.submitter


ANYONE = Owner()
LAST = -(1 << 62)
"""A priority below any run's, and the only one that counts across teams."""


class FairQueue(Generic[T]):
    """The team with the lowest `load` goes first. Within it comes the highest priority, then the submitter with the
    fewest slots, then that submitter's program whose next item has the least `work`, and then that with the fewest.

    Ties go to whoever was served longest ago, so that a quota with fewer slots than owners goes round them.
    """

    def __init__(
        self, load: Callable[[str], float] = lambda team: 0.0, work: Callable[[T], int] = lambda item: 0
    ) -> None:
        self._load, self._work = load, work
        self._queues: dict[Owner, Ranking[T]] = {}
        self._owners: dict[T, Owner] = {}
        self._held: Counter[tuple[object, ...]] = Counter()  # By program, and by submitter.
        self._served: dict[tuple[object, ...] | str, int] = {}  # Only for those that wait.
        self._turns = 0

    def __len__(self) -> int:
        return len(self._owners)

    def __iter__(self) -> Iterator[T]:
        """In order of arrival."""
        return iter(self._owners)

    def put(self, item: T, owner: Owner, odds: float = 1.0, age: int = 0, number: int | None = None) -> None:
        """Add an item, or give it another place."""
        if (before := self._owners.get(item, owner)) != owner:
            self._leave_line(item, before)
        self._owners[item] = owner
        self._queues.setdefault(owner, Ranking()).put(item, odds, age, number)

    def discard(self, item: T) -> None:
        if (owner := self._owners.pop(item, None)) is not None:
            self._leave_line(item, owner)

    def _leave_line(self, item: T, owner: Owner) -> None:
        self._queues[owner].discard(item)
        if not self._queues[owner]:
            del self._queues[owner]
            self._served.pop(owner, None)
        if not self._queues:
            self._served.clear()

    def best(self) -> T:
        if len(self._queues) == 1:
            return next(iter(self._queues.values())).best()
        usual = [owner for owner in self._queues if owner.priority != LAST]
        teams = dict.fromkeys(owner.team for owner in usual or self._queues)
        team = min(teams, key=lambda team: (self._load(team), self._served.get(team, 0)))
        return self._queues[min((owner for owner in self._queues if owner.team == team), key=self._place)].best()

    def by_team(self) -> tuple[Counter[str], Counter[str]]:
        """Return how many slots each team holds, and how many of its items wait."""
        held, waiting = Counter[str](), Counter[str]()
        for name, count in self._held.items():
            if isinstance(name, Owner):
                held[name.team] += count
        for owner, queue in self._queues.items():
            waiting[owner.team] += len(queue)
        return held, waiting

    def took(self, owner: Owner) -> None:
        """This owner has one more slot."""
        self._turns += 1
        self._held.update((owner, owner.member))
        if self._queues:
            self._served[owner.member] = self._served[owner.team] = self._turns
        if owner in self._queues:
            self._served[owner] = self._turns

    def gave_back(self, owner: Owner) -> None:
        for name in owner, owner.member:
            self._held[name] -= 1
            if not self._held[name]:
                del self._held[name]

    def _place(self, owner: Owner) -> tuple[float, ...]:
        odds, held, served = self._queues[owner].best_odds(), self._held, self._served
        band = sum(odds < least for least in _BANDS)
        submitter = held[owner.member], served.get(owner.member, 0)
        work = self._work(self._queues[owner].best())
        return -owner.priority, *submitter, band, work, held[owner], served.get(owner, 0)

"""What an essay is marked on."""

from dataclasses import dataclass, field
from typing import NamedTuple


class Criterion(NamedTuple):
    name: str
    weight: int


RUBRIC = (Criterion("argument", 5), Criterion("evidence", 3), Criterion("style", 2))


@dataclass(slots=True)
class Grade:
    student: str
    points: dict[Criterion, int] = field(default_factory=dict)
    comment: str = ""

    @property
    def percent(self) -> int:
        return sum(criterion.weight * points for criterion, points in self.points.items())

    @property
    def borderline(self) -> bool:
        return 50 <= self.percent < 60

"""Appraise the lots of an estate auction and print a catalogue ordered by estimate."""

import sys
from abc import ABC, abstractmethod
from functools import cached_property, total_ordering

from agent_tools import ask, read_file, search


@total_ordering
class Lot(ABC):
    def __init__(self, sale, number):
        self.sale, self.number = sale, number

    @property
    @abstractmethod
    def expert(self): ...

    @cached_property
    def condition(self):
        return read_file(f"{self.sale}/lots/{self.number}.txt")

    @cached_property
    def comparables(self):
        maker = ask(f"As {self.expert}, name the likely maker.\n{self.condition}", "<words 3>")
        return [hit["snippet"] for hit in search(f"{maker} hammer price", k=3)]

    @cached_property
    def estimate(self):
        return self.adjust(int(ask(f"As {self.expert}, value it from: {self.comparables}", "<int 200 9000>")))

    def adjust(self, price):
        return price

    def __eq__(self, other):
        return (self.estimate, self.number) == (other.estimate, other.number)

    def __lt__(self, other):
        return (self.estimate, self.number) < (other.estimate, other.number)

    def __str__(self):
        blurb = ask(f"Write a catalogue entry.\n{self.condition}", "<words 15>")
        return f"Lot {self.number} ({type(self).__name__}, {self.estimate:,}): {blurb}"


class Furniture(Lot):
    expert = "a furniture dealer"


class Clock(Furniture):
    expert = "a horologist"

    def adjust(self, price):
        working = ask(f"Does the movement run?\n{self.condition}", "<pick yes=7 no=3>") == "yes"
        return super().adjust(price if working else price // 2)


class Painting(Lot):
    expert = "an art historian"

    def adjust(self, price):
        return round(price, -2)


if __name__ == "__main__":
    sale = sys.argv[1] if len(sys.argv) > 1 else "demo"
    lots = [kind(sale, n) for n, kind in enumerate([Painting, Clock, Furniture] * 4, start=101)]
    for lot in sorted(lots, reverse=True):
        print(lot)
    print("Total estimate:", sum(lot.estimate for lot in lots))

"""What this gateway has learnt about each program from its runs: costs and habits, never calls or results."""

from __future__ import annotations

from collections import OrderedDict
from dataclasses import dataclass, field
from weakref import WeakValueDictionary

from lookahead.core.callers import team_of
from lookahead.core.nodes import Usage
from lookahead.core.quotas import base_of

UNKNOWN_CORES = 0.2  # Scripts mostly wait.
_REMEMBERED = 4096
_WEIGHT = 0.25  # Of the newest run in the average.


@dataclass(slots=True)
class Program:
    cores: float = UNKNOWN_CORES  # That one of its runs keeps busy, on average.
    imports: set[str] = field(default_factory=set)  # Shared by the programs of one folder, as its modules are.
    quotas: set[str | None] = field(default_factory=set)  # Those that its runs have needed.
    has_finished: bool = False  # Until a run has ended well, it may need any other quota too.
    is_timed: bool = False
    gain: float = 0.0  # The seconds that its runs have lately gained from lookahead, on the low side.

    def may_need(self, quota: str) -> bool:
        return base_of(quota) in self.quotas or not self.has_finished

    def note_gain(self, seconds: float) -> None:
        """Take in a run that has ended well. A smaller gain is believed at once."""
        self.gain = max(0.0, min(seconds, self.gain + (seconds - self.gain) * _WEIGHT))

    def learn(self, usage: Usage) -> None:
        self.imports.update(usage.imports)
        if usage.cores is not None:
            self.cores += (usage.cores - self.cores) * (_WEIGHT if self.is_timed else 1)
            self.is_timed = True


class Programs:
    def __init__(self) -> None:
        self._known: OrderedDict[str, Program] = OrderedDict()
        self._imports: WeakValueDictionary[str, set[str]] = WeakValueDictionary()

    def __getitem__(self, name: str) -> Program:
        """By `Job.program`, which ends with the hash of the folder's code."""
        if name not in self._known:
            code = f"{team_of(name)} {name.rpartition(' ')[2]}"
            self._known[name] = Program(imports=self._imports.setdefault(code, set()))
            if len(self._known) > _REMEMBERED:
                self._known.popitem(last=False)
        self._known.move_to_end(name)
        return self._known[name]

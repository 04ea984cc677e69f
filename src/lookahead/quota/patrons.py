"""Which programs use one quota, so that their new runs are given a seat in it. It has no clock and does no I/O.

Among many quotas, a seat in each for every run would leave no slot for guesses. A run that uses a quota against the
odds takes its seat with its first call there, which the reserve for new runs covers.
"""

from __future__ import annotations

_MOST_PROGRAMS, _REMEMBERED_RUNS = 1024, 64
_LIKELY = 0.2


class Patrons:
    def __init__(self) -> None:
        self._counts: dict[str, tuple[float, float]] = {}  # By program: its runs, and those that came here.

    def opened(self, program: str) -> None:
        """A run has begun, whichever quotas it will use."""
        runs, users = self._counts.pop(program, (0.0, 0.0))
        share = 0.5 if runs >= _REMEMBERED_RUNS else 1.0
        self._counts[program] = share * runs + 1, share * users
        if len(self._counts) > _MOST_PROGRAMS:
            del self._counts[next(iter(self._counts))]

    def came(self, program: str) -> None:
        """A run has made its first call under this quota."""
        if counts := self._counts.get(program):
            self._counts[program] = counts[0], counts[1] + 1

    def expects(self, program: str) -> bool:
        runs, users = self._counts.get(program, (1.0, 0.0))
        return users >= _LIKELY * runs

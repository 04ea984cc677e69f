"""What each program's runs have shown, for its next ones: how wide they may start, and which streams they gather."""

from __future__ import annotations

import contextlib
import zlib
from collections.abc import Iterable
from pathlib import Path

from lookahead.calls.safe_places import ProgramPlaces
from lookahead.core.job import Job

_MOST_FIGURES = 16_384
_MOST_PROGRAMS = 4096


class History:
    """A gateway keeps it in memory. `lookahead run` gives it a folder, with a file for each figure."""

    def __init__(self, folder: Path | None = None) -> None:
        self._folder = folder
        self._figures: dict[tuple[str, str], int] = {}
        self._places: dict[tuple[str, int], ProgramPlaces] = {}  # The last was used last.

    def places(self, job: Job, variables: Iterable[str]) -> ProgramPlaces:
        """Return what is known of the team's runs of this code with the same options and names of `variables`.

        An option such as `--verbose` may make a line print, as may a terminal. The rows of a batch differ in neither.
        """
        options = frozenset(word.partition("=")[0] for word in job.args if word.startswith("-") and " " not in word)
        key = job.program, hash((options, frozenset(variables), job.line_buffered))
        found = self._places.pop(key) if key in self._places else ProgramPlaces()
        self._places[key] = found
        if len(self._places) > _MOST_PROGRAMS:
            del self._places[next(iter(self._places))]
        return found

    def proven(self, unit: str, program: str) -> int:
        """Return how many "tokens" or "calls" the program's last run consumed, or 0 if that did not end well."""
        if (unit, program) not in self._figures and (file := self._file(unit, program)):
            with contextlib.suppress(OSError, ValueError):
                self._figures[unit, program] = int(file.read_text())
        return self._figures.get((unit, program), 0)

    def ended(self, unit: str, program: str, consumed: int) -> None:
        """Keep what a run has consumed. Give 0 for a run that failed."""
        if consumed == self.proven(unit, program):
            return
        self._figures.pop((unit, program), None)
        self._figures[unit, program] = consumed
        if len(self._figures) > _MOST_FIGURES:
            del self._figures[next(iter(self._figures))]
        if file := self._file(unit, program):
            with contextlib.suppress(OSError):
                file.parent.mkdir(0o700, parents=True, exist_ok=True)
                file.touch(0o600)
                file.write_text(str(consumed))

    def _file(self, unit: str, program: str) -> Path | None:
        return self._folder and self._folder / f"{unit}-1-{zlib.crc32(program.encode(errors='replace')):08x}"

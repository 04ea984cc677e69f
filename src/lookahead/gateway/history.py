"""The tokens and calls that each program consumed when it last ran to its end. Its next run may start that wide."""

from __future__ import annotations

import contextlib
import zlib
from pathlib import Path

_MOST_FIGURES = 16_384


class History:
    """A gateway keeps it in memory. `lookahead run` gives it a folder, with a file for each figure."""

    def __init__(self, folder: Path | None = None) -> None:
        self._folder = folder
        self._figures: dict[tuple[str, str], int] = {}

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

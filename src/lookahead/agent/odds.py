"""How often each branch of a script has been taken, in this run and in earlier ones. It only ranks calls."""

from __future__ import annotations

import contextlib
import os
from collections.abc import Mapping
from pathlib import Path

from lookahead.core import wire
from lookahead.core.learning import Counts, add_counts

_VERSION = 1


class BranchCounts:
    """A branch's name starts with a checksum of its source file."""

    def __init__(self, folder: Path | None = None, given: Mapping[str, Counts] | None = None) -> None:
        """A local run has a `folder`, with the counts of each source file. On a cluster, earlier counts are `given`."""
        self._folder, self._given = folder, given or {}
        self._earlier: dict[str, dict[str, Counts]] = {}
        self.now: dict[str, Counts] = {}
        self._seen: set[tuple[str, str]] = set()

    def earlier(self, version: str) -> dict[str, Counts]:
        if version not in self._earlier:
            self._earlier[version] = self._load(version)
        return self._earlier[version]

    def of(self, branch: str) -> Counts:
        before, now = self.earlier(branch.partition(":")[0]).get(branch, (0, 0)), self.now.get(branch, (0, 0))
        return before[0] + now[0], before[1] + now[1]

    def add(self, branch: str, occasion: str, taken: bool) -> bool:
        """Returns whether this is news: every pass reports the outcomes that it sees."""
        if (branch, occasion) in self._seen:
            return False
        self._seen.add((branch, occasion))
        yes, no = self.now.get(branch, (0, 0))
        self.now[branch] = yes + taken, no + (not taken)
        return True

    def save(self) -> None:
        """Runs that end at one moment may lose each other's counts, which costs nothing but accuracy."""
        if not self._folder:
            return
        for version in {branch.partition(":")[0] for branch in self.now}:
            counts = add_counts(self._load(version), _of_file(self.now, version))
            with contextlib.suppress(OSError):
                self._folder.mkdir(0o700, parents=True, exist_ok=True)
                draft = self._folder / f"{version}.{os.getpid()}"
                draft.touch(0o600)
                draft.write_bytes(wire.pack((_VERSION, counts)))
                draft.replace(self._folder / version)

    def _load(self, version: str) -> dict[str, Counts]:
        with contextlib.suppress(OSError, ValueError, TypeError):
            if self._folder and version.isalnum():
                stored, counts = wire.unpack((self._folder / version).read_bytes())
                return dict(counts) if stored == _VERSION else {}
        return _of_file(self._given, version)


def _of_file(counts: Mapping[str, Counts], version: str) -> dict[str, Counts]:
    return {branch: pair for branch, pair in counts.items() if branch.partition(":")[0] == version}

"""What each program's runs have shown, for its next ones: see `core.learning`."""

from __future__ import annotations

import contextlib
import os
from collections.abc import Callable, Iterable
from functools import partial
from pathlib import Path

from lookahead.calls.safe_places import Digests, ProgramPlaces, digests_in
from lookahead.core import learning
from lookahead.core.identity import digest
from lookahead.core.job import Job
from lookahead.core.learning import Known, Lesson

MOST_PROGRAMS = 4096


class History:
    """Holds it in memory, by `Job.program`, which names the team. Whoever keeps it for longer sets `on_lesson`."""

    def __init__(self) -> None:
        self._known: dict[str, Known] = {}  # The last was changed last.
        self._watchers: dict[str, set[Callable[[Digests], None]]] = {}
        self.on_lesson: Callable[[str, Lesson], None] = lambda program, lesson: None

    def known(self, program: str) -> Known:
        return self._known.get(program) or Known()

    def take(self, program: str, known: Known) -> None:
        """Replace what is known of a program."""
        before = self._known.pop(program, Known())
        self._known[program] = known
        if program in self._watchers and (digests := digests_in(known)) != digests_in(before):
            for watcher in self._watchers[program]:
                watcher(digests)
        if len(self._known) > MOST_PROGRAMS:
            del self._known[next(iter(self._known))]

    def teach(self, program: str, lesson: Lesson) -> None:
        if lesson != Lesson():
            self.on_lesson(program, lesson)
            self.take(program, learning.merged(self.known(program), lesson))

    def watch(self, program: str, watcher: Callable[[Digests], None], is_on: bool) -> None:
        """Begin or cease to tell a live run of each change to its program's places."""
        watchers = self._watchers.setdefault(program, set())
        (watchers.add if is_on else watchers.discard)(watcher)
        if not watchers:
            del self._watchers[program]

    def places(self, job: Job, variables: Iterable[str]) -> ProgramPlaces:
        """Return what is known of the team's runs of this code with the same options and names of `variables`.

        An option such as `--verbose` may make a line print, as may a terminal. The rows of a batch differ in neither.
        """
        options = {word.partition("=")[0] for word in job.args if word.startswith("-") and " " not in word}
        way = digest(ascii((sorted(options), sorted(variables), job.line_buffered)).encode())
        known, teach = partial(self.known, job.program), partial(self.teach, job.program)
        return ProgramPlaces(way, known, teach, partial(self.watch, job.program))


class LocalHistory(History):
    """For `lookahead run`: a file for each program. Runs that end at one moment may lose each other's lessons."""

    def __init__(self, folder: Path) -> None:
        super().__init__()
        self._folder = folder

    def known(self, program: str) -> Known:
        if program not in self._known:
            with contextlib.suppress(OSError):
                self.take(program, learning.unpack(self._file(program).read_bytes()))
        return super().known(program)

    def teach(self, program: str, lesson: Lesson) -> None:
        super().teach(program, lesson)
        with contextlib.suppress(OSError):
            self._folder.mkdir(0o700, parents=True, exist_ok=True)
            draft = self._file(program).with_suffix(f".{os.getpid()}")
            draft.touch(0o600)
            draft.write_bytes(learning.pack(self.known(program)))
            draft.replace(self._file(program))

    def _file(self, program: str) -> Path:
        return self._folder / f"program-{digest(program.encode(errors='surrogatepass'))}"

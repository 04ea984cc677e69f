"""What a stop may have ended early, though it is no step's failure: a stream, an input, or a thread's timed wait.

A resume goes on from before the stop, so replay must not give the script such an end. `stop` says when one is a stop.
"""

from __future__ import annotations

from lookahead.record import facts

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Collection, Iterable

    from lookahead.process.errors import Error
    from lookahead.script.journal import Journal


class BrokenOff:
    """Each end is known by a subject of `facts.BROKEN_OFF`."""

    def __init__(self, journal: Journal) -> None:
        self._journal = journal
        self._since_signal: list[object] = []
        self._if_stopped: list[object] = []  # After a handler that returned, and further work.
        self._if_fatal: dict[Error, list[object]] = {}
        self._latest: tuple[int, list[object]] = 0, []  # A step, and the hang-ups since it began.

    def at_signal(self, subject: object) -> None:
        self._since_signal.append(subject)
        self.note([subject], True)

    def at_error(self, subject: object, error: Error) -> None:
        self._if_fatal.setdefault(error, []).append(subject)

    def after_step(self, subject: object, step: int) -> None:
        """An exception that drops a loop's iterator is not yet being handled, so nothing else tells of it."""
        if self._latest[0] != step:
            self._latest = step, []
        self._latest[1].append(subject)

    def goes_on(self, has_caught: bool) -> None:
        """The script makes an ordinary step after a signal. Unless it `has_caught` an exception, it may yet stop."""
        subjects, self._since_signal = self._since_signal, []
        self._if_stopped += () if has_caught else subjects
        self.note(subjects, False)

    def finish(self, code: int, fatal: Collection[Error], step: int) -> None:
        """The script has ended, after that step."""
        if not code:
            return self.note(self._since_signal, False)
        has_raised = any(name not in ("SystemExit", "KeyboardInterrupt") for _, name in fatal)
        latest = self._latest[1] if has_raised and self._latest[0] == step else []
        by_errors = [subject for error in fatal for subject in self._if_fatal.get(error, ())]
        return self.note(self._if_stopped + latest + by_errors, True)

    def note(self, subjects: Iterable[object], is_void: bool) -> None:
        for subject in subjects:
            self._journal.add(facts.BROKEN_OFF.of(subject).entry(is_void))

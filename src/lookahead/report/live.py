"""Progress and a closing summary, for a person at a terminal.

They are whole lines with no escape codes, because the script writes to the same terminal meanwhile.
"""

from __future__ import annotations

import os
import shlex
import threading
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from typing import TYPE_CHECKING, Any

from lookahead.core.errors import UsageError
from lookahead.report.summary import advice_on_models, summarise

if TYPE_CHECKING:
    from lookahead.store.base import Ending
    from lookahead.store.record import Span

PERIOD = 15.0


class Live:
    def __init__(self, run_id: str, terminal: int, flags: str = "", began: float | None = None) -> None:
        """`flags` are those that commands need to find the run. `began` is a Unix time, by default now."""
        self.spans: list[Span] = []
        self._terminal, self._target = terminal, f"{flags} {shlex.quote(run_id)}".lstrip()
        self._began, self._shown = began or time.time(), 0

    def add(self, span: Span) -> None:
        self.spans.append(span)

    def progress(self) -> None:
        """Silent unless a call has ended since the last time, so that it never writes over a waiting prompt twice."""
        if len(self.spans) > self._shown:
            self._shown = len(self.spans)
            self._say(f"so far {summarise(self.spans, time.time() - self._began)}")

    def finish(self, interrupted: bool = False, notes: Mapping[str, Any] | None = None) -> None:
        """`notes` are those of the run's ending."""
        if interrupted:
            self._say(f"interrupted: `lookahead resume --wait {self._target}` goes on from here")
        elif self.spans:
            summary = summarise(self.spans, time.time() - self._began)
            self._say(f"{summary} (lookahead explain {self._target})")
            lost, advice = advice_on_models(notes or {}, summary.seconds)
            if advice:
                self._say(f"model calls waited {lost:.1f} s behind side effects. {advice}")

    def _say(self, text: str) -> None:
        with suppress(OSError):  # The terminal may be gone.
            os.write(self._terminal, f"lookahead: {text}\n".encode(errors="replace"))


@contextmanager
def watching(
    timeline: Callable[[], Sequence[Span]],
    run_id: str,
    flags: str = "",
    ending: Callable[[], Ending | None] = lambda: None,
) -> Iterator[None]:
    """Report on stderr about a run that goes on elsewhere, until the block ends."""
    live, ended = Live(run_id, 2, flags), threading.Event()

    def refresh() -> None:
        with suppress(UsageError):
            live.spans = list(timeline())

    def follow() -> None:
        while not ended.wait(PERIOD):
            refresh()
            if not ended.is_set():
                live.progress()

    threading.Thread(target=follow, daemon=True).start()
    try:
        yield
    finally:
        ended.set()
    refresh()
    found = None
    with suppress(UsageError):
        found = ending()
    live.finish(notes=found.notes if found else None)

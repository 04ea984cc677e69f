"""Keeps a run's timeline, and the gateway's figures, true across its attempts.

A guess whose result is saved is no waste while the run may yet resume and use it. So its span is recorded when an
attempt stops, but it is counted only once the script has reached it or has ended.
"""

from __future__ import annotations

import time
from collections.abc import Callable

from lookahead.calls.recorder import Recorder
from lookahead.record.trail import Step, decode, kind_of
from lookahead.store.record import Record, Span


class Timeline:
    def __init__(self, recorder: Recorder, count: Callable[[Span], None]) -> None:
        self._recorder, self._count = recorder, count
        self._unclaimed: dict[str, Span] = {}  # The guesses whose results are saved and unused, by key.

    def resume_from(self, record: Record) -> list[Span]:
        """Record again what went with a lost gateway, and return the run's spans so far."""
        spans = [*record.timeline, *record.lost_spans]
        used = {span.key for span in spans if span.fate in ("needed", "early")}
        unused = (span for span in spans if span.fate == "unused" and span.key not in used)
        self._unclaimed = {span.key: span for span in unused if record.whole(span.key)}
        self._recorder.add_spans(record.lost_spans)
        for entry in record.trail if self._unclaimed else ():
            if kind_of(entry) is Step and (span := self._unclaimed.pop(decode(entry).key, None)):
                self._recorder.add_spans(
                    [span._replace(fate="early", needed=span.ended)]
                )  # Its gateway has counted it.
        return spans

    def left_unused(self, span: Span, is_saved: bool) -> None:
        """This attempt will not use a guess that has ended well."""
        if is_saved:
            self._unclaimed[span.key] = span
            self._recorder.add_spans([span])
        else:
            self._recorder.span(span)

    def needed(self, key: str) -> None:
        if span := self._unclaimed.pop(key, None):
            self._recorder.span(span._replace(fate="early", needed=time.time()))

    def close(self) -> None:
        """The script has ended, so what it has not used is waste."""
        while self._unclaimed:
            self._count(self._unclaimed.popitem()[1])

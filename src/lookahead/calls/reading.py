"""What the parts of one try's answer show: its verdict, its usage and its times. It has no clock and does no I/O."""

from __future__ import annotations

from lookahead.calls.verdicts import Verdict, is_turned_away, judge, may_be_rate
from lookahead.core.messages import UNSENT, Part, error_of
from lookahead.dialects.errors import Cause
from lookahead.dialects.hints import Hints, hints_of
from lookahead.dialects.reader import Reader
from lookahead.quota.congestion import LONGEST_PAUSE
from lookahead.transport import framing


class Reading:
    def __init__(self, is_model: bool, url: str, prompt_tokens: int) -> None:
        self.reader = Reader(is_model, url)
        self.verdict, self.status = Verdict.FINE, 0
        self.retry_after: float | None = None
        self.error = ""  # As in `Span`.
        self.size = 0  # In bytes.
        self.has_begun = self.has_length = self.has_said_done = False
        self.may_be_rate = self.is_rejected = self.is_too_large = False
        self.is_broken = False  # Its connection failed, or brought an unreadable head, which goes by status 502.
        self.never_left = False  # It has failed before any of it was written.
        self.answered_at = self.first_data_at = self.last_data_at = self.judged_at = 0.0  # Times of day.
        self._prompt_tokens = prompt_tokens

    def read(self, part: Part, now: float) -> Hints | None:
        """Take in a part. If it is the head or the first sign of trouble, judge it, and return its server's hints."""
        self.has_begun |= part.head is not None
        self.has_said_done = part.data[-16:].rstrip().endswith(b"[DONE]")
        if part.head:
            self.has_length = bool(part.head.version) and framing.body_length("GET", part.head) is not None
        self.size += len(part.data)
        self.last_data_at, self.answered_at = now, self.answered_at or now
        if part.data and not self.first_data_at:
            self.first_data_at = now
        self.reader.read(part)
        self.error = self.error or error_of(part) or ("an error in its stream" if self.reader.trouble else "")
        if self.verdict is not Verdict.FINE or not (part.head or part.failure or self.reader.trouble):
            return None
        self.judged_at, hints = now, hints_of(part.head, part.data, now) if part.head else Hints()
        self._judge(part, hints)
        return hints

    def _judge(self, part: Part, hints: Hints) -> None:
        self.status = part.head.status if part.head else self.status
        is_spent = any(not budget.remaining for budget in hints.budgets)
        is_over_limit = any(it.counts_tokens and it.limit and it.limit < self._prompt_tokens for it in hints.budgets)
        is_lasting = is_over_limit or (hints.retry_after or 0) > LONGEST_PAUSE
        cause = Cause.LASTING if is_lasting and self.status >= 400 else self.reader.cause
        is_told_to_wait = hints.retry_after is not None or is_spent
        self.verdict = judge(part, self.reader.trouble, cause, is_told_to_wait)
        self.may_be_rate = is_told_to_wait or may_be_rate(self.status, cause)
        self.is_rejected = is_turned_away(part)
        self.is_broken = bool(part.failure or (part.head and part.head.status == 502 and not part.head.version))
        self.is_too_large = part.failure is not None and part.failure.kind == "too_large"
        self.never_left = part.failure is not None and part.failure.kind in UNSENT
        if self.verdict is Verdict.REFUSED:
            self.retry_after = hints.retry_after

    @property
    def is_success(self) -> bool:
        """Whether all that has come is part of a success. Once the last part has come, whether it is a whole one."""
        return self.verdict is Verdict.FINE and self.reader.is_success

    @property
    def is_error(self) -> bool:
        return self.verdict is not Verdict.FINE or self.status >= 400

    @property
    def is_stream(self) -> bool:
        return self.reader.is_stream

    @property
    def began_as_stream(self) -> bool:
        return self.reader.is_stream and self.status < 400

    @property
    def was_cut_for_load(self) -> bool:
        return self.reader.was_cut_for_load

    @property
    def has_odd_ending(self) -> bool:
        """Whether a model's stream has stopped short in a way at which its SDK raises no error."""
        return self.verdict is Verdict.FINE and self.status == 200 and self.is_stream and self.reader.has_odd_ending

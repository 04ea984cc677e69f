"""Notices that the script is polling for something that others change, so that what it looks up next is fresh."""

from __future__ import annotations

from time import monotonic, thread_time

from lookahead.core.tuples import NamedTuple
from lookahead.script import origin

TYPE_CHECKING = False
if TYPE_CHECKING:
    from lookahead.core.messages import Part, Request
    from lookahead.script.journal import Journal

WAIT = 0.1
"""The least time between two requests that counts as a wait, if it is not a `time.sleep`."""
_RECENT = 3  # A loop may poll several things in turn.
_SMALL = 4096
_COUNTERS = b"0123456789abcdef.-"


class _Seen(NamedTuple):
    request: bytes
    answer: object
    write: int  # The script's last that it read.
    questions: int
    pauses: int
    idle: float  # The time, and the time without the script's own work, spent between lookups so far.
    blocked: float
    is_polling: bool


class Polls:
    """A poll asks again after a wait: the same thing, or something that differs by a counter and is answered alike."""

    def __init__(self, journal: Journal) -> None:
        self._journal = journal
        self._recent: dict[bytes, _Seen] = {}  # By request, without its counters.
        self._left: tuple[float, float] | None = None
        self._idle = self._blocked = self._slept = 0.0
        self._slept_at = "", 0

    def sleeps(self, seconds: float) -> None:
        """Sleeping again at one line, with no new question since, is waiting for something, by whatever it looks."""
        ledger = self._journal.ledger
        place = origin.line(), ledger.questions
        slept = self._slept + seconds if place == self._slept_at else 0.0
        if slept >= WAIT and not (ledger.is_paused and self._slept >= WAIT):
            self._journal.news()
        self._slept_at, self._slept = place, slept

    def left(self) -> None:
        """The script has had part of an answer. It is no wait of its own that it spent time on that."""
        self._left = monotonic(), thread_time()

    def entered(self) -> None:
        if self._left and (gap := monotonic() - self._left[0]) >= WAIT:
            self._idle += gap
            self._blocked += max(0.0, gap - (thread_time() - self._left[1]))
        self._left = None

    def answered(self, request: Request, reads: tuple[str, ...], first: Part, is_live: bool) -> None:
        """Take the first part of a lookup's answer."""
        if len(request.body) > _SMALL or not first.head or first.head.status in (408, 429) or first.head.status >= 500:
            return
        text = request.url.encode(errors="replace") + request.body
        shape, answer = text.translate(None, _COUNTERS), (first.head.status, hash(first.data[:_SMALL]), len(first.data))
        ledger, last, is_polling = self._journal.ledger, self._recent.pop(shape, None), False
        write, questions, pauses = ledger.last_write(reads), ledger.questions, ledger.pauses
        if last and last.write == write:  # Otherwise the script has made a change of its own, and asks about that.
            slept, is_same = pauses != last.pauses, text == last.request
            spun = self._idle - last.idle if questions == last.questions else 0.0
            if slept or max(spun, self._blocked - last.blocked) >= WAIT:
                is_polling = is_same or answer == last.answer
                is_parted = slept and last.is_polling and answer == last.answer  # Rounds keep the next one back.
                if (is_polling or last.is_polling) and not is_parted and is_live:
                    self._journal.news()
        if len(self._recent) == _RECENT:
            del self._recent[next(iter(self._recent))]
        self._recent[shape] = _Seen(text, answer, write, questions, pauses, self._idle, self._blocked, is_polling)

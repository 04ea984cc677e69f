"""What a response says about the try that got it: is it the call's result, or might another try fare better?"""

from __future__ import annotations

from enum import Enum

from lookahead.core.messages import UNSENT, Part
from lookahead.dialects.errors import Cause
from lookahead.dialects.reader import Trouble

_REFUSED = frozenset({402, 423, 429, 529})  # A router that reserves credit for each call in flight refuses with 402.
_DOUBTFUL = frozenset({408, 502, 503, 504})
_PASSING = frozenset({401, 403, 409, 424, 425})  # With 5xx: the real call may well be answered otherwise.


class Verdict(Enum):
    FINE = "no sign of load or of a passing fault, though it may be an error such as 404"
    FAILED = "a failure that says nothing about load"
    DOUBTFUL = "a failure that load can cause, and that a healthy server has now and then"
    REFUSED = "the server says that it has no room"
    LASTING = "a refusal that no wait cures, or an error in a stream that the server blames on the request"
    TIMED_OUT = "the server was silent for longer than the script allows"


def may_be_load(part: Part) -> bool:
    return part.head is not None and part.head.status in _REFUSED | _DOUBTFUL


def is_turned_away(part: Part) -> bool:
    """Tell whether the first part of an answer shows that the server has not acted on the request."""
    if part.head:
        return 400 <= part.head.status < 500 or part.head.status in (503, 529)
    return part.failure is not None and part.failure.kind in UNSENT


def says_nothing(part: Part) -> bool:
    """Tell whether the first part of an answer is a bare failure, which gives no word of load."""
    if part.head:
        is_garbled = part.head.status == 502 and not part.head.version
        return is_garbled or (part.head.status >= 500 and not may_be_load(part))
    return part.failure is not None and part.failure.kind in ("connect", "disconnected")


def may_be_rate(status: int, cause: Cause) -> bool:
    """Tell whether a refusal that names no time may be for calls that have ended, and not only for those in flight."""
    return cause is Cause.RATE or (status == 429 and cause is not Cause.BUSY)


def judge(part: Part, trouble: Trouble | None, cause: Cause, is_told_to_wait: bool) -> Verdict:
    """`is_told_to_wait` says that the response has a `Retry-After`, or a rate limit with nothing left."""
    status = part.head.status if part.head else 0
    if status in _REFUSED or (is_told_to_wait and (status in (400, 403, 409, 413) or status >= 500)):
        return Verdict.LASTING if cause is Cause.LASTING else Verdict.REFUSED
    if cause is Cause.RATE and status in (400, 403):  # Bedrock refuses with the first, and Google with the second.
        return Verdict.REFUSED
    if trouble and cause in (Cause.LASTING, Cause.INVALID):
        return Verdict.LASTING
    if part.failure:
        if part.failure.kind in ("read_timeout", "connect_timeout"):
            return Verdict.TIMED_OUT
        return Verdict.DOUBTFUL if part.failure.kind in ("connect", "disconnected") else Verdict.FAILED
    if trouble is Trouble.BUSY:
        return Verdict.REFUSED
    if trouble or status in _DOUBTFUL or (status >= 400 and cause in (Cause.RATE, Cause.BUSY)):
        return Verdict.DOUBTFUL
    return Verdict.FAILED if status >= 500 or status in _PASSING else Verdict.FINE

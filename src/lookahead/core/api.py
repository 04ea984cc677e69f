"""What clients and gateways say to each other.

A request is `POST /api/vN/OPERATION` with the secret or a token in `Authorization: Bearer`. Its body is the packed
tuple of its arguments. A status other than 200 refuses it, with the reason as text. Otherwise the body is a stream of
packed values. `None` comes every `PULSE_SECONDS` while there is nothing to say, so that a client can tell a waiting
gateway from one that is frozen or cut off from the store. The last value is an `Answer` or a `Fault`. Silence, or a
stream that ends without one, means "ask another gateway": every operation may be asked twice. The first copy may
still reach the store later, so one that changes anything names the run, or the time, that it is meant for.

N is the client's `wire.PROTOCOL`. A later release may add operations, and add arguments with defaults at the end, so
gateways are upgraded before clients.
"""

from __future__ import annotations

from typing import Any, NamedTuple

from lookahead.core.errors import UsageError
from lookahead.core.wire import PROTOCOL, record

PREFIX = f"/api/v{PROTOCOL}/"
PULSE_SECONDS, SILENCE_SECONDS = 2.0, 5.0  # After such a silence, a client turns to another gateway.
NO_STORE = "it cannot reach the store, which has the tokens"  # With the status 503.


@record
class Answer(NamedTuple):
    value: Any


@record
class Fault(NamedTuple):
    kind: str  # A name in `ERRORS`.
    message: str


class UnknownRun(UsageError):
    """There is no run with this id."""


class Conflict(UsageError):
    """The run is not in a state that allows this."""


class NoBundle(UsageError):
    """The store does not have the script's folder yet."""


class Refused(UsageError):
    """The secret or token is wrong, or the request is malformed or past a limit."""


class TooOften(Refused):
    """A gateway has had more requests than its rate allows."""


class Unreachable(UsageError):
    """No gateway answered."""

    exit_code = 69


ERRORS = {error.__name__: error for error in (UnknownRun, Conflict, NoBundle, Refused)}

"""The HTTP status of each error."""

from __future__ import annotations

from lookahead.core.api import Conflict, TooOften, UnknownRun, Unreachable
from lookahead.core.errors import UsageError
from lookahead.store.objects import Unavailable


class Rejection(UsageError):
    """An error that has a status of its own."""

    def __init__(self, status: int, message: str) -> None:
        super().__init__(message)
        self.status = status


def status_of(error: UsageError) -> int:
    if isinstance(error, Rejection):
        return error.status
    return {UnknownRun: 404, Conflict: 409, TooOften: 429, Unreachable: 503, Unavailable: 503}.get(type(error), 400)

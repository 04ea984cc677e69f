"""The exceptions that this process's threads are handling."""

from __future__ import annotations

import sys

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Iterator

Error = tuple[int, str]
"""An exception's identity and the name of its class. Either of those objects would keep the script's globals alive."""


def handled_by(thread: int) -> BaseException | None:
    found = sys._current_exceptions().get(thread)
    return found[1] if isinstance(found, tuple) else found  # Python 3.11 gives a triple.


def chain(error: BaseException | None) -> Iterator[Error]:
    """It, and those that were being handled when it was raised. A script's audit hook would hear of `id`."""
    seen = set()
    while error and (identity := object.__hash__(error)) not in seen:
        seen.add(identity)
        yield identity, type(error).__name__
        error = error.__context__

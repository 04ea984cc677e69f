"""What a script has sent that its gateway may not have saved: kept in order, to be sent again to the next gateway."""

from __future__ import annotations

from collections.abc import Iterator, Sequence
from typing import Any

from lookahead.core.handover import Adopt, Restore, seal_of
from lookahead.core.messages import Output, Trail

_MOST_MESSAGES, _MOST_BYTES = 256, 256 << 10  # Past either, the gateway is asked to say when they are saved.


class Backlog:
    def __init__(self, trail: Sequence[bytes]) -> None:
        """`trail` is what was saved when the script started."""
        self._messages: list[Any] = []
        self._bytes = 0
        self._asked: int | None = None  # How many of the messages a `Sync` is out for.
        self._saved_trail = len(trail), seal_of(trail)
        self._saved_output = [0, 0]

    def add(self, message: Any) -> bool:
        """Returns whether a `Sync` must follow this message."""
        self._messages.append(message)
        self._bytes += _size(message)
        room = 2 if type(message) is Output and message.stream == 2 else 1  # Its count, if it has one, comes next.
        is_full = len(self._messages) >= room * _MOST_MESSAGES or self._bytes >= room * _MOST_BYTES
        if self._asked is not None or not is_full:
            return False
        self._asked = len(self._messages)
        return True

    def synced(self) -> None:
        saved, self._messages = self._messages[: self._asked or 0], self._messages[self._asked or 0 :]
        self._asked, self._bytes = None, sum(map(_size, self._messages))
        for message in saved:
            if type(message) is Output:
                self._saved_output[message.stream - 1] = message.offset + len(message.data)
        if trails := [message for message in saved if type(message) is Trail and message.entries]:
            self._saved_trail = trails[-1].first + len(trails[-1].entries), seal_of(trails[-1].entries)

    def continues(self, adopt: Adopt) -> bool:
        """Whether the record is this script's, and lacks nothing that has been forgotten here."""
        if any(theirs < ours for theirs, ours in zip(adopt.written, self._saved_output, strict=True)):
            return False
        for message in self._messages:
            if type(message) is Trail and 0 < (count := adopt.trail - message.first) <= len(message.entries):
                return seal_of(message.entries[:count]) == adopt.last
        return (adopt.trail, adopt.last) == self._saved_trail

    def restoring(self) -> set[str]:
        return {message.parts[0].key for message in self._messages if type(message) is Restore}

    def again(self, saved: int) -> Iterator[Any]:
        """The messages for a gateway that has `saved` entries of the trail. The rest are harmless if saved twice."""
        self._asked = None
        for message in self._messages:
            if type(message) is Trail and message.first < saved:
                message = Trail(saved, message.entries[saved - message.first :], message.awaited)
            yield message


def _size(message: Any) -> int:
    if type(message) is Trail:
        return sum(map(len, message.entries))
    if type(message) is Restore:
        return sum(len(part.data) for part in message.parts)
    return len(message.data) if type(message) is Output else 0

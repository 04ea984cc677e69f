"""Keeps a buffered file from writing a block twice when its raw file has hooks.

A signal's handler can raise inside a hook after the system call, which it cannot inside a plain raw file's `write`.
The buffer takes that for a write that failed, and offers the block again.
"""

from __future__ import annotations

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from typing import Any


class RawWrites:
    """The innermost and the outermost hook of one raw file. Its buffer's lock lets in one thread at a time."""

    def __init__(self, buffer: Any) -> None:
        self._raw, self._plain = buffer.raw, buffer.raw.write
        self._room = buffer.__sizeof__() - type(buffer).__basicsize__  # More goes past the buffer, and only once.
        self._made: list[Any] = []  # What `write` has returned during the present `through`, if it has.
        self._unreported = b""  # Written, though the buffer got an error.

    def write(self, data: Any, /) -> Any:
        """Write this, unless it begins with what the buffer does not know to be written."""
        made = self._made = []
        if (again := self._unreported) and bytes(data).startswith(again):
            made += (len(again),)
        else:
            made += map(self._plain, (data,))  # No handler runs between the call and the note of its count.
        self._unreported = b""
        return made[0]

    def through(self, hooks: Callable[[Any], Any], data: Any, /) -> Any:
        """Call the hooks that lead to `write`."""
        self._made = []
        try:
            return hooks(data)
        except BaseException:
            if self._made and len(data) <= self._room:
                self._unreported = bytes(data)[: self._made[0] or 0]
                self._raw.tell = self._tell
            raise

    def _tell(self) -> Any:
        """The buffer adds what it has yet to write."""
        return type(self._raw).tell(self._raw) - len(self._unreported)

"""One output stream of an attempt, of which earlier attempts may have saved the start."""

from __future__ import annotations

import hashlib

from lookahead.core.messages import Output


class Stream:
    def __init__(self, number: int, saved: int, saved_hash: str) -> None:
        self.number, self.length = number, 0
        self.differs = False  # The replayed bytes are not the saved ones.
        self._saved, self._saved_hash, self._hash = saved, saved_hash, hashlib.sha256()

    @property
    def replaying(self) -> bool:
        return self.length < self._saved

    def take(self, data: bytes) -> Output | None:
        """The part of what the script wrote that is new."""
        if self.replaying:
            again, data = data[: self._saved - self.length], data[self._saved - self.length :]
            self._hash.update(again)
            self.length += len(again)
            self.differs = not self.replaying and self._hash.hexdigest() != self._saved_hash
        self.length += len(data)
        return Output(self.number, self.length - len(data), data) if data else None

    def remark(self, text: str) -> Output | None:
        """A line from the runner, after all that is saved."""
        self.length = max(self.length, self._saved)
        return self.take(f"lookahead: {text}\n".encode())

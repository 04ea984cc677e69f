"""Encrypts what the cluster's store holds of a run: its record and output, its job and title, and how it ended.

Earlier releases stored all of that in clear. So whatever lacks the mark of encryption is read as it is.
"""

from __future__ import annotations

import hmac
from base64 import urlsafe_b64encode
from typing import Any

from lookahead.core.errors import UsageError
from lookahead.core.limits import PASSED
from lookahead.core.sealing import Seal
from lookahead.core.wire import pack, unpack
from lookahead.store.base import SEALED, Ending, Kind, Row

_SEALED_OUTPUT = SEALED + b"\xffsealed\x00"  # Output in clear can begin with any byte.
_FLAG = pack(PASSED)  # The store's statements look for this in an ending.
_CALLBACK = "\0callback"  # No run has this id.
_ANOTHER_SECRET = "encrypted under another secret: restore that secret"
UNREADABLE = Ending(1, None, {"error": f"its ending was {_ANOTHER_SECRET}"})


class Cipher:
    def __init__(self, *keys: bytes) -> None:
        self._seal = Seal(*keys) if keys else None
        self._words_keys = [hmac.digest(key, b"words", "sha256") for key in keys or [b""]]

    def close_row(self, run: str, row: Row) -> Row:
        if not (self._seal and row.data):
            return row
        return row._replace(data=_mark(row) + self._seal.close(_row_name(run, row), row.data))

    def open_row(self, run: str, row: Row) -> Row:
        if not (self._seal and row.data.startswith(mark := _mark(row))):
            return row
        if (data := self._seal.open(_row_name(run, row), row.data[len(mark) :])) is None:
            raise UsageError(f"the record of run {run} was {_ANOTHER_SECRET}")
        return Row(row.kind, row.key, row.number, data)

    def close_object(self, run: str, name: str, data: bytes) -> bytes:
        assert self._seal
        return self._seal.close(f"object {name} {run}", data)

    def open_object(self, run: str, name: str, stored: bytes) -> bytes | None:
        return self._seal.open(f"object {name} {run}", stored) if self._seal else None

    def pack(self, run: str, value: object) -> bytes:
        """For a column of `runs`."""
        return self._close(run, pack(value), value)

    def close_callback(self, callback: tuple[str, ...]) -> bytes | None:
        """The store copies a callback to its reports and to retries, so it is not tied to one run."""
        return self.pack(_CALLBACK, callback) if callback else None

    def open_callback(self, stored: bytes) -> tuple[str, str] | None:
        callback: tuple[str, str] | None = self.unpack(_CALLBACK, stored)
        return callback

    def is_clear(self, stored: bytes) -> bool:
        """Of a column of `runs`, or its start."""
        return not stored.startswith(SEALED)

    def is_clear_row(self, row: Row) -> bool:
        return bool(row.data) and not row.data.startswith(_mark(row))

    def close_column(self, run: str, stored: bytes) -> bytes:
        """Encrypts a column of `runs` as it is, unless that has been done."""
        return self._close(run, stored, unpack(stored)) if stored and self.is_clear(stored) else stored

    def _close(self, run: str, packed: bytes, value: object) -> bytes:
        if not self._seal:
            return packed
        flag = _FLAG if isinstance(value, Ending) and value.has_passed_limit else b""
        return SEALED + flag + self._seal.close(f"run {run}", packed)

    def unpack(self, run: str, stored: bytes, otherwise: Any = None) -> Any:
        """Gives `otherwise` if it was encrypted under another secret, so that one such run spoils no list of them."""
        if self.is_clear(stored):
            return unpack(stored)
        data = self._seal and self._seal.open(f"run {run}", stored[len(SEALED) :].removeprefix(_FLAG))
        return unpack(data) if data else otherwise

    def title(self, run: str, stored: bytes) -> tuple[str, tuple[str, ...]]:
        """A run's script and arguments."""
        script, args = self.unpack(run, stored, ("(encrypted)", ()))
        return script, args

    def tags(self, text: str) -> list[bytes]:
        """Hide a text under each key, oldest first, so that it can only be looked up whole."""
        return [hmac.digest(key, b"\0" + text.encode(), "sha256")[:16] for key in self._words_keys]

    def blind(self, word: str) -> list[str]:
        """Hide a word under each key, oldest first.

        A form is a keyed hash of each of the word's beginnings, in a row. So it begins with the form of any of them.
        """
        beginnings = [word[:end].encode() for end in range(1, len(word) + 1)]
        hashes = (b"".join(hmac.digest(key, it, "sha256")[:6] for it in beginnings) for key in self._words_keys)
        return [urlsafe_b64encode(form).decode() for form in hashes]


def _mark(row: Row) -> bytes:
    return _SEALED_OUTPUT if row.kind == Kind.OUTPUT else SEALED


def _row_name(run: str, row: Row) -> str:
    return f"{row.kind:d} {row.number} {row.key} {run}"

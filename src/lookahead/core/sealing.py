"""Encryption of what is kept on disk and may hold secrets: records, environments, shipped folders and kept files."""

from __future__ import annotations

from os import urandom  # Before it has a stand-in, which would give a resumed run the same nonces again.

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

_FORMAT = b"\x01"  # AES-256-GCM. This byte is followed by the nonce and the ciphertext.
_START = len(_FORMAT) + 12


class Seal:
    """`name` says what the data is, so that one sealed value cannot be passed off as another."""

    def __init__(self, key: bytes) -> None:
        self._cipher = AESGCM(key)

    def close(self, name: str, data: bytes) -> bytes:
        nonce = urandom(_START - len(_FORMAT))
        return _FORMAT + nonce + self._cipher.encrypt(nonce, data, name.encode())

    def open(self, name: str, sealed: bytes) -> bytes | None:
        """None if it is damaged, or was sealed under another key."""
        try:
            return self._cipher.decrypt(sealed[len(_FORMAT) : _START], memoryview(sealed)[_START:], name.encode())
        except (InvalidTag, ValueError):
            return None

    def open_bundle(self, name: str, stored: bytes) -> bytes:
        """Bundles of format 1 were stored in clear. They begin with zlib's header."""
        if (data := self.open(name, stored) if stored.startswith(_FORMAT) else stored) is None:
            from lookahead.core.bundle import BadBundle

            raise BadBundle("it was encrypted under another secret; restore the cluster's secret")
        return data

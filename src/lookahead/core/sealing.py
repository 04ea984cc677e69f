"""Encryption of what is kept on disk and may hold secrets: records, environments, shipped folders and kept files."""

from __future__ import annotations

from os import urandom  # Before it has a stand-in, which would give a resumed run the same nonces again.

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

# Sealed data is a head that names its key, a nonce, and the ciphertext of AES-256-GCM.
_FIRST_KEY = b"\x01"  # The whole head.
_LATER_KEY = b"\x02"  # The key's number follows, in two bytes.
_NONCE_BYTES = 12


class Seal:
    """Encrypts with the last of its keys, which are numbered from 1, and decrypts with any of them.

    `name` says what the data is, so that one sealed value cannot be passed off as another.
    """

    def __init__(self, *keys: bytes) -> None:
        heads = [_FIRST_KEY, *(_LATER_KEY + number.to_bytes(2) for number in range(2, len(keys) + 1))]
        self._ciphers = {head: AESGCM(key) for head, key in zip(heads, keys, strict=True)}
        self._head = heads[-1]

    def close(self, name: str, data: bytes) -> bytes:
        nonce = urandom(_NONCE_BYTES)
        return self._head + nonce + self._ciphers[self._head].encrypt(nonce, data, name.encode())

    def open(self, name: str, sealed: bytes) -> bytes | None:
        """None if it is damaged, or was sealed under another key."""
        head = bytes(sealed[:3]) if sealed[:1] == _LATER_KEY else _FIRST_KEY
        start = len(head) + _NONCE_BYTES
        try:
            return self._ciphers[head].decrypt(sealed[len(head) : start], memoryview(sealed)[start:], name.encode())
        except (InvalidTag, KeyError, ValueError):
            return None

    def open_bundle(self, name: str, stored: bytes) -> bytes:
        """Bundles of format 1 were stored in clear. They begin with zlib's header."""
        if (data := self.open(name, stored) if stored.startswith((_FIRST_KEY, _LATER_KEY)) else stored) is None:
            from lookahead.core.bundle import BadBundle

            raise BadBundle("it was encrypted under another secret; restore the cluster's secret")
        return data

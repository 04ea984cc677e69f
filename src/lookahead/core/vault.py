"""Encryption of what a local run keeps in the state folder. Any of it may hold a secret, under any name.

The key is in the user's settings folder, so that a copy of the state folder tells nothing. But records must not outlive
their key. So a state folder has its key inside if it is on another disk, as on a container's volume, or if the user has
no settings folder to write to.
"""

from __future__ import annotations

import fcntl
import os
from contextlib import suppress
from os import urandom, write  # Before they have stand-ins.
from zlib import crc32

from lookahead.core.errors import UsageError
from lookahead.core.settings import state_folder

TYPE_CHECKING = False
if TYPE_CHECKING:
    from lookahead.core.sealing import Seal

_MARK = b"\xc1"  # Begins nothing in MessagePack, so nothing that an earlier release stored in clear.
HEAD = 8  # A frame's length and checksum.
_USUAL = 1 << 16  # Few frames are longer, and looking for those would take long.
_KEY_BYTES = 32
_vaults: dict[str, Vault] = {}
_pinned: Vault | None = None


class Vault:
    def __init__(self, state: str) -> None:
        settings = os.environ.get("XDG_CONFIG_HOME") or os.path.expanduser("~/.config")
        self._state, self._users = state, os.path.join(settings, "lookahead", "key")
        self._own = os.path.join(state, "key")
        self._seals: list[Seal] = []
        self._writer: Seal | None = None

    def close(self, data: bytes) -> bytes:
        return _MARK + (self._writer or self.prepare()).close("", data)

    def open(self, stored: bytes) -> bytes:
        if not stored.startswith(_MARK):
            return stored
        for is_last in False, True:
            for seal in self._seals:
                if (data := seal.open("", stored[1:])) is not None:
                    return data
            if not is_last:
                self._seals = [*filter(None, map(_load, (self._own, self._users)))]
        raise UsageError(
            f"a run in {self._state} is damaged, or was encrypted with another key than {self._users}: "
            "copy that file from where the run was made"
        )

    def prepare(self) -> Seal:
        """Find or make the key to write with. A script's process does so before the script starts."""
        if not self._writer:
            os.makedirs(self._state, 0o700, exist_ok=True)
            with suppress(OSError):
                if not (os.path.exists(self._own) or self._may_outlive_users_key()):
                    self._writer = _load(self._users) or _make(self._users)
            self._writer = self._writer or _load(self._own) or _make(self._own)
            self._seals.append(self._writer)
        return self._writer

    def _may_outlive_users_key(self) -> bool:
        os.makedirs(os.path.dirname(self._users), 0o700, exist_ok=True)
        device = os.stat(self._state).st_dev
        if device == os.stat(os.path.dirname(self._users)).st_dev:
            return False
        with open("/proc/self/mountinfo", "rb") as mounts:
            number = b" %d:%d " % (os.major(device), os.minor(device))
            return not any(number in line and b" - tmpfs " in line for line in mounts)


def pin() -> None:
    """This process becomes a script's, which may change the variables that name the folders."""
    global _pinned
    _pinned = current()


def current() -> Vault:
    return _pinned or of(state_folder())


def of(state: str) -> Vault:
    if state not in _vaults:
        _vaults[state] = Vault(state)
    return _vaults[state]


def frame(data: bytes) -> bytes:
    """For a file that is added to. Its end may be cut short by a crash, which is no damage."""
    return (len(data) << 32 | crc32(data)).to_bytes(HEAD) + data


def frames(data: bytes) -> tuple[list[bytes], int]:
    """The whole frames' contents, and where the last of them ends."""
    found, at = [], 0
    while size := int.from_bytes(data[at : at + 4]):
        content = data[at + HEAD : at + HEAD + size]
        if len(content) < size or crc32(content) != int.from_bytes(data[at + 4 : at + HEAD]):
            break
        found.append(content)
        at += HEAD + size
    return found, at


def is_damage(rest: bytes) -> bool:
    """Whether what follows the whole frames is more than a crash leaves: the start of one, perhaps with zeros."""
    if rest[HEAD:].startswith(_MARK) and len(rest) == HEAD + int.from_bytes(rest[:4]) and bytes(8) not in rest:
        return True
    at = HEAD
    while (at := rest.find(_MARK, at + 1)) > 0:
        end = at + int.from_bytes(rest[at - HEAD : at - 4])
        if at < end <= min(len(rest), at + _USUAL) and crc32(memoryview(rest)[at:end]) == int.from_bytes(
            rest[at - 4 : at]
        ):
            return True
    return False


def is_sealed(stored: bytes) -> bool:
    return stored.startswith(_MARK)


def append(fd: int, vault: Vault, data: bytes) -> None:
    data = frame(vault.close(data))
    while data:
        data = data[write(fd, data) :]


def _load(path: str) -> Seal | None:
    try:
        with open(path, "rb") as file:
            key = file.read()
    except (FileNotFoundError, NotADirectoryError, PermissionError):
        return None
    if len(key) != _KEY_BYTES:
        raise UsageError(f"{path} is damaged: restore it, or delete it and give up the runs that it has encrypted")
    from lookahead.core.sealing import Seal

    return Seal(key)


def _make(path: str) -> Seal:
    """Of several processes that do this at once, one gives all the key. It is on the disk before anything needs it."""
    fresh = f"{path}.{urandom(8).hex()}"
    with open(os.open(fresh, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "wb", buffering=0) as file:
        folder = os.open(os.path.dirname(path), os.O_RDONLY)
        try:
            if file.write(urandom(_KEY_BYTES)) != _KEY_BYTES:
                raise OSError(f"there is no room for {path}")
            os.fsync(file.fileno())
            fcntl.flock(folder, fcntl.LOCK_EX)
            if not os.path.exists(path):
                os.rename(fresh, path)
            os.fsync(folder)
        finally:
            os.close(folder)
            with suppress(FileNotFoundError):
                os.unlink(fresh)
    if seal := _load(path):
        return seal
    raise PermissionError(f"cannot read {path}")

"""Which servers can see a file that the script or its command has changed."""

from __future__ import annotations

import _socket
import os
import posix
import sys
from contextlib import suppress
from functools import lru_cache

from lookahead.process import mounts

THIS_MACHINE, PRIVATE_NETWORK, FAR = range(3)
"""Where a server is. One on a private network may be a container, or may mount this machine's disk."""
_PRIVATE = "10.0.0.0/8 172.16.0.0/12 192.168.0.0/16 100.64.0.0/10 169.254.0.0/16 fc00::/7 fe80::/10"
_LOCAL = {"ext2", "ext3", "ext4", "xfs", "btrfs", "zfs", "f2fs", "tmpfs", "overlay"}


@lru_cache(64)
def distance(host: str) -> int:
    """Return where a URL's host is. One that cannot be found is on this machine. Call it with the runtime quiet."""
    from ipaddress import ip_address, ip_network

    name = host[1:].partition("]")[0] if host.startswith("[") else host.partition(":")[0]
    try:
        found = _socket.getaddrinfo(name, 0, 0, _socket.SOCK_DGRAM)
    except (OSError, UnicodeError):
        return THIS_MACHINE
    if any(_is_own(family, address) for family, _, _, _, address in found):
        return THIS_MACHINE
    networks = list(map(ip_network, _PRIVATE.split()))
    return PRIVATE_NETWORK if any(ip_address(one[4][0]) in net for one in found for net in networks) else FAR


def _is_own(family: int, address: tuple[object, ...]) -> bool:
    with suppress(OSError):
        probe = _socket.socket(family, _socket.SOCK_DGRAM)
        try:
            probe.bind(address)  # Only an address of this machine can be bound.
            return True
        finally:
            probe.close()
    return False


def are_local(paths: list[str]) -> bool:
    """Tell whether all these real paths lie on this machine's own disks."""
    try:
        kinds = mounts.kinds("self") if paths else {}
    except OSError:
        return False
    for path in paths:
        while path not in kinds and path != "/":
            path = os.path.dirname(path)
        if kinds.get(path) not in _LOCAL:
            return False
    return True


def is_temporary(folder: str) -> bool:
    """Tell whether this is the machine's folder for temporary files, in which no server is taken to look around."""
    default = getattr(sys.modules.get("tempfile"), "tempdir", None) or "/tmp"
    return os.path.realpath(folder) in (os.path.realpath(os.fsdecode(default)), "/tmp")


class SecretFolders:
    """Folders with a random name that nobody has been told, so that no server can look in them.

    They are those that `mkdtemp` makes in its usual place, and a cluster run's own.
    """

    def __init__(self) -> None:
        self._writers: dict[str, set[str]] = {}  # By folder: who has changed something in it.

    def __bool__(self) -> bool:
        return bool(self._writers)

    def add(self, folder: str) -> None:
        self._writers[os.path.realpath(folder)] = set()

    def hides(self, path: str, writer: str) -> bool:
        """Note a change, and tell whether it is inside such a folder."""
        folder = next((one for one in self._writers if f"{path}/".startswith(one + "/")), None)
        if folder:
            self._writers[folder].add(writer)
        return bool(folder)

    def are_named_in(self, text: bytes) -> bool:
        return any(os.fsencode(os.path.basename(folder)) in text for folder in self._writers)

    def give_away(self) -> set[str]:
        """Forget them all, and return who has written in those that still exist."""
        folders, self._writers = self._writers, {}
        return {writer for folder, writers in folders.items() if posix.access(folder, os.F_OK) for writer in writers}

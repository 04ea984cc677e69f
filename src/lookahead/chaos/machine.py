"""Make-believe machines on this one: each has its own address, host name and wall clock.

All of it happens inside namespaces that `isolated` makes, so no fault can reach anything else.
"""

from __future__ import annotations

import os
import shutil
import struct
import subprocess
from collections import Counter
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

import psutil

from lookahead.core.errors import UsageError

ROUTER = "198.18.0.1"
"""Where the simulators listen. Every machine can always reach it."""


def isolated(command: Sequence[str]) -> list[str]:
    """`command` with a network, mounts and processes of its own, which all end with it."""
    for program in ("unshare", "nsenter", "ip", "cc"):
        if not shutil.which(program):
            raise UsageError(f"faults need `{program}`: apt-get install util-linux iproute2 gcc")
    user = [] if os.geteuid() == 0 else ["--map-current-user", "--keep-caps"]
    unshare = ["unshare", *user, "--net", "--mount", "--pid", "--kill-child", "--mount-proc"]
    if refusal := subprocess.run([*unshare, "true"], capture_output=True, text=True).stderr:
        raise UsageError(f"faults need namespaces, and this system says: {refusal.strip()}; try as root")
    # The shell is init, and reaps orphans. Mounts are shared as under systemd, so an unmount reaches scripts too.
    return [*unshare, "sh", "-c", 'mount --make-rshared / && "$@"; exit $?', "sh", *command]


def _ip(*commands: str, prefix: Sequence[str] = ()) -> None:
    subprocess.run([*prefix, "ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


def prepare_router(folder: Path) -> None:
    if os.getppid() != 1 or [name for name, _ in psutil.net_if_stats().items() if name.startswith(("eth", "en"))]:
        raise UsageError("machines are made only inside `isolated`; use `lookahead chaos`")
    _ip("link set lo up", f"address add {ROUTER}/32 dev lo")
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
    source = Path(__file__).with_name("skew.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-O2", "-o", folder / "skew.so", source, "-ldl"], check=True)


class Machine:
    def __init__(self, name: str, number: int, folder: Path) -> None:
        self.name, self._number, self.address = name, number, f"198.18.{number}.2"
        self._losing: Counter[str] = Counter()
        self._clock = folder / f"{name}.skew"
        self._clock.write_bytes(bytes(8))
        self._environment = [f"LD_PRELOAD={folder / 'skew.so'}", f"CHAOS_SKEW={self._clock}"]
        self._boot()

    def _boot(self) -> None:
        self._holder = subprocess.Popen(
            ["unshare", "--net", "--uts", "sh", "-c", 'hostname "$0" && echo && exec sleep infinity', self.name],
            stdout=subprocess.PIPE,
        )
        assert self._holder.stdout
        self._holder.stdout.readline()
        self._network = os.readlink(f"/proc/{self._holder.pid}/ns/net")
        self._enter = ["nsenter", "--target", str(self._holder.pid), "--net", "--uts"]
        link, router = f"link{self._number}", f"198.18.{self._number}.1"
        _ip(
            f"link add name {link} type veth peer name wire netns {self._holder.pid}",
            f"address add {router}/24 dev {link}",
            f"link set {link} up",
        )
        _ip(
            "link set lo up",
            f"address add {self.address}/24 dev wire",
            "link set wire up",
            f"route add default via {router}",
            prefix=self._enter,
        )

    def reboot(self) -> None:
        """Once its processes are dead. The kernel would go on sending what they left in their sockets."""
        _ip(f"link delete link{self._number}")
        self._holder.kill()
        self._holder.communicate()
        self._boot()

    def command(self, command: Sequence[str]) -> list[str]:
        return [*self._enter, "env", *self._environment, *command]

    def processes(self) -> list[int]:
        found = []
        for pid in psutil.pids():
            with suppress(OSError):
                if pid != self._holder.pid and os.readlink(f"/proc/{pid}/ns/net") == self._network:
                    found.append(pid)
        return found

    def signal(self, number: int) -> None:
        """Signal every process on the machine, also those forked meanwhile."""
        reached: set[int] = set()
        while others := set(self.processes()) - reached:
            for pid in others:
                with suppress(ProcessLookupError):
                    os.kill(pid, number)
            reached |= others

    def lose_packets(self, to: Machine, lose: bool) -> None:
        """Drop what this machine sends to the other, with no error to either."""
        self._losing[to.name] += 1 if lose else -1  # Two faults may cut one link.
        if self._losing[to.name] == int(lose):
            _ip(f"rule {'add' if lose else 'del'} from {self.address} to {to.address} priority 100 blackhole")

    def skew(self, seconds: int) -> None:
        with self._clock.open("r+b") as clock:
            clock.write(struct.pack("q", seconds))

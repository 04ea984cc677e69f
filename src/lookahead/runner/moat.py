"""A program that puts `walls` in a network of their own, from which only the addresses that are open to teams answer.

    runner ── moat ─┬─ slirp4netns, which stays in the runner's network and makes each connection there
                    └─ walls ── a zygote or a build

The new network has its own loopback and abstract sockets. nftables rules in it refuse all that is closed, and nothing
inside the walls has the capability to change them. A socket belongs for good to the network in which it was made, so
this process keeps the runner supplied with some, for the agents of the scripts inside.

Its arguments are the descriptors of the order for `walls` and of that supply, and the networks that are opened.
"""

from __future__ import annotations

import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import threading
from contextlib import suppress
from pathlib import Path
from typing import NoReturn

from lookahead.core import addresses, memory_files
from lookahead.runner import walls

RESOLVER_FILE = "/etc/resolv.conf"
# slirp4netns answers for these networks itself. The first is reserved for examples, and the second cannot be changed.
_INSIDE, _INSIDE_6, _RESOLVER = "203.0.113.0/24", "fd00::/64", "203.0.113.3"
_NET_ADMIN = 12


def resolver_settings() -> str:
    """Return the runner's, with the address at which its own name server is asked from inside."""
    own = Path(RESOLVER_FILE).read_text(errors="replace") if os.path.exists(RESOLVER_FILE) else ""
    return f"nameserver {_RESOLVER}\n" + re.sub(r"(?m)^nameserver\b.*\n?", "", own)


def _firewall(opened: str) -> str:
    lines = [
        "oif lo accept",
        "icmpv6 type { nd-router-solicit, nd-neighbor-solicit, nd-neighbor-advert } accept",
        f"ip daddr {_RESOLVER} udp dport 53 accept",
        f"ip daddr {_RESOLVER} tcp dport 53 accept",
        f"ip daddr {_INSIDE} goto closed",
        f"ip6 daddr {_INSIDE_6} goto closed",
    ]
    for network, is_open in addresses.rules(opened):
        family = "ip" if network.version == 4 else "ip6"
        lines.append(f"{family} daddr {network} {'accept' if is_open else 'goto closed'}")
    return f"""table inet lookahead {{
        chain closed {{ meta l4proto tcp reject with tcp reset; reject; }}
        chain output {{ type filter hook output priority 0; policy drop; {"; ".join(lines)}; goto closed; }}
    }}\n"""


def _program(name: str) -> str:
    if found := shutil.which(name) or shutil.which(name, path="/usr/sbin:/sbin"):
        return found
    raise FileNotFoundError(f"{name} is not installed")


def _dig(opened: str) -> subprocess.Popen[bytes]:
    """Move this process to a new network, and return its link to the old one, which ends when this process does."""
    firewall, nft = _firewall(opened), _program("nft")
    ready, is_ready = os.pipe()
    command = [_program("slirp4netns"), "--configure", "--mtu=65520", f"--cidr={_INSIDE}", "--enable-ipv6"]
    command += "--disable-host-loopback", "--enable-seccomp", "--exit-fd=0", f"--ready-fd={is_ready}"
    with open(memory_files.create("errors"), "w+") as errors:
        bridge = subprocess.Popen(
            ["/bin/sh", "-c", 'read go && exec "$0" "$@"', *command, str(os.getpid()), "tap0"],
            bufsize=0,
            stdin=subprocess.PIPE,
            stdout=subprocess.DEVNULL,
            stderr=errors,
            pass_fds=[is_ready],
            process_group=0,  # A signal to the runner's group must leave scripts their network while it drains.
        )
        os.close(is_ready)
        walls.unshare(walls.NEW_NETWORK)
        loaded = subprocess.run(
            [nft, "-f", "-"], input=firewall, text=True, stderr=errors, preexec_fn=lambda: walls.pass_on(_NET_ADMIN)
        )
        assert bridge.stdin
        if loaded.returncode or not (bridge.stdin.write(b"\n") and os.read(ready, 1)):
            errors.seek(0)
            raise OSError(" ".join(line.strip() for line in errors if not line.startswith("WARNING"))[:300])
    os.close(ready)
    return bridge


def _supply(runner: socket.socket) -> None:
    runner.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 0)  # The least holds about six.
    with suppress(ConnectionError):
        while True:
            with socket.socket(socket.AF_UNIX) as new:
                socket.send_fds(runner, [b"!"], [new.fileno()])


def _run(order: int, supply: int, opened: str) -> NoReturn:
    bridge = _dig(opened)
    walls.die_with_parent()
    assert bridge.stdin
    if not (child := os.fork()):
        os.close(supply)
        bridge.stdin.close()
        walls.run(order)
    for number in walls.GROUP_SIGNALS:
        signal.signal(number, signal.SIG_IGN)
    for fd in {*map(int, os.listdir("/proc/self/fd"))} - {supply, bridge.stdin.fileno()}:
        os.closerange(fd, fd + 1)
    threading.Thread(target=_supply, args=[socket.socket(fileno=supply)], daemon=True).start()
    ended, status = os.wait()  # If the bridge has ended, the scripts must end too, and not take that for an outage.
    os._exit(os.waitstatus_to_exitcode(status) & 0xFF if ended == child else 128 + signal.SIGKILL)


if __name__ == "__main__":
    try:
        _run(int(sys.argv[1]), int(sys.argv[2]), sys.argv[3])
    except OSError as error:
        sys.exit(str(error))

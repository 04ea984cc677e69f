"""The IP addresses that only a machine itself, or its own network, should reach.

`opened` is always a value of $LOOKAHEAD_TEAM_NETWORKS: the private networks that the operator has opened to teams.
"""

from __future__ import annotations

import ipaddress
import os
import socket
from functools import lru_cache

from lookahead.core.errors import UsageError

Address = ipaddress.IPv4Address | ipaddress.IPv6Address
Network = ipaddress.IPv4Network | ipaddress.IPv6Network

TEAM_NETWORKS = "LOOKAHEAD_TEAM_NETWORKS"
CLOSED_TO_TEAMS = f"a team may reach only public addresses, and those in the gateways' ${TEAM_NETWORKS}"

# A cloud gives a machine its credentials at a link-local address, or at one of those on the second line.
_MACHINES_OWN = """0.0.0.0 127.0.0.0/8 169.254.0.0/16 :: ::1 fe80::/10
    fd00:ec2::254 fd00:ec2::23 fd20:ce::254 168.63.129.16 100.100.100.200"""
_PRIVATE = """0.0.0.0/8 10.0.0.0/8 100.64.0.0/10 172.16.0.0/12 192.0.0.0/24 192.0.2.0/24 192.168.0.0/16 198.18.0.0/15
    198.51.100.0/24 203.0.113.0/24 224.0.0.0/3 2001::/23 2001:db8::/32 2002::/16 3fff::/20"""
_THE_REST = "0.0.0.0/0 2000::/3"


def address_of(text: str) -> Address | None:
    try:
        address = ipaddress.ip_address(text if ":" in text else socket.inet_aton(text))  # That takes "127.1" too.
    except (OSError, ValueError):
        return None
    return getattr(address, "ipv4_mapped", None) or address


def is_machines_own(text: str) -> bool:
    """Whether this is a loopback or link-local address, or that of a cloud's service for a machine's metadata."""
    address = address_of(text)
    return address is not None and any(address in network for network in _networks(_MACHINES_OWN))


def opened_to_teams(is_local: bool) -> str | None:
    """Return a gateway's `opened`, or None if it confines no team. Raises `UsageError`.

    A cluster `is_local` if it listens only on loopback. Its teams are then on its machine, and reach all that it does.
    """
    opened = os.environ.get(TEAM_NETWORKS, None if is_local else "")
    try:
        _networks(opened or "")
    except ValueError as error:
        raise UsageError(f"${TEAM_NETWORKS}: {error}. Write addresses and networks as 10.0.0.7,10.1.0.0/16") from None
    return opened


def is_open_to_teams(text: str, opened: str) -> bool:
    """Whether this machine may connect to this address for a team."""
    address = address_of(text)
    return address is not None and next((is_open for network, is_open in rules(opened) if address in network), False)


@lru_cache(8)
def rules(opened: str) -> tuple[tuple[Network, bool], ...]:
    """Return networks, and whether each is open to teams. The first that has an address decides, or else it is closed.

    This machine's public addresses count as private, since no firewall outside it sees a connection to them.
    """
    import psutil

    found = (each for interface in psutil.net_if_addrs().values() for each in interface)
    own = " ".join(each.address for each in found if each.family in (socket.AF_INET, socket.AF_INET6))
    lists = (_MACHINES_OWN, False), (opened, True), (_PRIVATE, False), (own, False), (_THE_REST, True)
    return tuple((network, is_open) for text, is_open in lists for network in _networks(text))


@lru_cache(32)
def _networks(text: str) -> tuple[Network, ...]:
    """Return those in a list, and the IPv6 networks by which NAT64 leads to them."""
    listed = [ipaddress.ip_network(word.partition("%")[0]) for word in text.replace(",", " ").split()]
    nat64 = (f"64:ff9b::{each.network_address}/{96 + each.prefixlen}" for each in listed if each.version == 4)
    return *listed, *map(ipaddress.ip_network, nat64)

"""The IP addresses that only a machine itself, or its own network, should reach."""

from __future__ import annotations

import ipaddress
import os
import socket
from functools import lru_cache

from lookahead.core.errors import UsageError

Address = ipaddress.IPv4Address | ipaddress.IPv6Address
Network = ipaddress.IPv4Network | ipaddress.IPv6Network

TEAM_NETWORKS = "LOOKAHEAD_TEAM_NETWORKS"
CLOSED_TO_TEAMS = f"a gateway sends a team's requests only to public addresses, and to those in its ${TEAM_NETWORKS}"
_NAT64 = ipaddress.ip_network("64:ff9b::/96")

# A cloud gives a machine its credentials at a link-local address, or at one of these.
_OTHER_METADATA = {"fd00:ec2::254", "fd00:ec2::23", "fd20:ce::254", "168.63.129.16", "100.100.100.200"}


def address_of(text: str) -> Address | None:
    try:
        address = ipaddress.ip_address(text if ":" in text else socket.inet_aton(text))  # That takes "127.1" too.
    except (OSError, ValueError):
        return None
    return getattr(address, "ipv4_mapped", None) or address


def is_machines_own(text: str) -> bool:
    """Whether this is a loopback or link-local address, or that of a cloud's service for a machine's metadata."""
    if (address := address_of(text)) is None:
        return False
    is_metadata = str(address).partition("%")[0] in _OTHER_METADATA
    return address.is_loopback or address.is_unspecified or address.is_link_local or is_metadata


def is_open_to_teams(text: str) -> bool:
    """Whether a gateway may connect to this address for a team. No setting opens the gateway's own machine."""
    if (address := address_of(text)) is None:
        return False
    if address in _NAT64:
        address = ipaddress.IPv4Address(address.packed[-4:])
    if is_machines_own(str(address)):
        return False
    is_public = address.is_global and not getattr(address, "is_site_local", False)
    return is_public or any(address in network for network in team_networks())


def team_networks() -> tuple[Network, ...]:
    """Return the private networks that the operator has opened to teams, or raise `UsageError`."""
    return _networks(os.environ.get(TEAM_NETWORKS, ""))


@lru_cache(1)
def _networks(text: str) -> tuple[Network, ...]:
    try:
        return tuple(map(ipaddress.ip_network, text.replace(",", " ").split()))
    except ValueError as error:
        raise UsageError(f"${TEAM_NETWORKS}: {error}. Write addresses and networks as 10.0.0.7,10.1.0.0/16") from None

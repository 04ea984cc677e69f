"""The IP addresses that lead somewhere else from each machine, and so to what only that machine should reach."""

from __future__ import annotations

import ipaddress
import socket

Address = ipaddress.IPv4Address | ipaddress.IPv6Address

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

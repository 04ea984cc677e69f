"""How gateways learn which slots a runner still holds on a link that has been lost.

A *link* is one connection between a runner and a gateway. A slot stays with the link on which it was given until its
try has ended, even if the script moves. So whoever has to know what a lost link still holds asks for a `Recount`.
"""

from __future__ import annotations

from typing import NamedTuple

from lookahead.core.wire import record


def link_name(disk: str, boot: str, number: int) -> str:
    """Name a runner's connection. `disk` and `boot` are as in `Hello`."""
    return f"{disk}/{boot}/{number}"


def try_name(link: str, number: int) -> str:
    """Name a try by its ticket. No other has that name, and every gateway that goes on with it knows it by that."""
    return f"{link}/{number}"


def disk_of(link: str) -> str:
    return link.split("/")[-3]


def boot_of(link: str) -> str:
    return link.split("/")[-2]


def is_try_of(name: str, link: str) -> bool:
    """Tell whether a try was begun by the runner that has this link, in its present life."""
    return name.rsplit("/", 2)[0] == link.rpartition("/")[0]


@record
class Recount(NamedTuple):
    """Close this link if it is open, and answer `Counted`. Any gateway may ask."""

    link: str


@record
class Counted(NamedTuple):
    link: str
    flying: dict[int, str]  # The quota of each of the link's tries that is still in flight.
    has_died: bool = False  # The link was an earlier life's. Its connections are closed, and nothing more is known.

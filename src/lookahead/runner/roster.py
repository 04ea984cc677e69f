"""The gateways that a runner calls, and the tickets with which it speaks to them of its runs."""

from __future__ import annotations

import logging
import ssl
import threading
import time
from collections.abc import Callable, Container
from typing import Any

from lookahead.core.channel import Channel, connect
from lookahead.core.errors import UsageError
from lookahead.core.membership import Addresses, Membership, Ticket, Ticketed, runs_in
from lookahead.core.relaying import RelayAddress

log = logging.getLogger(__name__)

Join = Callable[[], Membership]
"""Asks a gateway for a membership. It blocks."""

_TICKET_SECONDS = 60.0  # A ticket is kept for this long at least, since it comes before its run.


class Roster:
    def __init__(self, membership: Membership) -> None:
        # A runner's own cluster.toml may name other ways to the gateways than those that they know of.
        self._listed = {} if membership.identity.token else membership.gateways
        self._joining = threading.Thread()
        self._renew(membership)

    def renew_by(self, join: Join) -> None:
        """Ask for a new membership, on a thread that does not keep the runner from leaving."""

        def ask() -> None:
            try:
                self._renew(join())
            except UsageError as error:
                log.warning("cannot join again: %s", error)

        if not self._joining.is_alive():
            self._joining = threading.Thread(target=ask, name="join", daemon=True)
            self._joining.start()

    def _renew(self, membership: Membership) -> None:
        self.membership = membership
        self._tls = ssl.create_default_context(cadata=membership.authority) if membership.authority else None
        self.hear(membership.gateways)

    def hear(self, gateways: Addresses) -> None:
        self.gateways = gateways | self._listed

    async def connect(self, name: str) -> Channel:
        """Raises `OSError` if that fails."""
        if (address := self.gateways.get(name)) is None:
            raise ConnectionError("it has left the cluster")
        return await connect(*address, self.membership.key, self._tls, self.membership.identity.mark)

    async def connect_relay(self, relay: RelayAddress) -> Channel:
        return await connect(relay.host, relay.port, relay.key, self._tls, self.membership.identity.mark)


class Tickets:
    def __init__(self) -> None:
        self._held: dict[str, dict[Ticket, float]] = {}  # By run, with the time at which each came.

    def keep(self, ticket: Ticket) -> None:
        self._held.setdefault(ticket.run, {})[ticket] = time.monotonic()

    def for_script(self, run: str, born: int) -> Ticket:
        """Return the ticket that came with a script. Without one, it gets one that opens nothing."""
        return next((it for it in self._held.get(run, ()) if it.born == born), Ticket(run, born, b""))

    def attach(self, message: Any) -> Any:
        """Return a message for any gateway, in the form in which it will be believed."""
        tickets = tuple(ticket for run in runs_in(message) for ticket in self._held.get(run, ()))
        return Ticketed(message, tickets) if tickets else message

    def forget_all_but(self, runs: Container[str]) -> None:
        recent = time.monotonic() - _TICKET_SECONDS
        self._held = {run: held for run, held in self._held.items() if run in runs or max(held.values()) > recent}

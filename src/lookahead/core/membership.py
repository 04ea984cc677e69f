"""What a runner is given in place of the cluster's secret, and how it shows what it may do.

A `Membership` has a key that is derived from the secret and the runner's `Identity`. It opens gateways' channel ports
under that identity, and nothing else. A gateway gives one to whoever has a join token, and `lookahead cluster node`
makes one for a runner that cluster.toml lists. No list of runners is kept anywhere: a runner is known while it calls.

Most of what a runner says of a run goes to the gateway that gave it that run. The rest may go to any gateway, which
believes it only with the `Ticket` that came with the run.
"""

from __future__ import annotations

import hashlib
import hmac
from collections.abc import Sequence
from typing import Any, NamedTuple

from lookahead.core.channel import MARK_BYTES, key_for
from lookahead.core.config import Config
from lookahead.core.handover import Strays
from lookahead.core.wire import record

Addresses = dict[str, tuple[str, int]]
"""The host and the channel port of each gateway, by its name."""


@record
class Identity(NamedTuple):
    name: str
    token: str = ""  # The id of the token with which it has joined, if it has.
    team: str = ""  # The only team whose runs it may take, if there is one.

    @property
    def mark(self) -> bytes:
        """Stands for the identity in a channel's handshake."""
        return hashlib.sha256(ascii(tuple(self)).encode()).digest()[:MARK_BYTES]


@record
class Membership(NamedTuple):
    identity: Identity
    key: str
    gateways: Addresses
    authority: str  # The certificate that vouches for the gateways. It is empty if they use no TLS.
    paths_salt: bytes  # With it, a run's folder has the same path on all of the cluster's runners.

    def __repr__(self) -> str:
        return f"<Membership of {self.identity.name}>"


def relay_identity(name: str) -> Identity:
    """Return the identity under which a relay calls gateways. No token has this id, so no runner has its key."""
    return Identity(name, "a relay")


def listed_gateways(config: Config) -> Addresses:
    return {node.name: (node.host, node.ports["channel"]) for node in config.of_role("gateway")}


def grant(config: Config, identity: Identity) -> Membership:
    authority = ""
    if config.tls:
        from lookahead.core import tls

        authority = tls.authority(config)
    key, salt = key_for(config.secret, identity.mark), config.data_keys("folder paths")[0]
    return Membership(identity, key, listed_gateways(config), authority, salt)


# From the gateway.


@record
class Roll(NamedTuple):
    """The gateways that this one knows of. It is sent after `Hello`, and whenever it changes."""

    gateways: Addresses


@record
class Dismissed(NamedTuple):
    """The runner's token has been revoked. The gateway hangs up."""


@record
class Ticket(NamedTuple):
    """Just before an `Assign` or an `Inquire`: the proof that this runner was given that script."""

    run: str
    born: int
    proof: bytes


def ticket_for(key: bytes, runner: str, run: str, born: int) -> Ticket:
    return Ticket(run, born, hmac.digest(key, ascii((runner, run, born)).encode(), "sha256")[:16])


# From the runner.


@record
class Ticketed(NamedTuple):
    """A message that any gateway takes, with the runner's tickets for the runs that it is about."""

    message: Any
    tickets: tuple[Ticket, ...]


def runs_in(message: Any) -> Sequence[str]:
    """Return the runs that the message in a `Ticketed` is about."""
    return [script[0] for script in message.scripts] if type(message) is Strays else [message.run]

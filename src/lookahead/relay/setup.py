"""All that a relay starts with. None of it is the cluster's secret, or opens anything that is stored."""

from __future__ import annotations

from typing import NamedTuple

from lookahead.core.config import Config, Node
from lookahead.core.membership import Membership, grant, relay_identity


class Setup(NamedTuple):
    membership: Membership
    node: Node
    ticket_key: bytes
    credentials: str = ""  # Its TLS key and certificate, if the cluster uses TLS.


def setup_from(config: Config, node: Node) -> Setup:
    membership = grant(config, relay_identity(node.name))._replace(paths_salt=b"")
    setup = Setup(membership, node, config.data_keys("tickets")[0])
    if not config.tls:
        return setup
    from lookahead.core import tls

    return setup._replace(credentials=tls.credentials(config, node))

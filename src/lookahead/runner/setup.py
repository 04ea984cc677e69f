"""All that a runner starts with. None of it is the cluster's secret, or opens anything that is stored."""

from __future__ import annotations

import os
from typing import NamedTuple

from lookahead.core.config import Config, Node
from lookahead.core.login import TOKEN_VARIABLE, URL_VARIABLE
from lookahead.core.membership import Identity, Membership, grant


class Member(NamedTuple):
    """One of a runner's further processes: see `runner.crew`."""

    number: int
    leader: int  # The first one's process id,
    boot: str  # and its `Hello.boot`.


class Setup(NamedTuple):
    membership: Membership
    node: Node
    secret_file: str = ""  # Scripts must not read this, nor the folders of `other_nodes`.
    other_nodes: tuple[str, ...] = ()
    trust_scripts: bool = True  # It runs the scripts of no team even if it cannot hide those.
    neighbours: int = 1  # The runners on its machine, with itself.
    member: Member | None = None


def setup_from(config: Config, node: Node) -> Setup:
    """Return the setup of a runner that cluster.toml lists."""
    others = tuple(other.data for other in config.nodes if other.data and other != node)
    neighbours = sum(other.host == node.host for other in config.of_role("runner"))
    return Setup(grant(config, Identity(node.name)), node, config.path, others, config.trust_scripts, neighbours)


def drop_variables(*secrets: str | None) -> None:
    """Remove the variables that hold or lead to a credential from this process's environment."""
    for name, value in os.environ.copy().items():
        is_credential = name in ("LOOKAHEAD_CLUSTER", "PGPASSWORD", TOKEN_VARIABLE, URL_VARIABLE)
        if is_credential or any(secret and secret in value for secret in secrets):
            del os.environ[name]

"""Runs a runner that has only a gateway's address and a join token."""

from __future__ import annotations

import fcntl
import itertools
import os
import socket
import time
from contextlib import suppress
from functools import partial
from pathlib import Path

from lookahead.client.token_gateways import TokenGateways
from lookahead.core import machine
from lookahead.core.api import Unreachable
from lookahead.core.config import Node
from lookahead.core.errors import UsageError, say
from lookahead.core.login import Login
from lookahead.core.membership import Membership
from lookahead.core.settings import state_folder
from lookahead.runner.node import main
from lookahead.runner.setup import Setup, drop_variables


def run(login: Login, token_file: str, node: Node) -> None:
    """Join, and run scripts until a signal says to leave. `node` has the runner's settings, but no name yet."""
    data = _claim_folder(node.data)
    join = partial(_join, login, machine.folder_name(data))
    drop_variables(login.token)
    for tries in itertools.count():
        try:
            membership = join()
            break
        except Unreachable as error:
            if not tries:
                say(f"{error}. This runner will keep trying")
            time.sleep(1)
    main(Setup(membership, node._replace(name=membership.identity.name, data=data), token_file), join)


def _join(login: Login, disk: str) -> Membership:
    membership: Membership = TokenGateways(login).ask("join", socket.gethostname(), disk)
    return membership


def _claim_folder(given: str) -> str:
    """Lock the given folder for this process's life, or else the first in the state folder that no runner has."""
    usual = (os.path.join(state_folder(), "runners", str(number)) for number in itertools.count(1))
    for folder in [given] if given else usual:
        Path(folder).mkdir(0o700, parents=True, exist_ok=True)
        lock = os.open(folder, os.O_DIRECTORY)
        with suppress(BlockingIOError):
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
            return os.path.abspath(folder)
        os.close(lock)
    raise UsageError(f"another runner is using {given}: give each its own --data, or leave that out")

"""`lookahead key`: the providers' keys that a team keeps in a cluster."""

from __future__ import annotations

import sys
import time

import click

from lookahead.cli.printing import cluster_option, json_option, print_table
from lookahead.client import Client
from lookahead.client.command import print_json
from lookahead.core.job import MAX_KEY


@click.group()
def key() -> None:
    """Store providers' keys for a team's runs."""


@key.command("set")
@click.argument("name")
@cluster_option
def set_key(client: Client, name: str) -> None:
    """Store or replace a key, which is read from standard input. It cannot be shown again.

    Each script of the team that starts from now on has it as the environment variable NAME.

    A run's --env overrides a key. A team may have 100 keys of 8 KiB each. A key that a server echoes is in the run's
    saved answers.
    """
    if sys.stdin.isatty():
        value = click.prompt(name, hide_input=True, err=True)
    else:
        value = sys.stdin.buffer.read(MAX_KEY + 3).decode(errors="surrogateescape")
    client.set_key(name, value.removesuffix("\n").removesuffix("\r"))


@key.command("list")
@cluster_option
@json_option
def list_keys(client: Client, as_json: bool) -> None:
    """List the names of the team's keys."""
    keys = client.keys().items()
    if as_json:
        return print_json([{"name": name, "stored": stored} for name, stored in keys])
    rows = ((name, time.strftime("%Y-%m-%d %H:%M:%S", time.localtime(stored))) for name, stored in keys)
    print_table(("NAME", "STORED"), rows)


@key.command("delete")
@click.argument("name")
@cluster_option
def delete_key(client: Client, name: str) -> None:
    """Delete a key. Scripts that are running keep it."""
    client.delete_key(name)

"""`lookahead cluster token`: makes, lists and revokes tokens."""

from __future__ import annotations

import secrets
import time
from pathlib import Path
from typing import Any

import click

from lookahead.cli.options import cluster_folder
from lookahead.core import callers
from lookahead.core.config import load
from lookahead.core.errors import UsageError


@click.group()
def token() -> None:
    """Make, list and revoke the tokens of teams."""


@token.command()
@cluster_folder
@click.option("--team", metavar="NAME", help="Whose it is. A new name makes a new team.")
@click.option("--runner", is_flag=True, help="It is for runners that join. With --team, they take only its runs.")
def create(folder: Path, team: str | None, runner: bool) -> None:
    """Print a new token. It is stored hashed, so it cannot be shown again."""
    if team is not None:
        callers.check_team(team)
    elif not runner:
        raise UsageError("say whose token it is, with --team NAME")
    made, config = callers.TOKEN_PREFIX + secrets.token_hex(32), load(folder)
    _ask(folder, "add_token", team or "", "runner" if runner else "team", callers.hash_of(made))
    click.echo(made)
    click.echo(f"Its holder sets LOOKAHEAD_TOKEN to this token, and LOOKAHEAD_URL={config.api_urls[0]}", err=True)


@token.command("list")
@cluster_folder
@click.option("--team", metavar="NAME", help="Only this team's.")
@click.option("--json", "as_json", is_flag=True, help="Print JSON.")
def list_tokens(folder: Path, team: str | None, as_json: bool) -> None:
    """List the tokens that are valid, by their ids."""
    from lookahead.cli.printing import print_table
    from lookahead.client.command import print_json

    tokens = [each for each in _ask(folder, "tokens", "") if team in (None, each["team"])]
    if as_json:
        return print_json(tokens)
    rows = []
    for each in tokens:
        created = time.strftime("%Y-%m-%d %H:%M:%S", time.localtime(each["created"]))
        rows.append((each["id"], each["team"] or "-", each["role"], created))
    print_table(("ID", "TEAM", "ROLE", "CREATED"), rows)


@token.command()
@click.argument("which", metavar="ID|TOKEN")
@cluster_folder
def revoke(which: str, folder: Path) -> None:
    """Refuse a token from now on, and cut its open connections. The runs that it submitted go on."""
    is_token = which.startswith(callers.TOKEN_PREFIX)
    _ask(folder, "revoke_token", callers.id_of(callers.hash_of(which)) if is_token else which)


def _ask(folder: Path, operation: str, *args: object) -> Any:
    from lookahead.client.gateways import Gateways

    return Gateways(load(folder)).ask(operation, *args)

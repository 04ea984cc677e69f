"""`lookahead usage`: a cluster's tokens and their cost, by team, script and model."""

from __future__ import annotations

import datetime

import click

from lookahead.cli.printing import cluster_option, json_option, print_table
from lookahead.cli.teams import print_teams
from lookahead.client import Client
from lookahead.client.command import print_json
from lookahead.core.budgets import GROUPS, usage_cells


@click.command()
@cluster_option
@click.option("--team", metavar="NAME", help="Only this team's. A team sees only its own anyway.")
@click.option("--since", type=click.DateTime(["%Y-%m-%d"]), help="A day, in UTC.  [default: the first of this month]")
@click.option("--by", type=click.Choice(GROUPS), multiple=True, help="What to sum by. Repeatable.  [default: all]")
@json_option
def usage(
    client: Client, team: str | None, since: datetime.datetime | None, by: tuple[str, ...], as_json: bool
) -> None:
    """Show a cluster's tokens and their cost, and how the budgets stand.

    Cached input counts in full as tokens. An estimate, as for OpenAI's stream without include_usage, leaves out hidden
    reasoning and named files. If a gateway and a runner are lost together, their last seconds may be missing.
    """
    groups = [name for name in GROUPS if name in (by or GROUPS)]
    found = client.usage(team, since and since.date(), groups)
    if as_json:
        return print_json(found)
    if found["usage"]:
        headings = *map(str.upper, groups), "CALLS", "TOKENS", "OUTPUT", "SENT EARLY", "COST"
        print_table(headings, (usage_cells(row, found["currency"]) for row in found["usage"]))
    else:
        click.echo(f"No tokens have been used since {found['since']}.")
    if budgeted := [each for each in found["teams"] if each["budget"]]:
        click.echo()
        print_teams(budgeted)

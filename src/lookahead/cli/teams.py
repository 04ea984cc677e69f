"""`lookahead cluster team`: sets and lists the shares and budgets of teams."""

from __future__ import annotations

from collections.abc import Sequence
from pathlib import Path
from typing import Any

import click

from lookahead.cli.options import cluster_folder
from lookahead.core import callers
from lookahead.core.budgets import TOKENS, Budget, check_terms, parse_budget, team_cells
from lookahead.core.config import Config, load
from lookahead.core.errors import UsageError
from lookahead.core.prices import prices_in, read_prices


@click.group()
def team() -> None:
    """Set and list the weights and budgets of teams."""


@team.command("set")
@click.argument("name")
@cluster_folder
@click.option("--weight", type=float, help="Its part of the runners and of each quota.  [at first: 1]")
@click.option("--max-priority", type=int, help="A higher --priority is lowered to this.  [at first: 0]")
@click.option("--budget", metavar="'AMOUNT UNIT/PERIOD'", help="Such as '20M tokens/day' or '500 USD/month', or none.")
def set_team(name: str, folder: Path, weight: float | None, max_priority: int | None, budget: str | None) -> None:
    """Make a team, or change what is given. It holds at once, also for runs that are going.

    A tenth of the runners' places is kept for teams that have few runs going.

    Under a budget, a call that names a file, an earlier answer or a hosted tool sets aside 200,000 more tokens. A
    missing price counts as the model's highest, or else as the table's highest. All that a lost gateway had set aside
    counts as spent, and calls that a restore has lost do not count. A run that has waited 2 minutes for its budget goes
    back to the queue, unless that is known to risk a park.
    """
    from lookahead.client.gateways import Gateways

    config = load(folder)
    callers.check_team(name)
    check_terms(weight, max_priority)
    terms = None if budget is None or budget == "none" else tuple(_priced(parse_budget(budget), config))
    print_teams([Gateways(config).ask("set_team", name, weight, max_priority, terms, budget == "none")])


@team.command("list")
@cluster_folder
@click.option("--json", "as_json", is_flag=True, help="Print JSON.")
def list_teams(folder: Path, as_json: bool) -> None:
    """List the teams, and how much of its budget each has spent."""
    from lookahead.client.command import print_json
    from lookahead.client.gateways import Gateways

    teams = Gateways(load(folder)).ask("usage", "", "", ("team",))["teams"]
    if as_json:
        return print_json(teams)
    print_teams(teams)


def print_teams(teams: Sequence[dict[str, Any]]) -> None:
    from lookahead.cli.printing import print_table

    print_table(("TEAM", "WEIGHT", "MAX PRIORITY", "BUDGET", "SPENT", "RENEWS (UTC)"), map(team_cells, teams))


def _priced(budget: Budget, config: Config) -> Budget:
    if budget.unit == TOKENS:
        return budget
    prices = read_prices(path := prices_in(config.folder))
    unknown = f"the unit {budget.unit!r} is not known: a budget is in tokens"
    if not any(prices.models.values()):
        raise UsageError(f"{unknown}, or else needs the prices of your models in {path}")
    if budget.unit.lower() != prices.currency.lower():
        raise UsageError(f"{unknown}, or in {prices.currency} as the prices in {path} are")
    return budget._replace(unit=prices.currency, prices=prices.models)

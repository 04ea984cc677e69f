"""The options and the tables that the commands on runs and on batches share."""

from __future__ import annotations

import sys
import time
from collections.abc import Iterable

import click

from lookahead.client.client import client_for
from lookahead.report.summary import printable

_MOST_FITTED = 500  # Rows that are fitted to a terminal's width, which takes 0.4 ms each.

cluster_option = click.option(
    "--cluster",
    "client",
    metavar="FILE|URL",
    callback=lambda _context, _option, path: client_for(path),
    help="cluster.toml, or an address.  [default: $LOOKAHEAD_URL, $LOOKAHEAD_CLUSTER, else this machine's runs]",
)
json_option = click.option("--json", "as_json", is_flag=True, help="Print JSON.")


def print_table(headings: tuple[str, ...], rows: Iterable[tuple[str, ...]]) -> None:
    cells = [[*map(printable, row)] for row in rows]
    if len(cells) > _MOST_FITTED or not sys.stdout.isatty():
        return _print_columns([list(headings), *cells] if headings else cells)
    from rich.console import Console
    from rich.table import Table

    table = Table(*headings, box=None, show_header=bool(headings), pad_edge=False)
    for row in cells:
        table.add_row(*row)
    for column in table.columns:
        column.overflow = "fold"
    Console(markup=False, highlight=False, emoji=False).print(table)


def _print_columns(rows: list[list[str]]) -> None:
    """One line a row, for grep."""
    from rich.cells import cell_len

    widths = [max(map(cell_len, column)) for column in zip(*rows, strict=True)]
    padded = ([cell + " " * (width - cell_len(cell)) for cell, width in zip(row, widths, strict=True)] for row in rows)
    click.echo("\n".join("  ".join(row).rstrip() for row in padded))


def date(moment: float) -> str:
    return time.strftime("%Y-%m-%d %H:%M:%S", time.localtime(moment))

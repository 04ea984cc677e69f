"""`results`, and what `list` prints of batches."""

from __future__ import annotations

import shlex
import sys

import click

from lookahead.cli.printing import cluster_option, date, json_option, print_table
from lookahead.client import Client
from lookahead.client.batch_command import account, tally
from lookahead.client.command import print_json
from lookahead.client.describe import describe_batch, describe_result
from lookahead.report.summary import printable
from lookahead.store.batches import RowResult

_INPUT_WIDTH, _TEXT_WIDTH = 30, 200


@click.command()
@cluster_option
@click.option("--failed", is_flag=True, help="Only rows that exited with an error, failed or are parked.")
@json_option
@click.argument("name")
def results(client: Client, name: str, failed: bool, as_json: bool) -> None:
    """Print a line for each row of a batch, in the order of its input.

    With --json each line has the row's input, run, state, exit_code, stdout, error and tokens.
    """
    batch = client.batch(name)
    width = max(3, len(str(batch.size)))
    if not as_json:
        click.echo(f"{'ROW':>{width}}  {'STATE':11}  EXIT  {'TOKENS':>9}  {'INPUT':{_INPUT_WIDTH}}  ERROR OR OUTPUT")
    for result in client.results(name, failed=failed):
        if as_json:
            print_json(describe_result(result))
        else:
            click.echo(f"{result.number:>{width}}  {_line(result)}".rstrip())
    if not as_json:
        print("", *account(client, batch), sep="\n", file=sys.stderr)


def _line(result: RowResult) -> str:
    code = result.exit_code if result.run.state == "finished" else ""
    text = result.error or result.stdout[: 4 * _TEXT_WIDTH].decode(errors="replace").strip()
    given = f"{_shortened(result.input_json, _INPUT_WIDTH):{_INPUT_WIDTH}}"
    return f"{result.run.state:11}  {code:>4}  {result.tokens:>9,}  {given}  {_shortened(text, _TEXT_WIDTH)}"


def _shortened(text: str, width: int) -> str:
    text = printable(text[: width + 1])
    return text if len(text) <= width else text[: width - 3] + "..."


def list_batches(client: Client, limit: int, as_json: bool) -> None:
    found = client.batches(limit)
    if as_json:
        print_json([describe_batch(batch) for batch in found])
    elif found:
        rows = [(it.name, it.state, tally(it), date(it.submitted), shlex.join((it.script, *it.args))) for it in found]
        print_table(("BATCH", "STATE", "ROWS", "SUBMITTED", "COMMAND"), rows)
    else:
        click.echo("No batches.")

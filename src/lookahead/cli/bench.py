"""`lookahead bench`."""

from __future__ import annotations

import json
import os
import signal
import sys
from pathlib import Path
from typing import IO, Any

import click

from lookahead.bench import UNMARKED, WORKLOADS

_POSITIVE, _NOT_NEGATIVE, _COUNT = click.FloatRange(0, min_open=True), click.FloatRange(0), click.IntRange(1)
_SHARE = click.FloatRange(0, 1)


@click.command(context_settings={"show_default": True})
@click.option("--cluster", metavar="FILE", help="Its cluster.toml. Without it, a cluster is started for the load.")
@click.option("--sim", metavar="URL", multiple=True, help="A `lookahead sim --output seeded`. Without any, likewise.")
@click.option(
    "--scripts",
    type=click.Path(exists=True, file_okay=False, path_type=Path),
    default=WORKLOADS,
    show_default="the 12 workloads",
    help="A folder of scripts that call agent_tools.",
)
@click.option("--unmarked", type=_SHARE, default=0, help="The share of arrivals that run an unmarked script instead.")
@click.option(
    "--unmarked-scripts",
    type=click.Path(exists=True, file_okay=False, path_type=Path),
    default=UNMARKED,
    show_default="six that use the openai SDK, commands, a webhook and SQLite",
    help="A folder of those.",
)
@click.option(
    "--profile",
    type=click.Choice(["realistic", "light"]),
    show_default="realistic, unless a --sim cannot serve it",
    help="The openai SDK over TLS, with long prompts and token streams; or short calls through httpx.",
)
@click.option("--rate", type=_POSITIVE, default=3600, help="Arrivals an hour.")
@click.option("--seconds", type=_POSITIVE, default=60, help="For how long the timed runs arrive.")
@click.option("--warm-up", type=_NOT_NEGATIVE, default=0, help="Seconds of arrivals before those; checked, not timed.")
@click.option("--cool-down", type=_NOT_NEGATIVE, default=0, help="Seconds of arrivals after those; checked, not timed.")
@click.option("--seed", default=0, help="Fixes the arrivals, the hot scripts and the tasks.")
@click.option("--work", type=_NOT_NEGATIVE, default=1, help="Multiplies the scripts' local work.")
@click.option(
    "--baseline",
    metavar="run|only|estimate|FILE",
    default="run",
    help="Run the same arrivals with --sequential, run only that, add up each run's latencies, or reuse a --json.",
)
@click.option("--workers", type=_COUNT, default=max(1, min(8, (os.cpu_count() or 1) // 4)), help="Client processes.")
@click.option("--time-limit", type=_POSITIVE, default=7200, help="Seconds after which a run is stopped, and is wrong.")
@click.option("--patience", type=_POSITIVE, help="Seconds after the last arrival at which to report, ended or not.")
@click.option("--runners", type=_COUNT, default=4, help="Without --cluster.")
@click.option("--gateways", type=_COUNT, default=2, help="Without --cluster.")
@click.option("--quota", type=_COUNT, show_default="450 slot-seconds a script", help="Model slots, without --cluster.")
@click.option("--cancellable/--not-cancellable", default=True, help="Whether a hang-up frees its slot, without --sim.")
@click.option("--simulators", type=_COUNT, default=1, help="Without --sim.")
@click.option("--scale", type=_POSITIVE, default=0.1, help="Multiplies every latency, without --sim.")
@click.option("--failure-rate", type=_SHARE, default=0, help="The share of calls that get 503, without --sim.")
@click.option("--cut-rate", type=_SHARE, default=0, help="The share of streams that are cut halfway, without --sim.")
@click.option("--watch", is_flag=True, help="Send no load; measure this machine's nodes of --cluster for --seconds.")
@click.option("--json", "json_file", type=click.File("w", lazy=True), help="Also write every run and sample here.")
@click.option(
    "--report", "reports", metavar="FILE", multiple=True, help="Send no load; join the tables of these --json."
)
def bench(watch: bool, reports: tuple[str, ...], json_file: IO[str] | None, **options: Any) -> None:
    """Put an open-loop load on a cluster, and check every answer.

    Exits with 1 if any run went wrong.

    A run's limit is its time with every branch foreseen and no quota, but side effects and local work in order.

    Your own scripts take a task's name. Those of --scripts call the agent_tools in lookahead/bench/workloads. Unmarked
    ones find the servers in OPENAI_BASE_URL, ANTHROPIC_BASE_URL, SEARCH_URL and HOOK_URL, and need --not-cancellable,
    since a cancellable quota starts no stored call early.

    On your own machines, the clocks must agree, and runners need httpx, openai and pydantic. Name the quota `model`,
    and give the simulators `--hang-up never` unless it is cancellable. If the report's generator_late_p99_s or
    busiest_simulator_cores is high, add --workers or simulators. finished_an_hour is too low without a warm-up. For a
    burst, start a second generator, and join its report after the first.
    """
    from lookahead.bench import campaign

    if reports:
        return _print_tables([campaign.read_report(path) for path in reports])
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that a cluster started here is stopped.
    if watch and not options["cluster"]:
        raise click.UsageError("--watch needs --cluster")
    if watch:
        report = campaign.watch(options["cluster"], options["seconds"])
    else:
        report = campaign.run(campaign.Options(**options), lambda text: click.echo(text, err=True))
    sides = {name: report[name] for name in ("lookahead", "sequential", "nodes") if name in report}
    _print_table({name: side["figures"] for name, side in sides.items()})
    if speedup := dict(report.get("speedup", {})):
        over = "speedup" if "sequential" in report else "speedup, estimated"
        _print_table({over: speedup.pop("median_by_script") | speedup})
    _print_tables([report])
    wrong = [run for side in sides.values() for run in side.get("runs", ()) if run["faults"]]
    for run in wrong[:10]:
        click.echo(f"WRONG {run['run']} ({run['script']} {run['task']}): {run['faults'][0]}")
    if json_file:
        json.dump(report, json_file)
    sys.exit(bool(wrong))


def _print_tables(reports: list[dict[str, Any]]) -> None:
    from lookahead.bench.tables import tables

    for title, rows in tables(reports).items():
        names = dict.fromkeys(name for row in rows.values() for name in row)
        _print_table({name: {label: row.get(name) for label, row in rows.items()} for name in names}, title)


def _print_table(columns: dict[str, dict[str, Any]], title: str = "") -> None:
    from rich.console import Console
    from rich.table import Column, Table

    def cell(value: float | None) -> str:
        return "" if value is None else f"{value:,.0f}" if isinstance(value, int) or value >= 1000 else f"{value:.3f}"

    table = Table(title, *(Column(name, justify="right") for name in columns), box=None)
    for name in dict.fromkeys(name for column in columns.values() for name in column):
        table.add_row(name, *(cell(column.get(name)) for column in columns.values()))
    Console(markup=False, width=160).print(table, "")

"""What `run` and `submit` take alike."""

from __future__ import annotations

from collections.abc import Callable
from pathlib import Path
from typing import Any

import click

from lookahead.core.config import FILE_NAME
from lookahead.core.errors import UsageError

cluster_folder = click.option(
    "--dir",
    "--cluster",
    "folder",
    required=True,
    type=click.Path(path_type=Path),
    envvar="LOOKAHEAD_CLUSTER",
    callback=lambda _context, _option, path: path.parent if path.name == FILE_NAME else path,
    help=f"The folder that holds {FILE_NAME}, or that file.  [default: $LOOKAHEAD_CLUSTER]",
)
_SHARED = (
    click.option(
        "--prefetch",
        multiple=True,
        metavar="ROUTE",
        help="Calls that may start early: 'models', 'POST */search', 'command wc *', 'mcp NAME' or 'grpc METHOD'.",
    ),
    click.option("--idempotent", multiple=True, metavar="ROUTE", help="Requests that a resume may send again."),
    click.option("--telemetry", multiple=True, metavar="ROUTE", help="Exports that are no part of the run's record."),
    click.option(
        "--volatile-header",
        "volatile_headers",
        multiple=True,
        metavar="NAME",
        help="A header, or cookie:NAME, that does not change a request's answer.",
    ),
    click.option("--max-waste", metavar="SHARE", help="Most time and tokens wasted, as a share of those needed."),
    click.option(
        "--time-limit",
        metavar="TIME",
        help="Stop an attempt after this long, such as 90s or 10m. Waits for quota do not count. Needs Linux.",
    ),
    click.option(
        "--memory-limit",
        metavar="SIZE",
        help="Stop the script when it and its children hold this much, such as 512M or 2G. Needs Linux.",
    ),
    click.option("--sequential", is_flag=True, help="Start no call early."),
    click.option(
        "--each",
        metavar="FILE",
        help="Run once for each row of FILE, or of standard input for -. In ARGS, {} is the row and {column} a field.",
    ),
    click.option("--batch", "name", metavar="NAME", help="With --each: name the batch, so that it is safe to repeat."),
    click.option(
        "--format",
        type=click.Choice(("jsonl", "csv", "csv-header", "csv-no-header", "lines")),
        help="With --each: how to read FILE. With csv-no-header, {1} is the first column.  "
        "[default: jsonl for .jsonl and .ndjson, csv for .csv and .tsv, else lines]",
    ),
    click.option(
        "--max-live",
        type=int,
        metavar="N",
        help="With --each: the most runs at once.  [default on this machine: 4 for each core, up to 32]",
    ),
    click.option("--max-failures", type=int, metavar="N", help="With --each: start no more runs after so many fail."),
    click.argument("script"),
    click.argument("args", nargs=-1, type=click.UNPROCESSED),
)


def script_options(command: Callable[..., Any]) -> Callable[..., Any]:
    for option in reversed(_SHARED):
        command = option(command)
    return command


def take_batch_options(options: dict[str, Any]) -> dict[str, Any] | None:
    """Remove the options that go with --each, and return them if it was given."""
    batch = {key: options.pop(key) for key in ("each", "name", "format", "max_live", "max_failures")}
    if batch["each"] is None:
        if any(value is not None for value in batch.values()):
            raise UsageError("--batch, --format, --max-live and --max-failures are for a batch: add --each FILE")
        return None
    if options.pop("run_id") is not None:
        raise UsageError("the runs of a batch are named after it: give --batch NAME in place of --run-id")
    return batch

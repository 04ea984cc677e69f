"""`lookahead submit`: its help and its errors. A well-formed command line is started by `__main__` without click."""

from __future__ import annotations

import sys
from typing import Any

import click

from lookahead.client import command


@click.command(context_settings={"allow_interspersed_args": False})
@click.option("--cluster", metavar="FILE", help="The cluster's cluster.toml.  [default: $LOOKAHEAD_CLUSTER]")
@click.option("--run-id", metavar="ID", help="Name the run. The same id again is the same run.")
@click.option("--env", multiple=True, metavar="NAME[=VALUE]", help="Set a variable, or pass on this shell's.")
@click.option("--wait", is_flag=True, help="Give the script's output and exit code.")
@click.option("--sequential", is_flag=True, help="Start no call early.")
@click.option("--prefetch", multiple=True, metavar="ROUTE", help="Mark requests, as in 'POST */chat/completions'.")
@click.option("--volatile-header", "volatile_headers", multiple=True, metavar="NAME", help="Not part of an identity.")
@click.option("--max-waste", metavar="SHARE", help="Most time in unused calls, as a share of that in needed ones.")
@click.option("--time-limit", metavar="TIME", help="Stop the script after this long, such as 90s or 10m.")
@click.option("--memory-limit", metavar="SIZE", help="Stop the script at this size, such as 512M or 2G.")
@click.option("--stdin/--no-stdin", default=None, help="Ship standard input.  [default: if the script reads it]")
@click.option("--json", "as_json", is_flag=True, help="Print JSON.")
@click.argument("script")
@click.argument("args", nargs=-1, type=click.UNPROCESSED)
def submit(**options: Any) -> None:
    """Run SCRIPT on a cluster, with a copy of its folder.

    Without --wait it prints the run's id. A parked run exits with 75.
    """
    sys.exit(command.submit(**options))

"""`lookahead runner`."""

from __future__ import annotations

import re
from pathlib import Path

import click

from lookahead.core.config import BAD_ZONE, ZONE_FORM, Node
from lookahead.core.errors import UsageError
from lookahead.core.login import URL_VARIABLE, login


@click.command()
@click.option("--url", envvar=URL_VARIABLE, required=True, help=f"A gateway's address. Default: ${URL_VARIABLE}.")
@click.option(
    "--token-file",
    type=click.Path(exists=True, dir_okay=False, path_type=Path),
    help="A file with the join token. Default: the token in $LOOKAHEAD_TOKEN.",
)
@click.option("--data", type=click.Path(file_okay=False), help="A folder for its caches. Default: in the state folder.")
@click.option("--capacity", type=click.IntRange(1), help="Most scripts at once. Default: as memory allows.")
@click.option("--zone", default="", metavar="NAME", help="The zone that this machine is in.")
@click.option("--sends-calls/--no-sends-calls", default=True, help="Send scripts' reads, or leave all to the relays.")
def runner(
    url: str, token_file: Path | None, data: str | None, capacity: int | None, zone: str, sends_calls: bool
) -> None:
    """Join a cluster and run its scripts. SIGTERM hands them over, and leaves.

    `lookahead cluster token create --runner` prints a join token, which any number of runners may use.
    """
    from lookahead.cluster import joining

    if not re.fullmatch(ZONE_FORM, zone, re.ASCII):
        raise UsageError(BAD_ZONE)
    token = token_file.read_text("utf-8-sig", "replace") if token_file else None
    node = Node("", "runner", "", "", {}, data or "", capacity, zone=zone, sends_calls=sends_calls)
    joining.run(login(url, token), str(token_file.absolute()) if token_file else "", node)

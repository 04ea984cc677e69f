"""`lookahead verify`."""

from __future__ import annotations

import json
import os
import sys
import tempfile
from functools import partial

import click

from lookahead.cli.printing import cluster_option
from lookahead.client import Client
from lookahead.core.errors import UsageError
from lookahead.local import verify as replay


@click.command()
@click.argument("run_id", metavar="RUN")
@cluster_option
@click.option("--json", "as_json", is_flag=True, help="Print the verdict as JSON.")
def verify(client: Client, run_id: str, as_json: bool) -> None:
    """Check a finished run by replaying it in plain order.

    No call is sent. Exits with 0 if the script makes the same calls and gives the same output and exit code,
    else with 1. The replay runs on this machine, in this environment: set the variables that the script reads.
    """
    verdict = replayed(client, run_id)
    if as_json:
        click.echo(json.dumps({"run": run_id, "verified": not verdict.faults, **verdict._asdict()}))
    elif verdict.faults:
        click.echo("\n".join([f"{run_id} does not match its replay:", *verdict.faults]))
    else:
        click.echo(f"{run_id} is verified: its {verdict.calls} calls, output and exit code equal a plain replay's")
    sys.exit(bool(verdict.faults))


def replayed(client: Client, run_id: str, watcher: replay.Watcher | None = None) -> replay.Verdict:
    """Replay a finished run on this machine, and compare it with its record."""
    run = client.show(run_id)
    if run.state != "finished" or run.ending is None or run.ending.code is None:
        raise UsageError(f"run {run_id} is {run.state}, and only a finished run can be replayed: resume it first")
    with tempfile.TemporaryDirectory(prefix="lookahead-verify-") as folder:
        script, args, settings = client.checkout(run_id, folder)
        if search_path := [os.path.join(folder, place) for place in settings.search_path]:
            os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, [os.environ.get("PYTHONPATH"), *search_path]))
        pinned = folder if script.startswith(folder) else None
        stdout, _ = client.logs(run_id)
        record, packs = client.record(run_id), partial(client.folder_pack, run_id)
        record.output[1] += b"".join(piece.data for piece in client.overflow(run)) if record.loose else b""
        return replay.verify(script, args, settings, record, run.ending.code, stdout, pinned, watcher, packs)

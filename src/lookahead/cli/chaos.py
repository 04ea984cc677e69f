"""`lookahead chaos`: load under faults, checked against the promises."""

from __future__ import annotations

import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

import click
import msgspec

from lookahead.chaos import faults
from lookahead.chaos.check import PROMISES, check, count_hits
from lookahead.chaos.load import SCRIPTS, Load, choose
from lookahead.chaos.machine import isolated
from lookahead.chaos.record import Record
from lookahead.chaos.trial import Trial
from lookahead.client import Client
from lookahead.core.errors import PARKED, UsageError
from lookahead.sim.client import SimClient

COUNT = click.IntRange(1)
SHOWN = 5
_USURPED = "usurp"  # The folder of a second trial, inside the first one's.
_out = click.option("--out", type=click.Path(file_okay=False, path_type=Path), help="A new folder for the record.")
_clients = click.option("--clients", type=COUNT, default=8, help="Runs in progress at once.")
_scripts = click.option(
    "--script",
    "scripts",
    type=click.Choice(list(SCRIPTS)),
    multiple=True,
    help="A script to submit. Repeatable.  [default: all that can run here]",
)
_json = click.option("--json", "as_json", is_flag=True, help="Print the verdict as JSON.")


@click.group(invoke_without_command=True, context_settings={"show_default": True})
@click.option("--fault", "patterns", multiple=True, default=["*"], help="KIND:TARGET, with wildcards. Repeatable.")
@click.option("--steps", type=click.IntRange(0), help="How many faults.  [default: each --fault once, or 8 of all]")
@click.option("--seed", type=int, default=0, help="Sets the order, targets and lengths of the faults.")
@click.option("--hold", type=(float, float), default=(2, 40), help="Shortest and longest fault, in seconds.")
@click.option("--doubles", type=click.FloatRange(0, 1), default=0.25, help="Share of steps with two faults at once.")
@click.option("--runners", type=click.IntRange(1, 200), default=3)
@click.option("--gateways", type=click.IntRange(1, 20), default=3)
@click.option("--quota", type=COUNT, default=30, help="Model calls at once, for the cluster and the server alike.")
@click.option("--cancellable/--no-cancellable", default=True, help="Whether a hang-up frees the server's slot.")
@_scripts
@_clients
@_out
@_json
@click.pass_context
def chaos(context: click.Context, /, out: Path | None, as_json: bool, steps: int | None, **options: Any) -> None:
    """Run load on a new cluster under random faults, and check each promise.

    Every node gets a network address, disk and clock of its own, inside namespaces that end with the command.
    Exits with 1 if a promise was broken.

    The seed fixes the faults, but not the answers or the timing. Without root, a power loss keeps unsynced writes.
    """
    if context.invoked_subcommand:
        return
    names = {name for pattern in options["patterns"] for name in faults.matching(pattern)}
    usurps = steps is None and faults.leave_usurp(options["patterns"])
    if steps is None:
        steps = 8 if options["patterns"] == ("*",) else len(names)
    options["scripts"] = choose(options["scripts"], has_database=True)
    folder = _new_folder(out)
    _conduct(Trial(str(folder), steps=steps, **options))
    if usurps:
        options["patterns"] = (faults.USURP,)
        _conduct(Trial(str(_new_folder(folder / _USURPED)), steps=1, **options))
    _report(folder, as_json)


def _conduct(trial: Trial) -> None:
    command = [sys.executable, "-m", Trial.__module__, msgspec.json.encode(trial).decode()]
    if subprocess.run(isolated(command)).returncode:
        logs = f"{trial.folder}/cluster/logs"
        raise UsageError(f"the trial did not end: see the message above, and the nodes' logs in {logs}")


@chaos.command("faults")
def list_faults() -> None:
    """List the faults."""
    for name, kind in faults.KINDS.items():
        click.echo(f"{name + ':':9}{kind.meaning}\n{'':9}targets: {', '.join(kind.targets)}")


@chaos.command()
@click.option("--cluster", required=True, help="Its cluster.toml.")
@click.option("--sim", required=True, metavar="URL", help="A `lookahead sim` with the cluster's model quota.")
@click.option("--seconds", type=click.FloatRange(0), default=60, help="How long to keep submitting.")
@click.option("--traces", type=click.Path(path_type=Path), help="Where runners write traces.  [default: OUT/traces]")
@click.option("--database", metavar="CONNINFO", help="A PostgreSQL database for the script `ledger` to write to.")
@_scripts
@_clients
@_out
def load(
    cluster: str,
    sim: str,
    seconds: float,
    traces: Path | None,
    database: str | None,
    scripts: tuple[str, ...],
    clients: int,
    out: Path | None,
) -> None:
    """Run load on a cluster of yours and record it, while you inject the faults.

    End the faults within --seconds. Then copy every runner's traces to anywhere below OUT/traces, and use `check`.

    That check does not know your faults, so it accepts any park at a call that was cut short.
    """
    simulator, turns = SimClient(sim), choose(scripts, bool(database))
    simulator.stats()
    Client(cluster).list(limit=1)
    folder = _new_folder(out)
    running = Load(cluster, simulator, folder, (traces or folder / "traces").absolute(), clients, turns, database)
    time.sleep(seconds)
    running.finish().save(folder)
    click.echo(folder)


@chaos.command("check")
@click.argument("folder", type=click.Path(exists=True, file_okay=False, path_type=Path))
@_json
def check_record(folder: Path, as_json: bool) -> None:
    """Check a record against each promise. This runs the script in the record's folder."""
    _report(folder, as_json)


def _new_folder(out: Path | None) -> Path:
    if out is None:
        out = Path(tempfile.mkdtemp(prefix="lookahead-chaos-"))
        out.chmod(0o711)  # The store runs as another user under root.
    elif out.exists() and any(out.iterdir()):
        raise UsageError(f"{out} is not empty: give --out a new folder")
    out.mkdir(parents=True, exist_ok=True)
    return out.resolve()


def _report(folder: Path, as_json: bool) -> None:
    folders = [folder, *folder.glob(_USURPED)]
    violations, records = [one for each in folders for one in check(each)], list(map(Record.load, folders))
    runs = [run for record in records for run in record.runs.values()]
    totals = {
        "runs": len(runs),
        "calls": sum(len(run.served) for run in runs),
        "faults": sum(len(record.faults or ()) for record in records),
        "parked": sum(any(answer.code == PARKED for answer in run.answers) for run in runs),
    }
    hits = count_hits(folder)
    if as_json:
        scripts = {script: counts._asdict() for script, counts in hits.items()}
        found = [violation._asdict() for violation in violations]
        click.echo(json.dumps({**totals, "scripts": scripts, "record": str(folder), "violations": found}))
    else:
        click.echo(", ".join(f"{number} {what}" for what, number in totals.items()) + f"; the record is in {folder}")
        for script, (total, hit, parked) in hits.items():
            click.echo(f"{'':7}{script:15}{total:4} runs; a runner's fault hit {hit}, and parked {parked} of those")
        for promise, text in PROMISES.items():
            broken = [violation for violation in violations if violation.promise == promise]
            click.echo(f"{'BROKEN' if broken else 'kept':7}{text}")
            for violation in broken[:SHOWN]:
                click.echo(f"{'':10}{violation.run or 'cluster'}: {violation.detail}")
            if len(broken) > SHOWN:
                click.echo(f"{'':10}and {len(broken) - SHOWN} more, which --json lists")
    sys.exit(bool(violations))

"""`list`, `show`, `logs`, `files`, `cancel`, `resume`, `settle`, `delete` and `prune`, here or on a cluster."""

from __future__ import annotations

import json
import shlex
import sys
import time
from collections.abc import Callable, Iterator, Sequence
from itertools import chain, islice

import click

from lookahead.cli.batches import list_batches
from lookahead.cli.printing import cluster_option, date, json_option, print_table
from lookahead.client import Client, Conflict, UnknownRun, batch_command, failures
from lookahead.client.command import attend, environment_of, output_printer, print_json, print_output
from lookahead.client.describe import (
    STATES,
    STOPPABLE,
    STOPPED,
    calls,
    describe,
    describe_batch,
    describe_file,
    files_remark,
    flags_for,
    target,
    trouble,
)
from lookahead.core import limits
from lookahead.core.errors import UsageError, say
from lookahead.core.kept import ENVIRONMENT, KEPT, LEFT_OUT, File
from lookahead.report.summary import limit_passed, printable
from lookahead.store.base import Run
from lookahead.store.batches import BatchStatus
from lookahead.store.endings import FAILED, exit_code, tally_of

_FILES_SHOWN = 20

run_argument = click.argument("run_id", metavar="RUN")
batch_option = click.option("--batch", metavar="NAME", help="All the runs of this batch.")
wait_option = click.option("--wait", is_flag=True, help="Give the script's output and exit code.")


@click.command("list")
@cluster_option
@click.option("--state", type=click.Choice(STATES), help="Only runs in this state.")
@click.option("--limit", type=click.IntRange(1), default=50, show_default=True, help="The most runs to list.")
@batch_option
@click.option("--failed", is_flag=True, help="Runs that exited with an error, failed or are parked, by their error.")
@click.option("--batches", is_flag=True, help="List batches in place of runs.")
@json_option
def list_runs(
    client: Client, state: str | None, limit: int, batch: str | None, failed: bool, batches: bool, as_json: bool
) -> None:
    """List runs, the newest first, or those of a batch in order."""
    if batches and (state or failed or batch is not None):
        raise UsageError("--batches lists all batches: leave out --state, --failed and --batch")
    if batches:
        return list_batches(client, limit, as_json)
    if failed:
        found = (each for each in client.failures(batch=batch) if state in (None, each.run.state))
        return _list_failures(found, limit, as_json)
    runs = client.list(limit, state, batch=batch)
    if as_json:
        print_json([describe(run) for run in runs])
    elif runs:
        rows = [(run.id, _state(run), _code(run), date(run.submitted), _took(run), _command(run)) for run in runs]
        print_table(("RUN", "STATE", "EXIT", "SUBMITTED", "TIME", "COMMAND"), rows)
    else:
        click.echo(f"No {state + ' ' if state else ''}runs.")
    if state == "failed" and not as_json:
        say("a script that exits with an error is `finished`: `lookahead list --failed` has those too")


def _state(run: Run) -> str:
    return f"{run.state} (budget spent)" if run.waiting else run.state


def _list_failures(found: Iterator[failures.Failure], limit: int, as_json: bool) -> None:
    """The first runs are listed, and all are counted in the groups."""
    first = list(islice(found, limit))
    if as_json:
        print_json([describe(run) | {"error": error} for run, error in first])
    elif first:
        rows = [(run.id, run.state, _code(run), _command(run), error.partition("\n")[0]) for run, error in first]
        print_table(("RUN", "STATE", "EXIT", "COMMAND", "ERROR"), rows)
        click.echo("\n".join(["", "   RUNS  ERROR", *batch_command.error_lines(failures.group(chain(first, found)))]))
    else:
        click.echo("No run has failed.")


@click.command()
@cluster_option
@click.option("--calls", "with_calls", is_flag=True, help="Add each call with its answer.")
@click.option("--prompts", is_flag=True, help="Add the prompts too. This replays the script here, as `verify` does.")
@json_option
@run_argument
def show(client: Client, run_id: str, with_calls: bool, prompts: bool, as_json: bool) -> None:
    """Show a run's state, its calls, their tokens and cost, and the files that it made."""
    from lookahead.cli import seeing

    run, spans = client.show(run_id), client.timeline(run_id)
    counts, bill = calls(spans), seeing.bill_for(client, run_id, spans)
    answers = seeing.answers_of(client, run_id, prompts) if with_calls or prompts else None
    place = client.place(run_id) if run.state == "queued" else None
    made = client.files(run_id) if (tally := tally_of(run)) else ()
    if as_json:
        if bill.fault:
            say(printable(bill.fault))
        more = {"calls": counts, "place": place, "files": [*map(describe_file, made)], "models": bill.as_json()}
        return print_json(describe(run) | more | ({} if answers is None else {"answers": answers}))
    rows = {
        "Run": run.id,
        "Command": _command(run),
        "State": run.state,
        "Waiting": run.waiting,
        "Place in queue": f"{place:,}" if place else "",
        "Submitter": run.submitter,
        "Priority": str(run.priority or ""),
        "Exit code": _code(run) + (f", since it passed {limit}" if (limit := limit_passed(run.ending)) else ""),
        "Attempts": str(run.attempts),
        "Submitted": date(run.submitted),
        "Time": _took(run),
        "Restored": f"{date(run.restored)}, from {run.restored_from}" if run.restored else "",
        "Calls": ", ".join(f"{count} {fate}" for fate, count in sorted(counts.items())) or "none",
    }
    print_table((), [row for row in rows.items() if row[1]])
    if text := trouble(run, flags_for(client.config)):
        click.echo(f"\n{text}")
    seeing.print_bill(bill)
    if tally:
        click.echo()
        _print_files(sorted(made, key=lambda file: (file.fate != LEFT_OUT, file.path.count("/")))[:_FILES_SHOWN])
        click.echo(f"\nOf the {printable(files_remark(tally, target(flags_for(client.config), run.id)))}.")
    seeing.print_answers(answers or ())


@click.command()
@cluster_option
@click.option("--into", metavar="DIR", help="Write the files into this folder.")
@click.option("--force", is_flag=True, help="Replace files in DIR that are not the ones that were shipped.")
@json_option
@run_argument
def files(client: Client, run_id: str, into: str | None, force: bool, as_json: bool) -> None:
    """List or fetch the files that a cluster run made or changed.

    Fetching those that it wrote above its folder, to `..`, needs --force.
    """
    try:
        made = client.files(run_id, into, force)
    except Conflict:
        if into is not None and not as_json and client.show(run_id).state == "finished":
            _print_files(client.files(run_id))  # To choose a folder by.
        raise
    if as_json:
        print_json([*map(describe_file, made)])
    elif not made:
        click.echo("The run made and changed no files.")
    else:
        _print_files(made)
        tally = tally_of(client.show(run_id))
        if unnamed := tally and tally.left_out - sum(file.fate == LEFT_OUT for file in made):
            click.echo(f"{unnamed:,} more were left out.")
        if into is not None:
            click.echo(f"Wrote {sum(file.fate == KEPT for file in made):,} into {printable(into)}.")
    if into is not None and (lost := [file for file in made if file.fate == LEFT_OUT and file.reason != ENVIRONMENT]):
        say(f"not all that the run wrote could be fetched: {lost[0].path!r} was left out, since {lost[0].reason}")
        sys.exit(FAILED)


def _print_files(made: Sequence[File]) -> None:
    rows = [(file.path, f"{file.size:,}", ": ".join(filter(None, [file.fate, file.reason]))) for file in made]
    print_table(("FILE", "BYTES", "FATE"), rows)


@click.command()
@cluster_option
@click.option("-f", "--follow", is_flag=True, help="Go on until the run ends.")
@json_option
@run_argument
def logs(client: Client, run_id: str, follow: bool, as_json: bool) -> None:
    """Print a run's standard output and standard error.

    A local run's logs leave out what its subprocesses printed. With --json each line has a stream, offset and text.
    """
    if follow:
        print_output(client, run_id, as_json)
        return
    show = output_printer(as_json)
    for piece in client.output(run_id):
        show(piece)


@click.command()
@cluster_option
@click.option("--state", type=click.Choice(STOPPABLE), help="Every run in this state.")
@click.option("--submitter", metavar="NAME", help="Every run of this submitter.")
@click.option("--script", metavar="NAME", help="Every run of a script with this file name.")
@click.option("--all", "everything", is_flag=True, help="Every queued, running and parked run, whoever submitted it.")
@click.option("--force", is_flag=True, help="Take a script to have ended if its runner's machine is gone for good.")
@batch_option
@json_option
@click.argument("run_ids", metavar="[RUN]...", nargs=-1)
def cancel(
    client: Client,
    run_ids: tuple[str, ...],
    everything: bool,
    force: bool,
    batch: str | None,
    as_json: bool,
    **filters: str | None,
) -> None:
    """Stop runs: those named, those of a batch, or all that match the options. They can be resumed later.

    Choosing runs by options also stops the batches that match.
    """
    if bool(run_ids) + (batch is not None) + (everything or any(value is not None for value in filters.values())) != 1:
        raise UsageError(
            "name the runs to cancel, or else choose them with --state, --submitter, --script or --all, or with --batch"
        )
    if batch is not None:
        return _report_batch(client.cancel_batch(batch, force), as_json)
    if not run_ids:
        cancelled = client.cancel_all(force=force, **filters)
        count = f"{len(cancelled):,} run{'s' * (len(cancelled) != 1)}"
        return print_json({"cancelled": cancelled}) if as_json else click.echo(f"Cancelled {count}.")
    _for_each(run_ids, lambda run_id: _report(client, client.cancel(run_id, force), False, as_json))


@click.command()
@cluster_option
@click.option("--force", is_flag=True, help="Also delete a run that could be resumed.")
@batch_option
@json_option
@click.argument("run_ids", metavar="[RUN]...", nargs=-1)
def delete(client: Client, run_ids: tuple[str, ...], force: bool, batch: str | None, as_json: bool) -> None:
    """Delete runs or a batch, with their records, output and kept files."""
    if bool(run_ids) == (batch is not None):
        raise UsageError("name each RUN to delete, or else a batch with --batch")
    if batch is not None:
        client.delete_batch(batch, force)
        return (
            print_json({"name": batch, "state": "deleted"}) if as_json else click.echo(f"{printable(batch)}: deleted")
        )

    def delete_one(run_id: str) -> None:
        client.delete(run_id, force)
        print_json({"id": run_id, "state": "deleted"}) if as_json else click.echo(f"{printable(run_id)}: deleted")

    _for_each(run_ids, delete_one)


@click.command()
@cluster_option
@click.option("--older-than", metavar="TIME", required=True, help="Since the run stopped, as in 12h or 7d; 0 for all.")
@click.option("--state", "states", type=click.Choice(STOPPED), multiple=True, help="Repeatable.  [default: finished]")
@click.option("--submitter", metavar="NAME", help="Only runs of this submitter.")
@click.option("--dry-run", is_flag=True, help="Count the runs, and delete nothing.")
@json_option
def prune(
    client: Client, older_than: str, states: tuple[str, ...], submitter: str | None, dry_run: bool, as_json: bool
) -> None:
    """Delete old runs. Those that could be resumed go only if --state names them."""
    seconds = 0.0 if older_than == "0" else limits.seconds(older_than, "--older-than")
    states = states or ("finished",)
    pruned = client.prune(seconds, states=states, submitter=submitter, dry_run=dry_run)
    resumable = [state for state in STOPPED if state not in (*states, "finished")]
    kept = client.prune(seconds, states=resumable, submitter=submitter, dry_run=True)
    if as_json:
        return print_json({"would_delete" if dry_run else "deleted": pruned, "resumable": kept})
    click.echo(f"{'Would delete' if dry_run else 'Deleted'} {_counted(pruned)}.")
    if kept:
        options = " ".join(f"--state {state}" for state in kept)
        click.echo(f"Kept {_counted(kept)}, which could be resumed. `{options}` deletes those.")


def _counted(counts: dict[str, int]) -> str:
    kinds = ", ".join(f"{count:,} {state}" for state, count in sorted(counts.items()))
    return f"{kinds or 'no'} run{'s' * (sum(counts.values()) != 1)}"


def _for_each(run_ids: Sequence[str], action: Callable[[str], None]) -> None:
    """One run's refusal does not spare the others."""
    refusals = []
    for run_id in run_ids:
        try:
            action(run_id)
        except (Conflict, UnknownRun) as error:
            refusals.append(str(error))
    if refusals:
        raise UsageError("\n".join(refusals))


@click.command()
@cluster_option
@wait_option
@batch_option
@json_option
@click.argument("run_id", metavar="[RUN]", required=False)
def resume(client: Client, run_id: str | None, wait: bool, batch: str | None, as_json: bool) -> None:
    """Start a stopped run, or the rest of a batch, again from what it has saved."""
    if run_id is not None and batch is None:
        return _report(client, client.resume(run_id), wait, as_json)
    if run_id is not None or batch is None:
        raise UsageError("name the RUN to resume, or else a batch with --batch")
    resumed = client.resume_batch(batch)
    if wait:
        sys.exit(batch_command.report(client, batch, True, as_json))
    _report_batch(resumed, as_json)


@click.command()
@cluster_option
@wait_option
@batch_option
@click.option("--script", metavar="SCRIPT", help="Edited code, in place of what the run had.")
@click.option("--env", "variables", multiple=True, metavar="NAME[=VALUE]", help="On a cluster: change a variable.")
@click.option("--repeat-effects", is_flag=True, help="Make side effects that cannot be replayed again, without asking.")
@json_option
@click.argument("run_id", metavar="[RUN]", required=False)
def retry(
    client: Client,
    run_id: str | None,
    wait: bool,
    batch: str | None,
    script: str | None,
    variables: tuple[str, ...],
    repeat_effects: bool,
    as_json: bool,
) -> None:
    """Start a run, or a batch's failed runs, again, with the results that were paid for.

    It prints the new run's id. No side effect is repeated unless you say so. A local retry rereads its script, and has
    this shell's environment. On a cluster, --script=-m ships a module's edited project.
    """
    env = environment_of(variables)
    if batch is not None and run_id is None:
        client.retry_batch(batch, script, env=env, repeat_effects=repeat_effects)
        sys.exit(batch_command.report(client, batch, wait, as_json))
    if batch is not None or run_id is None:
        raise UsageError("name the RUN to retry, or else a batch with --batch")
    new = client.retry(run_id, script, env=env, repeat_effects=repeat_effects)
    if wait:
        say(f"this is run {printable(new)}")
    if wait or as_json:
        return _report(client, client.show(new), wait, as_json)
    click.echo(new)


@click.command()
@cluster_option
@click.option("--done/--not-done", default=None, help="The call took effect, or it did not and is to be made again.")
@click.option("--value", metavar="JSON", help="With --done: the tool's result, or the response's body.")
@click.option("--status", type=click.IntRange(200, 599), default=200, help="With --done: the response's status.")
@click.option("--force", is_flag=True, help="The machine that was making the call is gone for good.")
@wait_option
@json_option
@run_argument
def settle(
    client: Client,
    run_id: str,
    done: bool | None,
    value: str | None,
    status: int,
    force: bool,
    wait: bool,
    as_json: bool,
) -> None:
    """Say whether a parked run's call took effect, and resume it.

    For a command, --value is its exit code, its output, or {"returncode": 0, "stdout": "", "stderr": ""}. Inside a
    side-effect tool only 0 and the last form count as the command's. Any other value is the tool's result, and the
    rest of the tool is skipped.
    """
    if done is None:
        raise UsageError(
            "say --done if the call took effect, or --not-done to make it again: `lookahead show` names it"
        )
    if value is not None and not done:
        raise UsageError("a call that is made again gets its own result: leave out --value, or say --done")
    try:
        parsed = ... if value is None else json.loads(value)
    except ValueError as error:
        raise UsageError(f"--value is not JSON ({error}): put text in double quotes, as in '\"sent\"'") from None
    _report(client, client.settle(run_id, done, parsed, status, force), wait, as_json)


def _report_batch(batch: BatchStatus, as_json: bool) -> None:
    if as_json:
        print_json(describe_batch(batch))
    else:
        click.echo(f"{printable(batch.name)}: {batch.state} ({batch_command.tally(batch)})")


def _report(client: Client, run: Run, wait: bool, as_json: bool) -> None:
    if wait:
        sys.exit(attend(client, run.id, as_json))
    elif as_json:
        print_json(describe(run))
    else:
        click.echo(f"{printable(run.id)}: {run.state}")


def _command(run: Run) -> str:
    return shlex.join((run.script, *run.args))


def _code(run: Run) -> str:
    return str(exit_code(run)) if run.state == "finished" else ""


def _took(run: Run) -> str:
    end = time.time() if exit_code(run) is None else run.ended
    return "" if end is None else f"{end - run.submitted:.1f} s"

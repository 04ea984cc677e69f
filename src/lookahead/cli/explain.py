"""`lookahead explain` and `lookahead timeline`."""

from __future__ import annotations

import json
import linecache
import shlex
import shutil
import tempfile
import textwrap
import time
from collections.abc import Sequence
from contextlib import suppress
from functools import partial
from itertools import groupby
from pathlib import Path
from typing import IO

import click

from lookahead.cli.printing import cluster_option, json_option
from lookahead.client import Client
from lookahead.client.command import print_json
from lookahead.core.errors import UsageError
from lookahead.report import perfetto, picture
from lookahead.report.explain import HEADINGS, Finding, findings, place_of
from lookahead.report.summary import Summary, printable, summarise
from lookahead.store.base import Run
from lookahead.store.endings import exit_code
from lookahead.store.record import Span

_run_argument = click.argument("run_id", metavar="[RUN]", required=False)


def _read(client: Client, run_id: str | None) -> tuple[Run, Sequence[Span], Summary]:
    if run_id is None and not client.list(1):
        raise UsageError(f"there is no run yet: start one with `lookahead {'submit' if client.config else 'run'}`")
    run = client.list(1)[0] if run_id is None else client.show(run_id)
    spans = client.timeline(run.id)
    last = time.time() if run.state == "running" else max([run.submitted, *(span.ended for span in spans)])
    return run, spans, summarise(spans, (run.ended or last) - run.submitted)


def _title(run: Run) -> str:
    return shlex.join((Path(run.script).name, *run.args))


def _findings(client: Client, run: Run, spans: Sequence[Span]) -> tuple[list[Finding], dict[str, str]]:
    """With the code at each line, where its file can still be found."""
    notes, whole = run.ending.notes if run.ending else {}, exit_code(run) in (0, None)
    times = run.submitted, run.ended or 0.0
    explained = partial(findings, spans, notes, whole=whole, resumed=run.own_epochs > 1, times=times)
    found, sources = explained(), {}
    with tempfile.TemporaryDirectory() as scratch, suppress(OSError, UsageError):
        origin = client.checkout(run.id, Path(scratch, "code"))
        found = explained(origin.settings)
        for finding in found:
            file, number = place_of(finding.line)
            sources[finding.line] = linecache.getline(str(Path(origin.script).parent / file), number).strip()
    return found, sources


@click.command()
@cluster_option
@json_option
@_run_argument
def explain(client: Client, run_id: str | None, as_json: bool) -> None:
    """Say where a run lost time, and what to change.

    RUN is the latest run, unless it is named.
    """
    run, spans, summary = _read(client, run_id)
    found, sources = _findings(client, run, spans)
    if as_json:
        listed = [finding._asdict() | {"source": sources.get(finding.line, "")} for finding in found]
        return print_json({"id": run.id, **summary._asdict(), "speedup": summary.speedup, "findings": listed})
    click.secho(printable(f"{_title(run)} (run {run.id}, {run.state})"), bold=True)
    click.echo(summary if spans else f"{summary.seconds:.1f} s, and lookahead saw no slow call.")
    if run.attempts > 1:
        click.echo(f"The time runs from the first of its {run.attempts} attempts, with the pauses between them.")
    width = min(110, shutil.get_terminal_size((110, 0)).columns)
    for kind, group in groupby(found, lambda finding: finding.kind):
        click.secho(f"\n{HEADINGS[kind]}", bold=True)
        for finding in group:
            place = click.style(printable(finding.line or "the whole run"), fg="cyan")
            click.echo(f"  {place}  {printable(sources.get(finding.line, ''))}".rstrip())
            for text in filter(None, (finding.what, finding.remedy)):
                lines = textwrap.wrap(printable(text), width - 4, break_long_words=False, break_on_hyphens=False)
                click.echo(textwrap.indent("\n".join(lines), "    "))


@click.command()
@cluster_option
@click.option("-o", "--output", type=click.File("w", "utf-8"), default="-", help="The file to write; default: stdout.")
@click.option(
    "--format",
    "form",
    type=click.Choice(["svg", "perfetto"]),
    help="Default: a Perfetto trace for a .json file, else SVG.",
)
@_run_argument
def timeline(client: Client, run_id: str | None, output: IO[str], form: str | None) -> None:
    """Draw a run's needed, early and wasted calls.

    RUN is the latest run, unless it is named.
    """
    if form is None and Path(output.name).suffix.lower() not in ("", ".svg", ".json"):
        raise UsageError(f"cannot draw {output.name}: name a .svg file for a picture, or a .json file for Perfetto")
    run, spans, summary = _read(client, run_id)
    if form == "perfetto" or (form is None and output.name.lower().endswith(".json")):
        json.dump(perfetto.trace(spans, run.submitted), output)
    else:
        output.write(picture.svg(spans, run.submitted, _title(run), str(summary)))

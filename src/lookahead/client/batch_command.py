"""What `submit --each` and `run --each` do, and the printing that the other commands on batches share."""

from __future__ import annotations

import shlex
import sys
import time
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager
from datetime import timedelta
from typing import Any

from lookahead.client import failures
from lookahead.client.client import Client
from lookahead.client.command import output_printer, print_json
from lookahead.client.describe import describe_batch, describe_result, flags_for
from lookahead.core.errors import say
from lookahead.core.messages import Output
from lookahead.report.summary import printable
from lookahead.store.batches import FAILURES, OUTCOMES, BatchStatus
from lookahead.store.endings import ACTIVE, CANCELLED

_GROUPS_SHOWN = 10
_LINE_SECONDS = 30.0  # Between lines of progress, where there is no terminal.
_PACE_SECONDS = 600.0  # The estimated end goes by the pace over this long.


def run_here(script: str, args: Sequence[str], name: str | None, as_json: bool, **options: Any) -> int:
    """Run a batch on this machine until it ends, or this process does. Returns the exit code."""
    client = Client(local=True)
    given, name = name, client.submit_batch(script, args, name=name, start=False, **options)
    if given is None:
        say(f"this is batch {name}")
    try:
        with _progress(name) as show:
            client.drive_batch(name, show)
    except KeyboardInterrupt:
        say(f"the batch was interrupted: `lookahead resume --wait --batch {shlex.quote(name)}` goes on with it")
        return CANCELLED
    return _conclude(client, client.batch(name), as_json)


def report(client: Client, name: str, wait: bool, as_json: bool) -> int:
    """Say that a batch has been started, or with `wait` follow it to its end. Returns the exit code."""
    if not wait:
        if as_json:
            print_json(describe_batch(client.batch(name)))
        else:
            print(name, flush=True)
        return 0
    try:
        with _progress(name) as show:
            batch = client.wait_batch(name, show)
    except KeyboardInterrupt:
        flags = flags_for(client.config)
        say(f"the batch goes on: {_command('results', flags, name)}, {_command('cancel', flags, '--batch', name)}")
        return CANCELLED
    return _conclude(client, batch, as_json)


def _conclude(client: Client, batch: BatchStatus, as_json: bool) -> int:
    show = output_printer(False)
    for result in client.results(batch.name):
        if as_json:
            print_json(describe_result(result))
        else:
            show(Output(1, 0, result.stdout))
    print(*account(client, batch), sep="\n", file=sys.stderr)
    return 0 if batch.has_succeeded else 1


def account(client: Client, batch: BatchStatus) -> Iterator[str]:
    """Lines that say how a batch stands, what its runs failed of, and what to do."""
    flags = flags_for(client.config)
    reason = f", since {batch.reason}" if batch.reason else ""
    yield printable(f"Batch {batch.name} is {batch.state}{reason}. Of {batch.size:,} rows: {tally(batch)}.")
    if batch.count(*FAILURES):
        yield from error_lines(failures.group(client.failures(batch=batch.name)))
    if batch.state == "incomplete":
        yield "Its submit was cut off, and nothing has started. Submit the same again."
    elif batch.count("cancelled", "failed", "interrupted") and not batch.is_active:
        yield printable(f"{_command('resume', flags, '--batch', batch.name)} starts the rows that did not finish.")


def error_lines(groups: Sequence[failures.ErrorGroup]) -> Iterator[str]:
    for runs, error, example in groups[:_GROUPS_SHOWN]:
        first, *more = map(printable, error.splitlines() or [""])
        yield f"{runs:>7,}  {first}  ({'as in ' * (runs > 1)}{printable(example)})"
        yield from (f"{'':9}{line}" for line in more)
    if rest := groups[_GROUPS_SHOWN:]:
        yield f"{sum(group.runs for group in rest):>7,}  with {len(rest):,} other errors"


def tally(batch: BatchStatus, outcomes: Iterable[str] = OUTCOMES) -> str:
    return ", ".join(f"{batch.counts[outcome]:,} {outcome}" for outcome in outcomes if batch.count(outcome))


def _command(name: str, flags: str, *words: str) -> str:
    return f"`{' '.join(filter(None, ['lookahead', name, flags, shlex.join(words)]))}`"


class Pace:
    """Estimates when a batch will end, from how fast its rows have ended lately."""

    def __init__(self) -> None:
        self._seen: deque[tuple[float, int]] = deque()

    def describe(self, batch: BatchStatus, now: float) -> str:
        left = batch.count(*ACTIVE)
        self._seen.append((now, left))
        while now - self._seen[0][0] > _PACE_SECONDS:
            self._seen.popleft()
        then, left_then = self._seen[0]
        parts = [f"{batch.size - left:,} of {batch.size:,}", f"{batch.count(*FAILURES):,} failed"]
        if left:
            parts.append(f"{batch.count('running'):,} running")
        if 0 < left < left_then:
            parts.append(f"about {timedelta(seconds=round(left * (now - then) / (left_then - left)))} left")
        return ", ".join(parts)


@contextmanager
def _progress(name: str) -> Iterator[Callable[[BatchStatus], None]]:
    """Gives a function that shows a status: as a bar on a terminal, and otherwise now and then as a line."""
    pace = Pace()
    if not sys.stderr.isatty():
        said_at = time.monotonic()

        def say_line(batch: BatchStatus) -> None:
            nonlocal said_at
            text = pace.describe(batch, now := time.monotonic())
            if now - said_at > _LINE_SECONDS:
                said_at = now
                say(f"{printable(name)}: {text}")

        yield say_line
        return
    from rich.console import Console
    from rich.progress import BarColumn, Progress, TextColumn

    columns = TextColumn("{task.description}", markup=False), BarColumn(), TextColumn("{task.fields[text]}")
    with Progress(*columns, console=Console(stderr=True), transient=True) as bar:
        task = bar.add_task(printable(name), total=None, text="")

        def move(batch: BatchStatus) -> None:
            text = pace.describe(batch, time.monotonic())
            bar.update(task, total=batch.size, completed=batch.size - batch.count(*ACTIVE), text=text)

        yield move

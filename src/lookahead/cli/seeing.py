"""The parts of `show` that say what a run cost, and what its calls asked and answered."""

from __future__ import annotations

import os
from collections.abc import Sequence
from typing import TYPE_CHECKING, Any

import click

from lookahead.cli.printing import print_table
from lookahead.client import Client
from lookahead.core.errors import say
from lookahead.core.login import Login
from lookahead.core.messages import Need
from lookahead.report.bill import HEADINGS, Bill, bill_of, prices_path
from lookahead.report.summary import printable
from lookahead.store.base import Kind

if TYPE_CHECKING:
    from lookahead.store.record import Span

_LONGEST_ANSWER = 4000


def bill_for(client: Client, run_id: str, spans: Sequence[Span]) -> Bill:
    if not client.config and any(span.key and not (span.tokens or span.effect) for span in spans):
        from lookahead.report.answers import Calls

        spans = Calls(client.record(run_id, [Kind.TRAIL]).trail).with_usage(spans)
    if isinstance(client.config, Login) and not os.environ.get("LOOKAHEAD_PRICES"):
        return bill_of(spans, "the cluster's prices.toml", client.prices() if any(it.tokens for it in spans) else "")
    return bill_of(spans, prices_path(client.config))


def print_bill(bill: Bill) -> None:
    if bill.charges:
        click.echo()
        print_table(tuple(heading.upper() for heading in HEADINGS), bill.rows())
        click.echo("\n".join(["", *map(printable, bill.remarks())]))


def answers_of(client: Client, run_id: str, with_prompts: bool) -> list[dict[str, Any]]:
    """Describe each call. A model call's prompt is rebuilt only if that is asked for."""
    from lookahead.report.answers import Calls

    prompts = _prompts(client, run_id) if with_prompts else {}
    record = client.record(run_id, [Kind.TRAIL, Kind.RESULT, Kind.OUTCOME])
    calls = Calls(record.trail)
    return [calls.answer(step, record.parts)._asdict() | prompts.get(step.key, {}) for step in calls.steps]


def _prompts(client: Client, run_id: str) -> dict[str, dict[str, str]]:
    """Replay the run, and note its requests to models by key. A request that differs from the run's is never made."""
    from lookahead.cli.verify import replayed
    from lookahead.dialects import asks_model
    from lookahead.dialects.text import prompt_in

    prompts = {}

    def note(need: Need) -> None:
        if need.request and asks_model(need.request, need.call.quota):
            body = need.request.body
            prompts[need.key] = {"prompt": prompt_in(body), "request": body.decode(errors="replace")}

    if replayed(client, run_id, note).faults:
        remedy = "Set the variables that the script reads, and keep its code as it was"
        say(f"the replay differs from the run, so prompts may be missing. {remedy}: `lookahead verify` says more")
    return prompts


def print_answers(answers: Sequence[dict[str, Any]]) -> None:
    for call in answers:
        inside = f", inside {call['inside']}" if call["inside"] else ""
        heading = f"{call['number']}. {call['call']}  ({call['line']}{inside}; {call['status']})"
        click.secho(f"\n{printable(heading)}", bold=True)
        _print_lines("  > ", call.get("prompt", ""))
        _print_lines("    ", call["answer"][:_LONGEST_ANSWER])
        if (more := len(call["answer"]) - _LONGEST_ANSWER) > 0:
            click.echo(f"    ... and {more:,} more characters, which --json gives")


def _print_lines(margin: str, text: str) -> None:
    if text:
        click.echo("\n".join(margin + printable(line) for line in text.expandtabs().splitlines()))

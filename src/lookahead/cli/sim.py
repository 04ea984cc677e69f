"""`lookahead sim`."""

from __future__ import annotations

import json
import os
import re
from contextlib import ExitStack, suppress
from typing import IO, Any

import click

from lookahead.core.errors import UsageError
from lookahead.sim.process import Simulator


def _latencies(context: click.Context, option: click.Parameter, values: tuple[str, ...]) -> dict[str, Any]:
    found: dict[str, Any] = {}
    for value in values:
        tool, _, numbers = value.partition("=")
        try:
            found[tool] = [float(number) for number in numbers.split(",")] if "," in numbers else float(numbers)
        except ValueError:
            raise click.BadParameter(f"write TOOL=SECONDS or TOOL=MEDIAN,SIGMA,LOW,HIGH, not {value}") from None
    return found


def _rules(context: click.Context, option: click.Parameter, file: IO[bytes] | None) -> dict[str, str]:
    try:
        return {re.compile(pattern).pattern: reply for pattern, reply in (json.load(file) if file else {}).items()}
    except (AttributeError, ValueError, re.error) as error:
        raise click.BadParameter(f"not a JSON object of regular expressions and reply templates: {error}") from None


@click.command(context_settings={"show_default": True})
@click.option("--host", default="127.0.0.1")
@click.option("--port", type=click.IntRange(0, 65535), default=8100, help="0 takes a free one.")
@click.option("--processes", type=click.IntRange(1), default=1, help="Separate simulators, on ports from --port up.")
@click.option("--scale", default=1.0, help="Multiplies every latency.")
@click.option("--latency", multiple=True, callback=_latencies, help="TOOL=SECONDS or TOOL=MEDIAN,SIGMA,LOW,HIGH.")
@click.option("--quota", type=int, help="Model calls at once. More get 429.")
@click.option("--requests-per-minute", type=int, help="Model calls in any minute. More get 429.")
@click.option("--tokens-per-minute", type=int, help="Words of prompts and answers in any minute. More get 429.")
@click.option("--input-tokens-per-minute", type=int, help="Words of prompts, as a bucket that refills all the time.")
@click.option("--output-tokens-per-minute", type=int, help="Words of answers, as such a bucket.")
@click.option("--refill", is_flag=True, help="Requests and tokens a minute are such buckets too.")
@click.option("--rates-apart", is_flag=True, help="Each API key and model has limits by the minute of its own.")
@click.option("--minute", default=60.0, help="The length of that minute in seconds.")
@click.option(
    "--shrink", type=(float, int), metavar="SECONDS N", help="So long after the first call, --quota becomes N."
)
@click.option("--refuse-with", default=429, help="The status for calls over --quota: 429, 503 or 529.")
@click.option("--retry-after", default=0.1, help="The seconds that those calls are told to wait. 0 sends no header.")
@click.option("--rate-headers", is_flag=True, help="State the limits by the minute in each model response's headers.")
@click.option("--overloaded", is_flag=True, help="Every model call gets 529, until POST /limits says otherwise.")
@click.option(
    "--tokens-per-second", type=int, help="Latency follows the answer's length, and streams go token by token."
)
@click.option("--stall-rate", default=0.0, help="The share of model calls that take --stall-seconds longer.")
@click.option("--stall-seconds", default=20.0, help="Multiplied by --scale.")
@click.option("--tls", is_flag=True, help="Also serve over TLS. GET /stats has the port and the certificate.")
@click.option("--tls-port", type=click.IntRange(0, 65535), default=0, help="As --port, for TLS. 0 picks free ports.")
@click.option("--name", "names", multiple=True, help="A host name for that certificate, besides this machine's.")
@click.option("--failure-rate", default=0.0, help="The share of model calls and searches that get 503.")
@click.option("--drop-rate", default=0.0, help="The share of them whose connection is closed with no reply.")
@click.option("--cut-rate", default=0.0, help="The share of streamed answers whose connection is closed halfway.")
@click.option("--seed", default=0)
@click.option(
    "--output",
    type=click.Choice(["auto", "seeded", "random"]),
    default="auto",
    help="The model's answers. auto: truly random above temperature 0, else seeded.",
)
@click.option(
    "--hang-up",
    type=click.Choice(["at-once", "late", "never"]),
    default="at-once",
    help="When a call whose client has left gives up its slot.",
)
@click.option("--late-seconds", default=2.0, help="The delay of --hang-up late.")
@click.option("--chunks", default=8, help="Pieces in a streamed answer.")
@click.option("--prefix-cache", is_flag=True, help="Cache prompt prefixes, and report hits in the usage figures.")
@click.option("--rules", type=click.File("rb"), callback=_rules, help="JSON file of {prompt regex: reply template}.")
@click.option("--log-file", type=click.Path(dir_okay=False, writable=True), help="Append each ended call, as JSON.")
def sim(host: str, port: int, processes: int, tls_port: int, **settings: Any) -> None:
    """Serve a simulated model, search, files and sandbox.

    Prints each simulator's URL once it is ready, and runs until it is interrupted. Each has limits of its own.

    To shape the model's answer, add a message `Reply as: TEMPLATE`, or use --rules.
    A template is text with fields such as <words 12>, <int 1 5>, <pick yes=3 no=7>, <lines 2 4>, <list 2 4> (a JSON
    list) and <bytes 5000000>. A message that begins `Background: ` only adds to the bill.

    GET /log?run=NAME lists the calls, which stay in memory until DELETE /log. GET /stats counts them. POST /limits
    changes the limits, and POST /script decides what happens to the next calls.
    """
    if settings["log_file"]:
        try:
            open(settings["log_file"], "ab").close()
        except OSError as error:
            raise click.FileError(settings["log_file"], error.strerror) from None
    with ExitStack() as stack, suppress(KeyboardInterrupt):
        for index in range(processes):
            simulator = Simulator(host, port and port + index, tls_port=tls_port and tls_port + index, **settings)
            click.echo(stack.enter_context(simulator).url)
        os.wait()
        raise UsageError("a simulator process died; its error is above")

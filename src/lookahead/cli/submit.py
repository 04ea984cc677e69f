"""`lookahead submit`, and the printing of a run's output that other commands share."""

from __future__ import annotations

import os
import re
import shlex
import stat
import sys
from collections.abc import Callable
from contextlib import AbstractContextManager, nullcontext
from typing import Any, NoReturn

import click

from lookahead.client import Client, Shipment
from lookahead.client.describe import describe, exit_code, trouble
from lookahead.core.errors import UsageError
from lookahead.core.job import MAX_STDIN
from lookahead.core.messages import Output
from lookahead.store.base import Run


def cluster_option(command: Callable[..., Any]) -> Callable[..., Any]:
    """Passes `client`: the cluster's if one is named, else this machine's."""
    return click.option(
        "--cluster",
        "client",
        metavar="FILE",
        envvar="LOOKAHEAD_CLUSTER",
        show_envvar=True,
        callback=lambda _context, _option, path: Client(path),
        help="The cluster's cluster.toml.",
    )(command)


json_option = click.option("--json", "as_json", is_flag=True, help="Print JSON.")


def _size(_context: click.Context, _option: click.Parameter, text: str | None) -> int | None:
    if text is None:
        return None
    if not (match := re.fullmatch(r"(\d+(?:\.\d+)?) ?([KMG])(?:i?B)?", text, re.IGNORECASE)):
        raise click.BadParameter("give a size with its unit, such as 512M or 2G")
    return int(float(match[1]) * 1024 ** " KMG".index(match[2].upper()))


@click.command(context_settings={"allow_interspersed_args": False})
@cluster_option
@click.option("--run-id", metavar="ID", help="Names the run. The same id again is the same run.")
@click.option("--env", multiple=True, metavar="NAME[=VALUE]", help="Set a variable, or pass on this shell's.")
@click.option("--wait", is_flag=True, help="Give the script's output and exit code.")
@click.option("--sequential", is_flag=True, help="Start no call early.")
@click.option("--prefetch", multiple=True, metavar="ROUTE", help="Mark a route, such as 'POST */chat/completions'.")
@click.option("--volatile-header", multiple=True, metavar="NAME", help="A header that differs between equal requests.")
@click.option("--max-waste", metavar="SHARE", help="Most time in unused calls, over time in needed ones.")
@click.option("--time-limit", type=float, metavar="SECONDS", help="Stop the script after this long.")
@click.option("--memory-limit", callback=_size, metavar="SIZE", help="Stop the script at this size, such as 2G.")
@click.option("--stdin/--no-stdin", default=None, help="Ship standard input.  [default: if the script reads it]")
@json_option
@click.argument("script")
@click.argument("args", nargs=-1, type=click.UNPROCESSED)
def submit(
    client: Client,
    script: str,
    env: tuple[str, ...],
    wait: bool,
    volatile_header: tuple[str, ...],
    stdin: bool | None,
    as_json: bool,
    **options: Any,
) -> None:
    """Run SCRIPT on a cluster, with a copy of its folder."""
    if client.config is None:
        raise UsageError("submit needs --cluster DIR/cluster.toml: use `lookahead run` to run a script without one")
    shipment = client.pack(script)
    run_id = client.submit(
        shipment,
        env=_environment(env),
        stdin=_standard_input(stdin, shipment),
        volatile_headers=volatile_header,
        line_buffered=not wait or os.isatty(1),
        **options,
    )
    if wait:
        attend(client, run_id, as_json)
    elif as_json:
        print_json(describe(client.show(run_id)))
    else:
        click.echo(run_id)


def _environment(settings: tuple[str, ...]) -> dict[str, str]:
    """A name with no value here is left out, so one command line serves scripts with optional variables."""
    pairs = (setting.partition("=") for setting in settings)
    return {name: value if given else os.environ[name] for name, given, value in pairs if given or name in os.environ}


def _standard_input(wanted: bool | None, shipment: Shipment) -> bytes:
    """By default it is read only for a script that would read it: a pipe may never close, or feed a shell's loop."""
    if wanted is None and sys.stdin is not None:
        wanted = not stat.S_ISCHR(os.fstat(0).st_mode) and shipment.reads_stdin()
    return sys.stdin.buffer.read(MAX_STDIN + 1) if wanted and sys.stdin else b""


def attend(client: Client, run_id: str, as_json: bool) -> NoReturn:
    """Print a run's output until it ends, and exit as it did."""
    try:
        with _progress(client, run_id) if os.isatty(2) and not as_json else nullcontext():
            run = print_output(client, run_id, as_json)
    except KeyboardInterrupt:
        target = f"{cluster_flag(client)} {shlex.quote(run_id)}".lstrip()
        click.echo(f"\nlookahead: the run goes on: `lookahead logs -f {target}`, `lookahead cancel {target}`", err=True)
        sys.exit(130)
    sys.exit(exit_code(run))


def _progress(client: Client, run_id: str) -> AbstractContextManager[object]:
    from lookahead.report.live import watching

    return watching(lambda: client.timeline(run_id), run_id, cluster_flag(client))


def print_output(client: Client, run_id: str, as_json: bool) -> Run:
    show = output_printer(as_json)
    for item in client.follow(run_id):
        if isinstance(item, Output):
            show(item)
    assert isinstance(item, Run)
    if as_json:
        print_json(describe(item))
    elif text := trouble(item, cluster_flag(client)):
        click.echo(f"lookahead: {text}", err=True)
    return item


def output_printer(as_json: bool) -> Callable[[Output], None]:
    """Bytes as they are, or one JSON object a line."""
    import codecs

    decoders = {number: codecs.getincrementaldecoder("utf-8")("replace") for number in (1, 2)}

    def show(output: Output) -> None:
        if as_json:
            name = "stdout" if output.stream == 1 else "stderr"
            print_json({"stream": name, "offset": output.offset, "text": decoders[output.stream].decode(output.data)})
        else:
            stream = (sys.stdout if output.stream == 1 else sys.stderr).buffer
            stream.write(output.data)
            stream.flush()

    return show


def print_json(value: object) -> None:
    import json

    click.echo(json.dumps(value))


def cluster_flag(client: Client) -> str:
    return f"--cluster {shlex.quote(client.config.path)}" if client.config else ""

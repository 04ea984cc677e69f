"""What `lookahead submit` does, and the printing that other commands share.

Start-up counts in every run's wait, so this does not import click, and a well-formed `submit` comes straight here.
"""

from __future__ import annotations

import codecs
import os
import stat
import sys
from collections.abc import Callable, Sequence
from typing import Any

from lookahead.client.client import Client, client_for
from lookahead.client.describe import describe, files_remark, flags_for, target, trouble
from lookahead.client.folder import Shipment
from lookahead.client.stdin_use import names_stdin
from lookahead.core import limits
from lookahead.core.errors import UsageError, say
from lookahead.core.job import MAX_STDIN
from lookahead.core.messages import Output
from lookahead.store.base import Run
from lookahead.store.endings import CANCELLED, exit_code, tally_of


def submit(
    script: str,
    args: Sequence[str],
    cluster: str | None = None,
    env: Sequence[str] = (),
    wait: bool = False,
    stdin: bool | None = None,
    time_limit: str | None = None,
    memory_limit: str | None = None,
    as_json: bool = False,
    batch: dict[str, Any] | None = None,
    project: bool | None = None,
    callback: str | None = None,
    **options: Any,
) -> int:
    """Takes the options as they were typed, and returns the exit code. `batch` has those that go with --each."""
    if (client := client_for(cluster)).config is None:
        raise UsageError(
            "submit needs --cluster DIR/cluster.toml, or $LOOKAHEAD_URL and $LOOKAHEAD_TOKEN: "
            "use `lookahead run` to run a script without a cluster"
        )
    options["env"] = variables = environment_of(env)
    if callback is not None:
        from lookahead.core.callback import SECRET_VARIABLE

        options["callback"] = callback, os.environ.get(SECRET_VARIABLE, "")
    options["time_limit"] = None if time_limit is None else limits.seconds(time_limit, "--time-limit")
    options["memory_limit"] = None if memory_limit is None else limits.size(memory_limit, "--memory-limit")
    if batch:
        from lookahead.client.batch_command import report

        options |= {"stdin": _read_input() if stdin else b"", "project": project}
        name = client.submit_batch(script, args, on_packed=(packed := list[Shipment]()).append, **batch, **options)
        _remark_on(packed[0])
        if wait and batch["name"] is None:
            say(f"this is batch {name}")
        return report(client, name, wait, as_json)
    shipment = client.pack(script, args, project)
    given = _standard_input(stdin, shipment, [*args, *variables.values()])
    run_id = client.submit(shipment, args, stdin=given, line_buffered=not wait or os.isatty(1), **options)
    _remark_on(shipment)
    if wait:
        return attend(client, run_id, as_json)
    if as_json:
        print_json(describe(client.show(run_id)))
    else:
        print(run_id, flush=True)
    return 0


def _remark_on(shipment: Shipment) -> None:
    if shipment.remark:
        say(shipment.remark)
    if names := shipment.dotenv_files():
        say(f"shipped {', '.join(map(repr, names))}, stored encrypted: list it in .lookaheadignore to keep it here")


def environment_of(settings: Sequence[str]) -> dict[str, str]:
    """A name with no value here is left out, so one command line serves scripts with optional variables."""
    pairs = [setting.partition("=") for setting in settings]
    if os.isatty(2) and (unset := [name for name, given, _ in pairs if not given and name not in os.environ]):
        say(f"--env {', '.join(unset)} is not passed on: this shell has not exported it")
    return {name: value if given else os.environ[name] for name, given, value in pairs if given or name in os.environ}


def _standard_input(wanted: bool | None, shipment: Shipment, words: Sequence[str]) -> bytes:
    """By default it is read only for a script that would read it: a pipe may never close, or feed a shell's loop."""
    if wanted is None and sys.stdin is not None:
        wanted = not stat.S_ISCHR(os.fstat(0).st_mode) and (any(map(names_stdin, words)) or shipment.reads_stdin(words))
    return _read_input() if wanted else b""


def _read_input() -> bytes:
    return sys.stdin.buffer.read(MAX_STDIN + 1) if sys.stdin else b""


def attend(client: Client, run_id: str, as_json: bool) -> int:
    """Print a run's output until it ends, and return its exit code."""
    try:
        if as_json or not os.isatty(2):
            return exit_code(print_output(client, run_id, as_json, not os.isatty(1))) or 0
        from lookahead.report.live import watching

        with watching(
            lambda: client.timeline(run_id), run_id, flags_for(client.config), lambda: client.show(run_id).ending
        ):
            return exit_code(print_output(client, run_id, as_json, not os.isatty(1))) or 0
    except KeyboardInterrupt:
        run = target(flags_for(client.config), run_id)
        print(f"\nlookahead: the run goes on: `lookahead logs -f {run}`, `lookahead cancel {run}`", file=sys.stderr)
        return CANCELLED


def print_output(client: Client, run_id: str, as_json: bool, is_result: bool = False) -> Run:
    """Print the run's output until it stops. With `is_result`, a file or another program takes it for the result."""
    show = output_printer(as_json)
    for item in client.follow_result(run_id) if is_result else client.follow(run_id):
        if isinstance(item, Output):
            show(item)
    assert isinstance(item, Run)
    if as_json:
        print_json(describe(item))
    elif text := trouble(item, flags_for(client.config)):
        print(f"lookahead: {text}", file=sys.stderr)
    elif (tally := tally_of(item)) and (tally.left_out or (tally.kept and os.isatty(2))):
        say(files_remark(tally, target(flags_for(client.config), run_id)))
    return item


def output_printer(as_json: bool) -> Callable[[Output], None]:
    """Bytes as they are, or one JSON object a line."""
    decoders = {number: codecs.getincrementaldecoder("utf-8")("replace") for number in (1, 2)}

    def show(output: Output) -> None:
        if as_json:
            name = "stdout" if output.stream == 1 else "stderr"
            print_json({"stream": name, "offset": output.offset, "text": decoders[output.stream].decode(output.data)})
            return
        data = memoryview(output.data)
        while data:
            data = data[os.write(output.stream, data) :]

    return show


def print_json(value: object) -> None:
    import json

    print(json.dumps(value), flush=True)

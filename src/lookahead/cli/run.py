"""`lookahead run`: its help and its errors. A well-formed command line is started by `__main__` without click."""

from __future__ import annotations

import sys
from typing import Any

import click

from lookahead.cli.options import script_options, take_batch_options
from lookahead.core.errors import UsageError
from lookahead.core.settings import MODULE
from lookahead.local.launch import launch
from lookahead.script.options import settings_for


@click.command(context_settings={"allow_interspersed_args": False})
@click.option("-m", "is_module", is_flag=True, help="SCRIPT names a module, as after `python -m`.")
@click.option("--quota", multiple=True, metavar="NAME=N", help="Calls at once; add ,600rpm or ,90000tpm for rates.")
@click.option("--cancellable", multiple=True, metavar="NAME", help="That quota's server frees a slot on a hang-up.")
@click.option("--install", is_flag=True, help="Install the script's PEP 723 dependencies into a cache, with uv.")
@click.option("--run-id", metavar="ID", help="Name the run. The same id again resumes it.")
@click.option("--wait", is_flag=True, hidden=True, expose_value=False)  # It always does.
@click.option("--json", "as_json", is_flag=True, help="With --each: print the lines of `lookahead results --json`.")
@script_options
def run(script: str, args: tuple[str, ...], is_module: bool, as_json: bool, **options: Any) -> None:
    """Run SCRIPT as python would, starting its slow calls early.

    Defaults come from a lookahead.toml beside the script or in the working folder. State is kept in
    $LOOKAHEAD_STATE, else in your state folder. A parked run exits with 75. With --each, all the runs share the
    quotas, their output is printed in order at the end, and it exits with 0 only if every run did.
    """
    if is_module:
        script, args = MODULE, (script, *args)
    if batch := take_batch_options(options):
        from lookahead.client.batch_command import run_here

        sys.exit(run_here(script, args, as_json=as_json, **batch, **options))
    if as_json:
        raise UsageError("a run prints what its script does: leave out --json, or add --each FILE")
    launch(script, args, settings_for(script, **options))

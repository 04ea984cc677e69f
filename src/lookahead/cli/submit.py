"""`lookahead submit`: its help and its errors. A well-formed command line is started by `__main__` without click."""

from __future__ import annotations

import sys
from typing import Any

import click

from lookahead.cli.options import script_options, take_batch_options
from lookahead.client import command
from lookahead.core.settings import MODULE


@click.command(context_settings={"allow_interspersed_args": False})
@click.option("-m", "is_module", is_flag=True, help="SCRIPT names a module, as after `python -m`.")
@click.option("--project/--no-project", default=None, help="Ship and install its project.  [default: as it needs]")
@click.option(
    "--cluster",
    metavar="FILE|URL",
    help="Its cluster.toml or its address.  [default: $LOOKAHEAD_URL, $LOOKAHEAD_CLUSTER]",
)
@click.option("--run-id", metavar="ID", help="Name the run. The same id again is the same run.")
@click.option("--env", multiple=True, metavar="NAME[=VALUE]", help="Set a variable, or pass on this shell's.")
@click.option("--wait", is_flag=True, help="Give the script's output and exit code.")
@click.option("--stdin/--no-stdin", default=None, help="Ship standard input.  [default: if the script reads it]")
@click.option("--priority", type=int, default=0, metavar="N", help="Higher goes first, from -1000 to 1000.")
@click.option("--submitter", metavar="NAME", help="Whose share it uses.  [default: $LOOKAHEAD_SUBMITTER, else $USER]")
@click.option("--callback", metavar="URL", help="Report its end there, signed with $LOOKAHEAD_CALLBACK_SECRET.")
@click.option("--json", "as_json", is_flag=True, help="Print JSON.")
@script_options
def submit(script: str, args: tuple[str, ...], is_module: bool, **options: Any) -> None:
    """Run SCRIPT on a cluster, with a copy of its folder or project. It may be a console script's name.

    Without --wait it prints the run's id. A parked run exits with 75. With --each it prints the batch's name, or with
    --wait each row's output in order, and exits with 0 only if every run did.
    """
    if is_module:
        script, args = MODULE, (script, *args)
    batch = take_batch_options(options)
    sys.exit(command.submit(script, args, batch=batch, **options))

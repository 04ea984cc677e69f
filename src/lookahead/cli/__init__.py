"""The `lookahead` command. Each subcommand is imported only when it is used."""

from __future__ import annotations

import shlex
from importlib import import_module
from typing import Any

import click

from lookahead.core.errors import UsageError, likeliest, missing_extra

_COMMANDS = {
    "run": "run:run",
    "explain": "explain:explain",
    "timeline": "explain:timeline",
    "verify": "verify:verify",
    "submit": "submit:submit",
    "results": "batches:results",
    "list": "runs:list_runs",
    "show": "runs:show",
    "logs": "runs:logs",
    "files": "runs:files",
    "cancel": "runs:cancel",
    "resume": "runs:resume",
    "retry": "runs:retry",
    "settle": "runs:settle",
    "delete": "runs:delete",
    "prune": "runs:prune",
    "usage": "usage:usage",
    "key": "keys:key",
    "cluster": "cluster:cluster",
    "runner": "runner:runner",
    "sim": "sim:sim",
    "bench": "bench:bench",
    "chaos": "chaos:chaos",
}
_MISPLACED = {
    ("submit", "--quota"): "a cluster's quotas are shared by its runs: give it to `lookahead cluster up`",
    ("submit", "--cancellable"): "a cluster's quotas are shared by its runs: give it to `lookahead cluster up`",
    ("run", "--cluster"): "use `lookahead submit` to run a script on a cluster",
    ("run", "--env"): "a local script has this shell's environment, so export the variable",
    ("run", "-m"): "name the module's file, or a folder that has a __main__.py",
    ("submit", "--install"): "a runner always installs the dependencies that a script declares",
}


def _is_dependency(error: ModuleNotFoundError) -> bool:
    return not (error.name or "lookahead").startswith("lookahead")


def _unavailable(name: str, error: ModuleNotFoundError) -> click.Command:
    """Keeps a command in `--help` though its dependencies are not installed."""

    def fail() -> None:
        raise error

    anything = {"ignore_unknown_options": True, "allow_extra_args": True}
    return click.Command(name, anything, fail, help="Needs the cluster extra.", add_help_option=False)


class _LazyGroup(click.Group):
    def list_commands(self, ctx: click.Context) -> list[str]:
        return list(_COMMANDS)

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        if cmd_name not in _COMMANDS:
            return None
        module, attribute = _COMMANDS[cmd_name].split(":")
        try:
            command: click.Command = getattr(import_module(f"{__name__}.{module}"), attribute)
        except ModuleNotFoundError as error:
            return _unavailable(cmd_name, error)
        return command

    def resolve_command(
        self, ctx: click.Context, args: list[str]
    ) -> tuple[str | None, click.Command | None, list[str]]:
        if args[0].endswith(".py"):
            raise UsageError(f"to run a script, write `lookahead run {shlex.quote(args[0])}`")
        if args[0] not in _COMMANDS and (meant := likeliest(args[0], _COMMANDS)):
            raise UsageError(f"there is no command {args[0]!r}: did you mean {meant}?")
        return super().resolve_command(ctx, args)

    def invoke(self, ctx: click.Context) -> Any:
        try:
            try:
                return super().invoke(ctx)
            except ModuleNotFoundError as error:
                if _is_dependency(error):
                    raise missing_extra(error) from error
                raise
            except PermissionError as error:
                raise UsageError(f"{error}: use a folder of your own, or the account that owns this one") from None
            except click.NoSuchOption as error:
                if remedy := _MISPLACED.get((ctx.invoked_subcommand or "", error.option_name)):
                    raise UsageError(f"{ctx.invoked_subcommand} takes no {error.option_name}: {remedy}") from None
                raise
        except UsageError as error:
            click.echo(f"lookahead: {error}", err=True)
            ctx.exit(getattr(error, "exit_code", 2))


@click.group(cls=_LazyGroup, context_settings={"help_option_names": ["-h", "--help"], "max_content_width": 110})
@click.version_option(package_name="lookahead-runtime")
def cli() -> None:
    """Run plain, step-by-step agent scripts faster by starting their slow calls early."""

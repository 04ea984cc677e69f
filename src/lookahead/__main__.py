"""The `lookahead` command. A well-formed `run` is started from here, as loading click would double its start-up."""

from __future__ import annotations

import os
import sys

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

_ONCE = {"--run-id": "run_id", "--max-waste": "max_waste"}
_MANY = {f"--{name}": name for name in ("quota", "cancellable", "prefetch")} | {"--volatile-header": "volatile_headers"}


def main() -> None:
    if sys.argv[1:2] == ["run"] and (parsed := _parse_run(sys.argv[2:])):
        run(*parsed)
    from lookahead.cli import cli

    cli(prog_name="lookahead")


def run(script: str, args: list[str], options: dict[str, Any]) -> None:
    if not hasattr(os, "fork"):
        import subprocess

        print(f"lookahead: {sys.platform} cannot fork, so the script runs in order, unrecorded", file=sys.stderr)
        sys.exit(subprocess.call([sys.executable, script, *args]))
    from lookahead.core import hashing

    hashing.fix_seed()
    if sys.dont_write_bytecode:
        from lookahead.core import bytecode

        bytecode.keep_for_this_package()
    from lookahead.core.errors import UsageError
    from lookahead.local.launch import launch
    from lookahead.script.options import settings_for

    try:
        launch(script, args, settings_for(script, **options))
    except UsageError as error:
        print(f"lookahead: {error}", file=sys.stderr)
        sys.exit(2)


def _parse_run(words: list[str]) -> tuple[str, list[str], dict[str, Any]] | None:
    """None leaves it to click, which explains what is wrong."""
    options: dict[str, Any] = {}
    while words and words[0].startswith("-"):
        flag, equals, value = words.pop(0).partition("=")
        if flag == "--" and not equals:
            break
        if flag == "--sequential" and not equals:
            options["sequential"] = True
        elif not (equals or words):
            return None
        elif flag in _ONCE:
            options[_ONCE[flag]] = value if equals else words.pop(0)
        elif flag in _MANY:
            options.setdefault(_MANY[flag], []).append(value if equals else words.pop(0))
        else:
            return None
    return (words[0], words[1:], options) if words else None


if __name__ == "__main__":
    main()

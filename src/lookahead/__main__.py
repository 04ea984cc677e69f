"""The `lookahead` command. A well-formed `run` or `submit` starts from here, as loading click would slow it."""

from __future__ import annotations

import gc
import os
import sys

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

_SWITCH, _ONCE, _MANY = range(3)
_SHARED = {"--sequential": _SWITCH, "--run-id": _ONCE, "--max-waste": _ONCE}
_SHARED |= {"--time-limit": _ONCE, "--memory-limit": _ONCE}
_SHARED |= {"--prefetch": _MANY, "--volatile-header": _MANY, "--telemetry": _MANY, "--idempotent": _MANY}
_FLAGS = {
    "run": _SHARED | {"--quota": _MANY, "--cancellable": _MANY, "--install": _SWITCH},
    "submit": _SHARED | {"--wait": _SWITCH, "--cluster": _ONCE, "--env": _MANY},
}


def main() -> None:
    from lookahead.process import bytecode

    bytecode.keep_for_this_package()
    command = "".join(sys.argv[1:2])
    parsed = _parse(sys.argv[2:], _FLAGS[command]) if command in _FLAGS else None
    if parsed and command == "run" and hasattr(os, "fork"):
        from lookahead.process import hashing

        hashing.settle(portable="run_id" in parsed[2])
    if not parsed:
        from lookahead.cli import cli

        cli(prog_name="lookahead")
        return
    from lookahead.core.errors import UsageError

    try:
        (_run if command == "run" else _submit)(*parsed)
    except UsageError as error:
        print(f"lookahead: {error}", file=sys.stderr)
        sys.exit(getattr(error, "exit_code", 2))


def _run(script: str, args: list[str], options: dict[str, Any]) -> None:
    if not hasattr(os, "fork"):
        import subprocess

        print(f"lookahead: {sys.platform} cannot fork, so the script runs in order, unrecorded", file=sys.stderr)
        sys.exit(subprocess.call([sys.executable, script, *args]))
    gc.disable()  # Until the script starts: imports make no garbage.
    _import_msgpack()
    from lookahead.process.bytecode import import_together

    import_together("run", "lookahead.local.launch", "lookahead.script.options", "lookahead.script.boot")
    from lookahead.local.launch import launch
    from lookahead.script.options import settings_for

    launch(script, args, settings_for(script, **options))


def _import_msgpack() -> None:
    """It needs only the native half of `datetime`, and the other half is the slowest import of a run's start."""
    if "datetime" in sys.modules or sys.version_info >= (3, 12):  # From which there is no other half.
        return
    try:
        sys.modules["datetime"] = __import__("_datetime")
        __import__("msgpack")
    except ImportError:
        return
    finally:
        sys.modules.pop("datetime", None)


def _submit(script: str, args: list[str], options: dict[str, Any]) -> None:
    from lookahead.client.command import submit

    try:
        code = submit(script, args, **options)
    except BrokenPipeError:
        code = 141
    os._exit(code)


def _parse(words: list[str], flags: dict[str, int]) -> tuple[str, list[str], dict[str, Any]] | None:
    """None leaves it to click, which explains what is wrong."""
    options: dict[str, Any] = {}
    while words and words[0].startswith("-") and words[0] != "-m":
        flag, equals, value = words.pop(0).partition("=")
        if flag == "--" and not equals:
            break
        kind, name = flags.get(flag), flag[2:].replace("-", "_").replace("header", "headers")
        if kind is None or (equals if kind == _SWITCH else not (equals or words)):
            return None
        if kind == _SWITCH:
            options[name] = True
        elif kind == _ONCE:
            options[name] = value if equals else words.pop(0)
        else:
            options.setdefault(name, []).append(value if equals else words.pop(0))
    return (words[0], words[1:], options) if words else None


if __name__ == "__main__":
    if not sys.flags.safe_path and sys.path[0] != os.path.dirname(os.path.dirname(__file__)):
        sys.path[0] = os.devnull  # `-m` has put the working folder there, whose files may hide standard modules.
    main()

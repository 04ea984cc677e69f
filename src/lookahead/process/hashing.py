"""String hashing decides the order of sets, so a run that may be replayed has to know its seed.

A seed is a value of PYTHONHASHSEED, or else the secret that the interpreter drew for itself, in hexadecimal.
"""

from __future__ import annotations

import os
import sys

_VARIABLE = "PYTHONHASHSEED"
_USERS = "LOOKAHEAD_USERS_HASHSEED"  # Present only across a restart: "=" and what the user had set, or "".
_SECRET = "secret:"
_chosen = "" if sys.flags.ignore_environment else os.environ.get(_VARIABLE, "")
_was_replanted = _USERS in os.environ and os.environ.get(_VARIABLE) == "random"

if _USERS in os.environ:  # The script and its children see the environment that they would have seen.
    if _users := os.environ.pop(_USERS):
        os.environ[_VARIABLE] = _users[1:]
    else:
        os.environ.pop(_VARIABLE, None)


def seed() -> str | None:
    """The seed in this process, if it is known."""
    if _chosen.isdecimal():
        return _chosen
    try:
        from lookahead.process.cpython import address_of, words

        secret = address_of("_Py_HashSecret")
    except (ImportError, OSError):
        return None
    return _SECRET + bytes(words(3).from_address(secret)).hex()


def settle(portable: bool) -> None:
    """Make sure of a seed that can be restored, by starting this program again if need be.

    A `portable` one can be restored anywhere. The interpreter's own saves the restart, but takes a tracer.
    """
    if _chosen.isdecimal() or _was_replanted or sys.flags.ignore_environment:
        return
    if portable or not (_may_trace() and seed()):
        _restart(str(int.from_bytes(os.urandom(4))))


def restore(wanted: str | None) -> None:
    """Start this program again with an earlier run's seed, unless it has it or cannot get it."""
    if wanted is None or wanted == seed():
        return
    if not wanted.startswith(_SECRET):
        if not sys.flags.ignore_environment:
            _restart(wanted)
    elif not _was_replanted and _may_trace():
        from lookahead.process.replant import plant_at_next_exec

        plant_at_next_exec(bytes.fromhex(wanted.removeprefix(_SECRET)))
        _restart("random")


def _may_trace() -> bool:
    try:
        with open("/proc/sys/kernel/yama/ptrace_scope", "rb") as scope:
            return int(scope.read()) < 2
    except OSError:
        return sys.platform == "linux"


def _restart(chosen: str) -> None:
    users = f"={os.environ[_VARIABLE]}" if _VARIABLE in os.environ else ""
    environment = {**os.environ, _USERS: users, _VARIABLE: chosen}
    os.execve(sys.executable, [sys.executable, *sys.orig_argv[1:]], environment)

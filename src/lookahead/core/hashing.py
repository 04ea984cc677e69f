"""String hashing decides the order of sets, so a run that may be replayed has to know its seed."""

from __future__ import annotations

import os
import sys

_VARIABLE = "PYTHONHASHSEED"
_USERS = "LOOKAHEAD_USERS_HASHSEED"  # Present only across the restart: what the user had set, or "".
_seed = os.environ.get(_VARIABLE, "")

if _USERS in os.environ:  # The script and its children see the environment that they would have seen.
    if _users := os.environ.pop(_USERS):
        os.environ[_VARIABLE] = _users
    else:
        os.environ.pop(_VARIABLE, None)


def seed() -> str | None:
    """The seed in this process, if it is known."""
    return _seed if _seed.isdecimal() else None


def fix_seed(wanted: str | None = None) -> None:
    """Start this program again with the `wanted` seed, or any known one, unless it has it."""
    if (seed() and wanted in (None, seed())) or sys.flags.ignore_environment:
        return
    chosen = wanted or str(int.from_bytes(os.urandom(4)))
    environment = {**os.environ, _USERS: os.environ.get(_VARIABLE, ""), _VARIABLE: chosen}
    os.execve(sys.executable, [sys.executable, *sys.orig_argv[1:]], environment)

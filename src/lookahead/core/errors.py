"""Errors whose message is for the user: it names the cause and the remedy."""

import os

PARKED = 75
"""The exit code of a run that cannot go on until someone settles it."""


class UsageError(Exception):
    """A command line or a config file is wrong. Commands print the message alone, and exit with 2."""


class Blocked(BaseException):
    """In a shadow, library code needs something that is not there. `deps` is the set of results that it waits on."""

    def __init__(self, deps: int = 1) -> None:
        self.deps = deps


def say(text: str) -> None:
    """Tell the user, past whatever the script has done to `sys.stderr`."""
    try:
        os.write(2, f"lookahead: {text}\n".encode(errors="backslashreplace"))
    except OSError:
        return

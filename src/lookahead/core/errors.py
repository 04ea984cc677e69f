"""Errors whose message is for the user: it names the cause and the remedy."""

from __future__ import annotations

import os
import posix

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable, Iterable

PARKED = 75
"""The exit code of a run that cannot go on until someone settles it."""
STOPPED = "stopped"
"""In the notes of an ending: a local script failed as it handled a signal, and can go on."""
SUDDEN = "sudden"
"""In the same: it failed by `os._exit`. That may stand for a crash, so it can be resumed."""


class UsageError(Exception):
    """A command line or a config file is wrong. Commands print the message alone, and exit with 2."""


class Unsaveable(Exception):
    """A body did something that skipping it would lose. The message completes "its tool ..."."""


def missing_extra(error: ModuleNotFoundError) -> UsageError:
    return UsageError(
        f"this needs the package {error.name}, which comes with the cluster extra: "
        "run `pip install '.[cluster]'` in lookahead's source folder"
    )


def likeliest(word: str, choices: Iterable[str]) -> str | None:
    """The choice that `word` could be a misspelling of."""
    from difflib import get_close_matches

    by_lower = {choice.lower(): choice for choice in choices}
    return next((by_lower[match] for match in get_close_matches(word.lower(), by_lower, 1, 0.75)), None)


class Blocked(BaseException):
    """In a shadow, library code needs something that is not there. `deps` is the set of results that it waits on."""

    def __init__(self, deps: int = 1, what: str = "") -> None:
        self.deps, self.what = deps, what


_stderr = 2


def keep_stderr(hide: Callable[[int], int]) -> None:
    """Call before the script puts another file on descriptor 2. `hide` moves a descriptor out of its reach."""
    global _stderr
    if _stderr == 2:
        _stderr = hide(posix.dup(2))


def release_stderr(close: Callable[[int], None]) -> None:
    """For a forked child, which must not keep a pipe open that the script has let go of."""
    global _stderr
    if _stderr != 2:
        close(_stderr)
        _stderr = 2


def say(text: str) -> None:
    """Tell the user, past whatever the script has done to `sys.stderr`."""
    try:
        os.write(_stderr, f"lookahead: {text}\n".encode(errors="backslashreplace"))
    except OSError:
        return

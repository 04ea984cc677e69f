"""Which hosts a local run has sent guesses to, and when, so that its next attempt knows what it may have used up.

On a cluster, the gateways tell each other. Each line of the file has the format's version, a Unix time and a host.
"""

from __future__ import annotations

import contextlib
import re
import time
from pathlib import Path

from lookahead.calls.hub import Hub
from lookahead.core.settings import run_folder
from lookahead.quota.rates import WINDOW

_VERSION = 1
_LINE = re.compile(rf"^{_VERSION} (\d+) (\S+)$", re.MULTILINE)
_GRAIN = 3  # One line stands for a host's guesses of so many seconds.


class GuessLog:
    def __init__(self, run: str) -> None:
        self._run, self._path = run, Path(run_folder(run), "guesses")
        self._until, self._hosts = 0, set[str]()

    def note(self, host: str) -> None:
        if time.time() >= self._until:
            self._until, self._hosts = int(time.time()) + _GRAIN, set()
        if host not in self._hosts:
            self._hosts.add(host)
            with contextlib.suppress(OSError), self._path.open("a") as file:  # A full disk parks the run anyway.
                file.write(f"{_VERSION} {self._until} {host}\n")

    def recall(self, hub: Hub) -> None:
        with contextlib.suppress(FileNotFoundError):
            for until, host in _LINE.findall(self._path.read_text(errors="replace")):
                if (quiet := max(0.0, time.time() - int(until))) < WINDOW:
                    hub.recall(f"//{host}", self._run, quiet)

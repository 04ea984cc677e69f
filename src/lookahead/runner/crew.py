"""Spreads a runner over more processes, once the agents and sessions of its scripts keep those that it has busy.

The first process starts the others. Each is a runner to the gateways, named `NAME+2` and so on, with the same key and
caches. They drain when it does, and die with it.
"""

from __future__ import annotations

import logging
import os
import pickle
import subprocess
import sys
import time
from collections import deque
from contextlib import suppress

from lookahead.core import memory_files
from lookahead.process import proc
from lookahead.runner.setup import Member, Setup

log = logging.getLogger(__name__)

BUSY = 0.5  # Of a core. Beyond this, a call begins to wait for its runner's event loop.
_PERIODS = 6  # Beats for which that has to last.
_CORES_EACH = 4  # The scripts need most of the cores.
_FULL_LOAD = 0.9  # With no idle core, another process would not help.


class Effort:
    """How much of a core one process's event loop has been using. No I/O."""

    def __init__(self) -> None:
        self._samples = deque[tuple[float, float]](maxlen=_PERIODS + 1)

    def note(self, now: float, cpu_seconds: float) -> None:
        self._samples.append((now, cpu_seconds))

    @property
    def share(self) -> float:
        (began, before), (now, after) = self._samples[0], self._samples[-1]
        return (after - before) / (now - began) if len(self._samples) > _PERIODS and now > began else 0.0


def wants_another(least_effort: float, processes: int, cores: float, load: float) -> bool:
    """Tell whether a runner with so many `cores` to itself should start one more process."""
    return least_effort > BUSY and load < _FULL_LOAD and (processes + 1) * _CORES_EACH <= cores


class Crew:
    """The further processes of one runner."""

    def __init__(self, boot: str) -> None:
        self._boot = boot
        self._members: dict[int, subprocess.Popen[bytes]] = {}
        self._efforts: dict[int, Effort] = {}  # By process id, with this process.

    def __len__(self) -> int:
        self._members = {number: member for number, member in self._members.items() if member.poll() is None}
        return len(self._members)

    def tend(self, setup: Setup, cores: float, load: float) -> None:
        """Start another process if that is due. Call this with each beat. `cores` and `load` are the machine's."""
        count = 1 + len(self)
        pids = os.getpid(), *(member.pid for member in self._members.values())
        self._efforts = {pid: self._efforts.get(pid) or Effort() for pid in pids}
        for pid, effort in self._efforts.items():
            effort.note(time.monotonic(), proc.cpu_seconds(pid)[0])
        if wants_another(min(it.share for it in self._efforts.values()), count, cores / setup.neighbours, load):
            self._efforts.clear()
            self._start(setup._replace(neighbours=int(cores // _CORES_EACH)))

    def _start(self, setup: Setup) -> None:
        number = min(set(range(2, len(self) + 3)) - self._members.keys())
        log.info("this runner is busy, and starts its process %d", number)
        try:
            with open(memory_files.create("lookahead"), "w+b") as file:
                pickle.dump(setup._replace(member=Member(number, os.getpid(), self._boot)), file)
                file.seek(0)
                name = f"{setup.node.name}+{number}"
                command = [sys.executable, "-P", "-m", "lookahead.runner", str(file.fileno()), name]
                self._members[number] = subprocess.Popen(command, pass_fds=[file.fileno()])
        except OSError as error:
            log.warning("could not start another process: %s", error)

    def pass_on(self, signal: int) -> None:
        for member in self._members.values():
            with suppress(ProcessLookupError):
                member.send_signal(signal)

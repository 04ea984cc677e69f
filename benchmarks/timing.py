"""Timing a command against a simulator, with the CPU of every process that it starts."""

import contextlib
import ctypes
import os
import resource
import select
import shutil
import subprocess
import sys
import tempfile
import time
import uuid
from pathlib import Path
from typing import NamedTuple

from lookahead.bench import TOOLS
from lookahead.sim.client import SimClient

PLAIN = (sys.executable,)
LOOKAHEAD = (sys.executable, "-m", "lookahead", "run")
PR_SET_CHILD_SUBREAPER = 36


class Run(NamedTuple):
    began: float
    seconds: float
    cpu: float
    code: int
    stdout: str
    stderr: str
    trace: str
    log: list


def timed(command, url, env, *, copies=1, cores=None, timeout=3600):
    """Run `copies` of a command at once, each in a fresh folder. The time is the last one's, the CPU that of all,
    and the rest the first one's.

    The calling process adopts and waits for every orphan, so it must have no other children.
    """
    if ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0):
        raise OSError("cannot adopt orphans, so their CPU would go uncounted")
    sim, names = SimClient(url), [uuid.uuid4().hex for _ in range(copies)]
    with tempfile.TemporaryDirectory(prefix="timed-") as scratch:
        shutil.copy(TOOLS, scratch)
        defaults = {"LOOKAHEAD_STATE": f"{scratch}/state", "PYTHONHASHSEED": "0"}
        defaults["PYTHONPATH"] = os.pathsep.join(filter(None, [scratch, os.environ.get("PYTHONPATH")]))

        def start(name):
            own = Path(scratch, name)
            (own / "cwd").mkdir(parents=True)
            (own / "trace").touch()
            with open(own / "stdout", "w") as stdout, open(own / "stderr", "w") as stderr:
                return subprocess.Popen(
                    command,
                    env=os.environ | defaults | sim.env(name) | {"AGENT_TRACE": str(own / "trace")} | env,
                    cwd=own / "cwd",
                    stdin=subprocess.DEVNULL,
                    stdout=stdout,
                    stderr=stderr,
                    preexec_fn=(lambda: os.sched_setaffinity(0, cores)) if cores else None,
                )

        cpu, began = _children_cpu(), time.time()
        processes = [start(name) for name in names]
        codes = [_wait(process, began + timeout) for process in processes]
        seconds = time.time() - began
        with contextlib.suppress(ChildProcessError):
            while True:
                os.wait()
        texts = [Path(scratch, names[0], part).read_text(errors="replace") for part in ("stdout", "stderr", "trace")]
    logs = [sim.log(name, forget=True) for name in names]
    return Run(began, seconds, _children_cpu() - cpu, max(codes, key=abs), *texts, logs[0])


def _wait(process, deadline):
    """As `process.wait(timeout)`, without the delay of its polling."""
    with open(ctypes.CDLL(None).syscall(434, process.pid, 0), "rb") as ended:  # conda has no `os.pidfd_open`.
        if not select.select([ended], [], [], max(0, deadline - time.time()))[0]:
            process.kill()
    return process.wait()


def _children_cpu():
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime

"""Starts a local run again for `resume` and `settle`, with the input that it had, and keeps all that it prints.

    python -m lookahead.local.again RUN

Nobody reads this attempt's standard output, and the script's own log has only what goes through Python's stream. So
this process, the script's parent, copies the descriptor itself into a second log, which then stands for the first.
"""

from __future__ import annotations

import fcntl
import os
import select
import subprocess
import sys
from contextlib import suppress

from lookahead.core import vault
from lookahead.core.settings import run_folder
from lookahead.local.launch import WITHOUT_FOLDER, launch
from lookahead.script.inputs import stdin
from lookahead.script.journal import logs
from lookahead.store.sqlite import read_launch

_SCRIPT = WITHOUT_FOLDER + "from lookahead.local.again import become_script; become_script()"
_POLL_SECONDS = 0.02


def become_script() -> None:
    folder = run_folder(sys.argv[1])
    script, args, _, settings = read_launch(folder)
    try:
        with open(os.path.join(folder, "stdin"), "rb") as note:
            offset, _, path = note.read().partition(b" ")
        os.dup2(given := os.open(path, os.O_RDONLY | os.O_NONBLOCK), 0)
        os.close(given)
        os.set_blocking(0, True)
        os.lseek(0, int(offset), os.SEEK_SET)
    except (OSError, ValueError):
        stdin.is_withheld = True
    launch(script, args, settings, is_again=True)


def main(run: str) -> int:
    """The log stays locked until it has all that the script printed."""
    path = os.path.join(run_folder(run), logs.WHOLE)
    with open(os.open(f"{path}.new", os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "wb", buffering=0) as log:
        fcntl.flock(log, fcntl.LOCK_EX)
        os.replace(f"{path}.new", path)
        script = subprocess.Popen([sys.executable, "-c", _SCRIPT, run], stdout=subprocess.PIPE, bufsize=0)
        assert script.stdout
        is_over = False
        while not is_over:
            is_over = script.poll() is not None
            if select.select([script.stdout], [], [], 0 if is_over else _POLL_SECONDS)[0]:
                if not (data := script.stdout.read(1 << 20)):  # One read empties a pipe.
                    break
                with suppress(OSError):  # A full disk stops the run by itself.
                    vault.append(log.fileno(), vault.current(), data)
    while script.stdout.read(1 << 16):  # A process that the script left running must not die of a broken pipe.
        pass
    return script.wait()


if __name__ == "__main__":
    sys.exit(main(sys.argv[1]))

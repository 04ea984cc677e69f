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
from io import FileIO
from pathlib import Path

from lookahead.core import disk, vault
from lookahead.core.polling import holds_within
from lookahead.core.settings import run_folder
from lookahead.local.launch import WITHOUT_FOLDER, launch
from lookahead.record import logs
from lookahead.script.inputs import stdin
from lookahead.store.sqlite import read_launch

_SCRIPT = WITHOUT_FOLDER + "from lookahead.local.again import become_script; become_script()"
_POLL_SECONDS, _FULL_SECONDS = 0.02, 20.0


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


def _keep(log: int, data: bytes) -> bool:
    """If the disk is full, the script's output waits for a while."""
    end = os.lseek(log, 0, os.SEEK_CUR)

    def is_written() -> bool:
        with suppress(OSError):
            os.lseek(log, end, os.SEEK_SET)
            vault.append(log, vault.current(), data)  # It covers the part that an earlier try has left.
            return True
        return False

    return holds_within(_FULL_SECONDS, is_written)


def begin_log(run: str) -> FileIO:
    """An empty log for the standard output of a run's next attempt. It is locked until it is closed."""
    path = os.path.join(run_folder(run), logs.WHOLE)
    log = FileIO(os.open(f"{path}.new", os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "w")
    fcntl.flock(log, fcntl.LOCK_EX)
    Path(path).with_name(logs.CUT).unlink(missing_ok=True)
    Path(path).with_name(logs.OPEN).touch(0o600)
    os.replace(f"{path}.new", path)
    disk.sync(Path(path).parent)
    return log


def copy_output(run: str, script: subprocess.Popen[bytes], log: FileIO) -> None:
    """Copy what a script prints into its log, until it ends or closes its output."""
    assert script.stdout
    is_over, is_whole, waiting = False, True, select.poll()
    waiting.register(script.stdout, select.POLLIN)
    while not is_over:
        is_over = script.poll() is not None
        if waiting.poll(0 if is_over else 1000 * _POLL_SECONDS):
            if not (data := script.stdout.read(1 << 20)):  # One read empties a pipe.
                break
            if is_whole and not (is_whole := _keep(log.fileno(), data)):
                with suppress(OSError):
                    Path(run_folder(run), logs.CUT).touch(0o600)
    if is_whole:
        with suppress(OSError):
            _secure(Path(run_folder(run)), log)


def _secure(folder: Path, log: FileIO) -> None:
    os.fsync(log.fileno())
    with suppress(FileNotFoundError):
        disk.sync(folder / logs.NAMES[2])
    (folder / logs.OPEN).unlink()
    disk.sync(folder)


def main(run: str) -> int:
    """The log stays locked until it has all that the script printed."""
    with begin_log(run) as log:
        script = subprocess.Popen([sys.executable, "-c", _SCRIPT, run], stdout=subprocess.PIPE, bufsize=0)
        copy_output(run, script, log)
    assert script.stdout
    while script.stdout.read(1 << 16):  # A process that the script left running must not die of a broken pipe.
        pass
    return script.wait()


if __name__ == "__main__":
    sys.exit(main(sys.argv[1]))

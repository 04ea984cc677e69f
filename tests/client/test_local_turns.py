"""Two commands on one local run. Each test puts the second at the worst moment of the first."""

import fcntl
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import Event

import pytest
from support.waiting import wait_until

from lookahead import Client
from lookahead.client import Conflict
from lookahead.core.settings import run_folder
from lookahead.record import bequest

pytestmark = pytest.mark.processes

KILLED_IN_A_COMMAND = """
import os, time
os.system("test -e began || { touch began; kill -9 $PPID; }")
time.sleep(600)
"""


@pytest.fixture
def client(scripts, tmp_path, monkeypatch):
    """It has the run `a`, which is parked."""
    monkeypatch.setenv("LOOKAHEAD_STATE", str(scripts.state))
    command = [
        sys.executable,
        "-m",
        "lookahead",
        "run",
        "--sequential",
        "--run-id=a",
        scripts.write(KILLED_IN_A_COMMAND),
    ]
    assert [subprocess.call(command, cwd=tmp_path, stdin=subprocess.DEVNULL) for _ in range(2)] == [-9, 75]
    wait_until(lambda: Client().show("a").state == "parked")
    yield Client()
    Client().cancel_all()


def test_no_attempt_starts_and_no_retry_exists_before_the_run_is_warned(client, monkeypatch):
    rename, seen, warning = Path.rename, [], bequest.warning(client.show("a"))

    def look_and_rename(draft, target):
        with open(Path(run_folder("a"), "lock")) as lock, pytest.raises(BlockingIOError):
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        seen.append(warning in client.record("a").trail)
        return rename(draft, target)

    monkeypatch.setattr(Path, "rename", look_and_rename)
    client.wait(client.retry("a"))
    assert seen == [True]


def test_a_settlement_is_refused_if_a_cancel_has_come_first(client):
    parked = client.show("a")
    client.cancel("a")
    with pytest.raises(Conflict, match="cancelled"):
        client.settle(parked, done=False, force=True)


def test_a_cancel_stops_the_attempt_that_a_settlement_is_starting(client, monkeypatch):
    popen, flock, has_come, cancels = subprocess.Popen, fcntl.flock, Event(), []

    def tell_and_lock(file, how):
        if how == fcntl.LOCK_EX:
            has_come.set()
        flock(file, how)

    def cancel_and_start(*args, **options):
        monkeypatch.setattr(fcntl, "flock", tell_and_lock)
        cancels.append(pool.submit(client.cancel, "a"))
        cancels[0].add_done_callback(lambda _: has_come.set())
        has_come.wait()
        return popen(*args, **options)

    monkeypatch.setattr(subprocess, "Popen", cancel_and_start)
    with ThreadPoolExecutor() as pool:
        client.settle("a", done=False, force=True)
    assert cancels[0].result().state == client.show("a").state == "cancelled"

"""The queue of a real cluster: admission, priorities, cancelling many, and a script that kills its runners."""

import json
import subprocess

import pytest
from support.clusters import running_cluster
from support.scripts import LOOKAHEAD
from support.waiting import wait_until

from lookahead import Client

pytestmark = pytest.mark.clusters

HOLDS_A_SLOT = """
import os, sys, time
from lookahead import tool

@tool(quota="model")
def hold():
    open(os.environ["GO"] + ".held", "w").close()
    while not os.path.exists(os.environ["GO"]):
        time.sleep(0.02)

hold()
"""


@pytest.fixture(scope="module")
def narrow(tmp_path_factory):
    with running_cluster(tmp_path_factory.mktemp("cluster"), "--runners=3", "--gateways=1", "--quota=model=1") as it:
        yield it


def lookahead(cluster, command, *words):
    words = [*LOOKAHEAD, command, "--cluster", cluster.config, *words]
    return subprocess.run(words, capture_output=True, text=True, stdin=subprocess.DEVNULL, timeout=120)


def write(folder, name, source):
    (folder / name).mkdir()
    (folder / name / f"{name}.py").write_text(source)
    return folder / name / f"{name}.py"


def test_a_backlog_stays_queued_lets_others_by_and_is_cancelled_at_once(narrow, tmp_path):
    client, env = Client(narrow.config), {"GO": str(tmp_path / "go")}
    hog = client.pack(write(tmp_path, "hog", HOLDS_A_SLOT))
    runs = [client.submit(hog, [str(number)], env=env, submitter="ann") for number in range(30)]
    wait_until((tmp_path / "go.held").exists)
    done = lookahead(narrow, "submit", "--submitter=bob", "--wait", write(tmp_path, "small", "print('through')"))
    assert done.stdout == "through\n"
    shown = json.loads(lookahead(narrow, "show", "--json", runs[-1]).stdout)
    assert (shown["state"], shown["submitter"]) == ("queued", "ann") and 10 < shown["place"] < 30

    urgent = lookahead(narrow, "submit", "--submitter=ann", "--priority=5", f"--env=GO={env['GO']}", hog.path)
    wait_until(lambda: client.show(urgent.stdout.strip()).state == "running")
    assert lookahead(narrow, "cancel").returncode == 2
    assert lookahead(narrow, "cancel", "--submitter=bob").stdout == "Cancelled 0 runs.\n"
    assert lookahead(narrow, "cancel", "--script=small.py").stdout == "Cancelled 0 runs.\n"
    assert lookahead(narrow, "cancel", *runs[-2:]).stdout == "".join(f"{run}: cancelled\n" for run in runs[-2:])
    assert lookahead(narrow, "cancel", "--submitter=ann", "--script=hog.py").stdout == "Cancelled 29 runs.\n"
    assert not client.list(state="queued") and not client.list(state="running")


def test_a_script_that_kills_its_runner_is_set_aside_after_two_and_its_neighbours_finish(start_cluster, tmp_path):
    cluster = start_cluster("--runners=4", "--gateways=1")
    client, go = Client(cluster.config), tmp_path / "go"
    sleeper = f"import os, time\nprint(flush=True)\nwhile not os.path.exists({str(go)!r}): time.sleep(0.02)"
    killer = """
import sys, time, psutil
for parent in psutil.Process().parents():
    if str(parent.pid) in sys.argv[1:]:  # Only a runner of this test's cluster.
        parent.kill()
time.sleep(600)
"""
    sleeper = client.pack(write(tmp_path, "sleeper", sleeper))
    neighbours = [client.submit(sleeper) for _ in range(4)]
    wait_until(lambda: all(client.logs(run)[0] for run in neighbours))
    result = client.run(write(tmp_path, "killer", killer), [str(node["pid"]) for node in cluster.nodes("runner")])
    assert result.run.state == "failed" and "set aside, because 2 runners died" in result.run.ending.notes["error"]
    assert sum(not node["pid"] for node in cluster.nodes("runner")) == 2
    go.touch()
    assert [client.wait(run).code for run in neighbours] == [0] * 4

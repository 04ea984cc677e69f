"""A run whose commands leave much in its folder resumes with all of it."""

import os
import random
import signal
import subprocess
import sys

import pytest
from support.clusters import primary, running_cluster
from support.scripts import LOOKAHEAD
from support.waiting import wait_until

from lookahead import Client
from lookahead.core.config import load

SCRIPT = '''
import os, subprocess, sys, openai
from lookahead import tool
MAKE = """
import os, random
dice = random.Random(1)
open("large", "wb").write(dice.randbytes(70 << 20))
for n in range(2500):
    os.makedirs(f"repo/{n % 50}", exist_ok=True)
    open(f"repo/{n % 50}/{n}", "wb").write(dice.randbytes(n % 7 * 500))
"""
subprocess.run([sys.executable, "-c", MAKE], check=True)
for command in (
    "echo more >> large; cp -a repo copy; chmod 400 repo/1/1; ln repo/2/2 hard; ln -s large soft",
    "echo one >> repo/3/3",
    "ln repo/4/4 passing; echo two >> passing; rm passing repo/5/5",
    "mv repo/6 moved; echo three > moved/new",
):
    subprocess.run(command, shell=True, check=True)
@tool(prefetch=True)
def ask(text):
    openai.OpenAI().chat.completions.create(model="m", messages=[{"role": "user", "content": text}])
ask(subprocess.check_output("echo almost over", shell=True, text=True))
LIST = "(find * -printf '%p %m %n %l\\\\n'; find * -type f | xargs md5sum) | grep -v main.py | sort | md5sum"
subprocess.run(LIST + "; rm -rf repo copy", shell=True, check=True)
'''


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with running_cluster(tmp_path_factory.mktemp("cluster"), "--runners=3", "--gateways=1") as running:
        yield running


@pytest.fixture
def script(tmp_path):
    (tmp_path / "code").mkdir()
    (path := tmp_path / "code/main.py").write_text(SCRIPT)
    return path


def killed_in_its_call(cluster, sim, script, run, meanwhile=lambda: None):
    client = Client(cluster.config)
    sim.script([{"fault": "hold"}], match="almost over", run=run)
    client.submit(script, run_id=run, env=sim.env(run))
    wait_until(lambda: sim.log(run), 90)
    meanwhile()
    [place] = client.record(run).places.values()
    os.kill(next(node["pid"] for node in cluster.nodes("runner") if node["name"] == place.runner), signal.SIGKILL)
    wait_until(lambda: client.show(run).epoch > 1, 120)
    sim.release()
    return client.wait(run)


def test_a_large_folder_survives_its_runner_and_goes_with_its_run(cluster, sim, script, tmp_path):
    (tmp_path / "plain").mkdir()
    plain = subprocess.check_output([sys.executable, script], cwd=tmp_path / "plain", env=os.environ | sim.env("plain"))
    result = killed_in_its_call(cluster, sim, script, "large")
    assert (result.code, result.stdout) == (0, plain), result

    command = [*LOOKAHEAD, "verify", "--cluster", cluster.config, "large"]
    verdict = subprocess.run(command, capture_output=True, text=True, env=os.environ | sim.env("large"))
    assert "is verified" in verdict.stdout, verdict
    (client := Client(cluster.config)).files("large", tmp_path / "out")
    is_same = (tmp_path / "out/large").read_bytes() == random.Random(1).randbytes(70 << 20) + b"more\n"
    assert is_same

    with primary(load(cluster.config)) as store:
        [(record,)] = store.execute("SELECT sum(length(data)) FROM lookahead.records")
        [(saved,)] = store.execute("SELECT sum(length(data)) FROM lookahead.objects WHERE name NOT LIKE '%/file-%'")
        assert record < 1 << 20 and 73 << 20 < saved < 76 << 20  # Neither the copy nor the append has added much.
        client.delete("large")
        wait_until(lambda: not store.execute("SELECT 1 FROM lookahead.objects LIMIT 1").fetchall(), 120)


def test_a_run_whose_pack_is_damaged_parks(cluster, sim, script):
    def damage():
        with primary(load(cluster.config)) as store:
            store.execute(
                "UPDATE lookahead.objects SET data = 'x' WHERE slice = 1 AND name = "
                "(SELECT object FROM lookahead.packs WHERE run = 'damaged' ORDER BY slices DESC LIMIT 1)"
            )

    result = killed_in_its_call(cluster, sim, script, "damaged", damage)
    assert result.run.state == "parked" and "is missing or damaged" in result.run.ending.park.reason
    assert not result.stdout

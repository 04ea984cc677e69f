"""A repeated submit is the same run, or is refused. It never gives the first run's result for other data."""

import subprocess
import uuid
from contextlib import nullcontext

import pytest

from lookahead import Client
from lookahead.core.api import Conflict

SCRIPT = """
import glob, os
print([open(name).read() for name in glob.glob("*.csv")], os.listdir("inbox"))
open("report.txt", "w").write("new"), os.remove("taken")
"""
ENV = {"CITY": "Oslo", "MAPS_API_KEY": "the first"}


@pytest.fixture
def again(cluster, tmp_path):
    (folder := tmp_path / "job").mkdir()
    (script := folder / "job.py").write_text(SCRIPT)
    client, run = Client(cluster.config), uuid.uuid4().hex

    def submit(change, **env):
        subprocess.run(change, shell=True, cwd=folder, check=True)
        return client.submit(script, run_id=run, env=ENV | env)

    client.wait(submit("mkdir inbox; echo 1 | tee rows.csv report.txt taken prompt > /dev/null"))
    client.files(run, into=folder)
    return submit


@pytest.mark.parametrize(
    ("change", "named"),
    [
        ("echo 2 >> rows.csv", "rows.csv"),
        ("echo 2 > inbox/letter", "inbox/letter"),
        ("echo 2 > prompt", "prompt"),
        ("echo 2 > more.csv", "more.csv"),
        ("rm prompt", "prompt"),
    ],
)
def test_other_data_is_refused(again, change, named):
    with pytest.raises(Conflict, match=f"another {named}:"):
        again(change)


def test_another_variable_is_refused(again):
    with pytest.raises(Conflict, match="CITY"):
        again("true", CITY="Lima")


def test_a_log_a_new_key_new_times_and_the_runs_own_files_are_no_change(again):
    assert again("true") == again("echo submitted > cron.log; touch rows.csv new.csv", MAPS_API_KEY="the second")


@pytest.mark.parametrize(
    ("change", "city", "named"),
    [
        ("echo 2 > prompt", "Oslo", "prompt"),
        ("echo 2 >> letter", "Oslo", "letter"),
        ("true", "Lima", "CITY"),
        ("echo 2 > night.log", "Oslo", None),
    ],
)
def test_a_repeated_batch_is_refused_for_the_same_reasons(cluster, tmp_path, change, city, named):
    (script := tmp_path / "job.py").write_text("import sys; open('report', 'w').write(open(sys.argv[1]).read() * 2)")
    client, name = Client(cluster.config), uuid.uuid4().hex

    def submit(change, city):
        subprocess.run(change, shell=True, cwd=tmp_path, check=True)
        return client.submit_batch(script, each=["letter"], name=name, env={"CITY": city})

    client.wait_batch(submit("echo 1 | tee prompt letter report > /dev/null", "Oslo"))
    client.files(f"{name}.1", into=tmp_path)
    with pytest.raises(Conflict, match=f"{named}:") if named else nullcontext():
        assert submit(change, city) == name

"""A rotation can be killed at any step and run again. It loses no key, and shows no script the new secret."""

import shutil
import subprocess
import sys

from support.clusters import primary, running_cluster
from support.waiting import wait_until

from lookahead import Client
from lookahead.cluster import layout, rotation
from lookahead.core.config import load

DIES_AFTER = """
import os, sys
from lookahead.cluster import control, layout, rotation
from lookahead.core.config import load

module, name = sys.argv[2].split(".")
step = getattr(globals()[module], name)
setattr(globals()[module], name, lambda *args, **options: (step(*args, **options), os._exit(9)))
rotation.rotate_secret(load(sys.argv[1]))
"""
COLLECTS = """
import os, sys, time
print("looking", flush=True)
while not os.path.exists(sys.argv[2]):
    for name in "cluster.toml", "cluster.toml.next":
        os.system(f"cat {sys.argv[1]}/{name} >> {sys.argv[1]}/seen 2> /dev/null")
    time.sleep(0.05)
"""


def kill_a_rotation(cluster, step):
    assert subprocess.run([sys.executable, "-c", DIES_AFTER, cluster.config, step], timeout=240).returncode == 9


def test_a_rotation_that_was_killed_starts_the_nodes_that_ran_before_it(scripts, tmp_path):
    with running_cluster(tmp_path / "cluster", "--gateways=1", "--runners=2") as cluster:
        cluster.command("stop", "runner2")
        Client(cluster.config).run(scripts.write("print('kept')"), run_id="before")
        for step in "rotation._change_password", "layout.adopt_secret":
            old = load(cluster.config).secret
            kill_a_rotation(cluster, step)
            cluster.command("rotate-secret")
            assert [node["name"] for node in cluster.nodes() if not node["pid"]] == ["runner2"], step
            assert load(cluster.config).secret != old
            assert Client(cluster.config).logs("before")[0] == b"kept\n"


def test_standbys_that_lost_their_connection_as_the_password_changed_are_let_in_again(tmp_path):
    with running_cluster(tmp_path / "cluster", "--gateways=1", "--runners=0") as cluster:
        cluster.command("stop", "gateway1")
        standbys = [node["name"] for node in cluster.nodes("store") if not node["primary"]]
        config = load(cluster.config)
        with primary(config) as store:
            cluster.command("stop", *standbys)
            rotation._set_password(store, staged := layout.stage_secret(config))
        cluster.command("rotate-secret")
        assert load(cluster.config).secret == staged.secret
        cluster.command("up")


def test_what_a_failed_rotation_left_does_not_undo_one_on_another_machine(tmp_path):
    here = layout.create(tmp_path / "here")
    shutil.copytree(tmp_path / "here", tmp_path / "there")
    layout.stage_secret(here)
    there = layout.adopt_secret(layout.stage_secret(load(tmp_path / "there")))
    shutil.copy(there.path, here.path)
    last = layout.adopt_secret(layout.stage_secret(load(here.path)))
    assert last.data_keys("records")[:-1] == there.data_keys("records")


def test_a_script_does_not_see_the_new_secret_in_a_folder_that_it_can_write(scripts, tmp_path):
    (folder := tmp_path / "cluster").mkdir()
    with running_cluster(folder, "--gateways=1", "--runners=1", "--trust-scripts") as cluster:
        layout.stage_secret(load(cluster.config))  # As a rotation leaves it that was cut short.
        Client(cluster.config).submit(scripts.write(COLLECTS), [str(folder), str(tmp_path / "end")], run_id="r")
        wait_until((folder / "seen").exists)
        cluster.command("rotate-secret")
        (tmp_path / "end").touch()
        assert (folder / "seen").read_text() == ""

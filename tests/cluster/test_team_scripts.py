"""Inside its walls, a team's script still looks ahead, keeps its children to the quota, and resumes."""

import os
import signal
import uuid

import pytest
from support.clusters import primary, running_cluster
from support.scripts import TOOLS
from support.teams import Team
from support.waiting import wait_until

from lookahead.cluster import layout
from lookahead.core import learning
from lookahead.core.config import load


@pytest.fixture(scope="module")
def shared(tmp_path_factory):
    (folder := tmp_path_factory.mktemp("shared")).chmod(0o777)
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("LOOKAHEAD_SHARED_FOLDERS", str(folder))
        yield folder


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, shared):
    flags = "--runners=1", "--gateways=1", "--quota=model=50", "--quota=single=1"
    with running_cluster(tmp_path_factory.mktemp("in use"), *flags) as running:
        yield running


@pytest.fixture(scope="module")
def client(cluster):
    return Team(cluster, "red").client


@pytest.fixture
def held(client, scripts):
    """Runs a script, and does something once so many of its calls of `ask` are waiting together."""

    def run(source, calls, meanwhile=lambda: None):
        key = uuid.uuid4().hex
        scripts.write(TOOLS.read_text(), TOOLS.name)
        scripts.sim.script(["hold"] * calls, tool="ask", run=key)
        client.submit(scripts.write(source), env=scripts.sim.env(key), run_id=key)
        try:
            scripts.sim.wait_for(lambda log: len(log) == calls, key)
            meanwhile()
        finally:
            scripts.sim.release()
        return client.wait(key)

    return run


def replace_runner(cluster):
    os.kill(cluster.nodes("runner")[0]["pid"], signal.SIGKILL)
    cluster.command("start", "runner1")


def test_its_calls_overlap_and_it_cannot_see_a_cluster_toml_that_is_replaced(cluster, held):
    source = f"""
        import os
        from agent_tools import ask
        for word in "abc":
            ask(word)
        print(os.path.exists("{cluster.config}"))
    """
    assert held(source, 3, lambda: layout.remove_nodes(load(cluster.dir), [])).stdout == b"False\n"


def test_what_its_run_has_taught_is_kept_in_the_store_for_its_team(cluster, held):
    source = """
        from agent_tools import ask
        for word in "abcdefg":
            if not ask(word):
                print(word)
    """
    assert held(source, 7).code == 0
    with primary(load(cluster.dir)) as store:

        def widths():
            rows = store.execute("SELECT team, known FROM programs")
            return [(team, learning.unpack(known).calls) for team, known in rows]

        wait_until(lambda: ("red", {"model": 7}) in widths(), 120)


def test_its_forks_and_programs_get_slots(client, scripts):
    source = """
        import multiprocessing, os, subprocess, sys, time
        from lookahead import tool

        @tool(prefetch=True, quota="single")
        def alone(number):
            os.mkdir("/tmp/busy")
            time.sleep(0.2)
            os.rmdir("/tmp/busy")
            return number

        if sys.argv[1:]:
            sys.exit(alone(7))
        with multiprocessing.get_context("fork").Pool(3) as pool:
            print(pool.map(alone, range(3)))
        print([child.wait() for child in [subprocess.Popen([sys.executable, __file__, "child"]) for _ in range(3)]])
    """
    assert client.run(scripts.write(source)).stdout == b"[0, 1, 2]\n[7, 7, 7]\n"


@pytest.mark.parametrize("place", ["made", "/tmp/made"])
def test_it_resumes_with_the_files_that_a_command_had_left(cluster, held, place):
    source = f"""
        import os, pathlib
        from agent_tools import ask
        os.system("true")
        pathlib.Path("/tmp/note").write_text("own")
        os.system("printf command > {place}; rm $(mktemp)")
        ask("wait")
        print(open("/tmp/note").read(), open("{place}").read())
    """
    result = held(source, 1, lambda: replace_runner(cluster))
    assert (result.code, result.stdout) == (0, b"own command\n"), result.stderr


def test_it_resumes_with_a_database_in_tmp(cluster, held):
    source = """
        import os, sqlite3
        from agent_tools import ask
        sqlite3.connect("/tmp/first").executescript("create table t as select 1 as n").connection.close()
        os.system("cp /tmp/first /tmp/rows")
        (db := sqlite3.connect("/tmp/rows")).executescript("insert into t values (2)")
        ask("wait")
        print(*db.execute("select n from t"))
    """
    result = held(source, 1, lambda: replace_runner(cluster))
    assert (result.code, result.stdout) == (0, b"(1,) (2,)\n"), result.stderr


def test_it_resumes_with_a_shared_file_open_if_its_last_runner_is_known_to_be_dead(cluster, held, shared):
    source = f"""
        from agent_tools import ask
        with open("{shared}/report", "w", buffering=1) as report:
            print("before", file=report)
            ask("wait")
            print("after", file=report)
    """
    result = held(source, 1, lambda: replace_runner(cluster))
    assert (result.code, (shared / "report").read_text()) == (0, "before\nafter\n"), result.stderr


def test_a_message_that_no_store_could_save_ends_only_its_own_run(client, scripts):
    source = """
        import gc
        from lookahead.core.messages import Park
        from lookahead.script.link import Link
        gc.unfreeze()
        next(each for each in gc.get_objects() if type(each) is Link).send(Park(5, None, 7))
    """
    run = client.submit(scripts.write(source))
    client.wait(run)
    assert client.show(run).state == "failed" and "malformed Park" in repr(client.show(run))

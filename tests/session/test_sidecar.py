"""The sidecar's life, under `lookahead run`."""

import fcntl
import resource
import signal
from concurrent.futures import ThreadPoolExecutor

from support.waiting import wait_until


def is_gone(scripts, run_id):
    """The script and its sidecar both hold the run's lock."""
    with open(scripts.state_now / "runs" / run_id / "lock") as lock:
        try:
            fcntl.flock(lock, fcntl.LOCK_SH | fcntl.LOCK_NB)
        except BlockingIOError:
            return False
    return True


def test_it_hangs_up_and_goes_when_the_script_is_killed(scripts, start_sim):
    scripts.sim = sim = start_sim()
    sim.script(["hold"])
    path = scripts.write("""
        from agent_tools import ask
        ask("one")
    """)
    process = scripts.start("run", "--run-id", "r", "--quota", "model=2", path)
    sim.wait_for(len)
    process.send_signal(signal.SIGKILL)
    process.communicate(timeout=30)
    wait_until(lambda: is_gone(scripts, "r"))
    assert sim.stats()["cancelled"] == 1
    assert not (scripts.state / "runs" / "r" / "sidecar.log").read_text()


def test_it_stays_to_save_a_side_effect_without_holding_the_pipes(scripts, start_sim):
    scripts.sim = sim = start_sim()
    sim.script(["hold"])
    path = scripts.write("""
        import os, urllib.request
        body = b'{"path": "a", "text": "four"}'
        print(urllib.request.urlopen(os.environ["AGENT_URL"] + "/tools/write_file", body).read())
    """)
    process = scripts.start("run", "--run-id", "r", path)
    sim.wait_for(len)
    process.send_signal(signal.SIGKILL)
    process.communicate(timeout=30)
    assert not is_gone(scripts, "r")
    sim.release()
    resumed = scripts.ahead(path, options=["--run-id", "r"])
    assert (resumed.code, resumed.stdout, len(sim.log())) == (0, "b'4'\n", 1), resumed.stderr


def test_many_runs_share_one_state_folder(scripts):
    path = scripts.write("""
        from agent_tools import ask, notify
        notify("c", ask("one"))
        print("done")
    """)
    with ThreadPoolExecutor(6) as pool:
        outcomes = list(pool.map(lambda _: scripts.ahead(path), range(6)))
    assert [(outcome.code, outcome.stdout, outcome.stderr) for outcome in outcomes] == [(0, "done\n", "")] * 6


def test_a_record_that_cannot_be_opened_parks_the_run_and_says_why(scripts):
    (scripts.state / "runs" / "r" / "record.db").mkdir(parents=True)
    path = scripts.write("from agent_tools import ask; ask('one')")
    outcome = scripts.ahead(path, options=["--run-id", "r", "--quota", "model=1"])  # So the read needs the sidecar.
    assert outcome.code == 75 and "LOOKAHEAD_STATE" in outcome.stderr, outcome.stderr


def test_a_store_that_fills_up_parks_the_run_and_a_resume_finishes_it(scripts):
    path = scripts.write("from agent_tools import ask; print(len(ask('large', reply='<bytes 3000000>')))")
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 20, limits[1]))
    try:
        process = scripts.start("run", "--run-id", "r", path)
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    stdout, stderr = process.communicate(timeout=60)
    assert (process.returncode, stdout) == (75, "") and "cannot be saved" in stderr
    resumed = scripts.ahead(path, options=["--run-id", "r"])
    assert resumed.stdout == "3000000\n", resumed.stderr


def test_it_reads_the_last_words_of_a_script_that_it_can_no_longer_write_to(scripts):
    late = scripts.write("""
        import socket
        from lookahead.core.messages import Began, Call, Exit
        from lookahead.core.settings import Settings
        from lookahead.core.wire import pack
        from lookahead.local.sidecar import serve

        script, sidecar = socket.socketpair()
        script.sendall(pack(Exit(3, {})))
        script.close()
        serve(sidecar.detach(), Settings("r"), "a.py", (), heard=pack(Began(Call("ask", None, "a.py:1"), False)))
    """)
    assert scripts.plain(late)[:3] == (0, "", "")
    assert '"state": "finished", "exit_code": 3' in scripts.cli("show", "r", "--json").stdout

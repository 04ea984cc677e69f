"""The commands that manage runs, on this machine and on a cluster alike."""

import json
import os
import signal
import subprocess
import uuid

import psutil
import pytest
from support.waiting import wait_until

from lookahead import Client

GATED = """
    import os, sys, time
    print("started é", flush=True)
    open(os.environ["PID"], "w").write(str(os.getpid()))
    while not os.path.exists(os.environ["GO"]):
        time.sleep(0.02)
    print("ended")
    print("a remark", file=sys.stderr)
    sys.exit(4)
"""
DIES_IN_A_SIDE_EFFECT = """
    import os
    from lookahead import tool

    @tool
    def pay():
        with open(os.environ["LEDGER"], "a") as ledger:
            ledger.write("paid\\n")
        if not os.path.exists(os.environ["GO"]):
            os.kill(os.getpid(), 9)
        return "receipt 2"

    print("paying", flush=True)
    print(pay())
"""


class Place:
    def __init__(self, scripts, cluster, folder):
        self.scripts, self.run = scripts, uuid.uuid4().hex
        self.flags = ["--cluster", cluster.config] if cluster else []
        self.go, self.pid, self.ledger = folder / "go", folder / "pid", folder / "ledger"
        self.env = {"GO": str(self.go), "PID": str(self.pid), "LEDGER": str(self.ledger)}

    def start(self, source, *args):
        command = ["submit", *self.flags, "--wait", *(f"--env={name}" for name in self.env)] if self.flags else ["run"]
        return self.scripts.start(*command, "--run-id", self.run, self.scripts.write(source), *args, env=self.env)

    def park(self):
        if self.flags:
            assert self.start(DIES_IN_A_SIDE_EFFECT).wait() == 75
        else:
            assert [self.start(DIES_IN_A_SIDE_EFFECT).wait() for _ in range(2)] == [-signal.SIGKILL, 75]

    def ask(self, command, *words):
        return self.scripts.cli(command, *self.flags, *words, env=self.env)

    def json(self, command, *words):
        outcome = self.ask(command, "--json", *words)
        assert outcome.code == 0, outcome.stderr
        return json.loads(outcome.stdout)

    def script(self):
        return psutil.Process(int(wait_until(lambda: self.pid.exists() and self.pid.read_text())))


@pytest.fixture(params=["local", "cluster"])
def place(request, scripts, tmp_path):
    place = Place(scripts, request.getfixturevalue("cluster") if request.param == "cluster" else None, tmp_path)
    yield place
    place.go.touch()


def test_a_run_is_listed_shown_and_followed(place):
    place.start(GATED, "[bold]\x1b[2J")
    place.script()
    wait_until(lambda: place.run in [run["id"] for run in place.json("list", "--state", "running")])
    following = place.scripts.start("logs", *place.flags, "-f", place.run)
    assert following.stdout.readline() == "started é\n"
    assert place.ask("logs", place.run).stdout == "started é\n"
    place.go.touch()
    assert (following.communicate(), following.returncode) == (("ended\n", "a remark\n"), 0)

    shown = place.json("show", place.run)
    assert (shown["state"], shown["exit_code"], shown["attempts"]) == ("finished", 4, 1)
    assert shown["args"] == ["[bold]\x1b[2J"] and shown["script"].endswith("script.py")
    for text in (place.ask("list").stdout, place.ask("show", place.run).stdout):
        assert place.run in text and "finished" in text and r"[bold]\x1b[2J" in text
    lines = [json.loads(line) for line in place.ask("logs", "-f", "--json", place.run).stdout.splitlines()]
    assert "".join(line["text"] for line in lines[:-1] if line["stream"] == "stdout") == "started é\nended\n"
    assert lines[-1]["exit_code"] == 4
    for command in ("cancel", "resume"):
        refused = place.ask(command, place.run)
        assert refused.code == 2 and "finished" in refused.stderr


def test_a_cancelled_run_stops_and_can_be_resumed(place):
    waiting = place.start(GATED)
    script = place.script()
    wait_until(lambda: place.ask("logs", place.run).stdout)
    assert place.json("cancel", place.run)["state"] == "cancelled"
    assert waiting.wait() == (130 if place.flags else -signal.SIGKILL)
    wait_until(lambda: not script.is_running())
    place.go.touch()
    resumed = place.ask("resume", "--wait", place.run)
    assert (resumed.code, resumed.stdout) == (4, "started é\nended\n"), resumed.stderr
    assert place.json("show", place.run)["attempts"] == 2


def test_a_local_run_is_resumed_after_ctrl_c(scripts, tmp_path):
    place = Place(scripts, None, tmp_path)
    running = place.start(GATED)
    place.script().send_signal(signal.SIGINT)
    assert running.wait() == -signal.SIGINT
    assert [run["id"] for run in place.json("list", "--state", "interrupted")] == [place.run]
    place.go.touch()
    resumed = place.ask("resume", "--wait", place.run)
    assert (resumed.code, resumed.stdout) == (4, "started é\nended\n"), resumed.stderr


@pytest.mark.parametrize(
    ("words", "remedy"),
    [
        (["my agent.py"], "lookahead run 'my agent.py'"),
        (["sumbit", "agent.py"], "did you mean submit?"),
        (["submit", "--quota", "model=4", "agent.py"], "lookahead cluster up"),
        (["run", "--cluster", "c", "agent.py"], "lookahead submit"),
    ],
)
def test_a_wrong_command_line_gets_its_remedy(scripts, words, remedy):
    outcome = scripts.cli(*words)
    assert outcome.code == 2 and remedy in outcome.stderr


def test_cluster_commands_that_would_do_nothing_are_refused(scripts, tmp_path):
    def refusal(*words):
        outcome = scripts.cli("cluster", *words, "--dir", tmp_path / "new")
        assert outcome.code == 2
        return outcome.stderr

    assert "did you mean model?" in refusal("init", "--quota=model=4", "--cancellable=modle")
    scripts.cli("cluster", "init", "--host=runner1=192.0.2.1", "--dir", tmp_path / "new")
    assert "stop it there" in refusal("stop", "runner1")
    assert "lookahead cluster up" in refusal("restart")


def test_a_new_cluster_is_kept_out_of_git_and_found_by_its_variable(scripts, tmp_path):
    named = {"LOOKAHEAD_CLUSTER": str(tmp_path / "new" / "cluster.toml")}
    assert scripts.cli("cluster", "init", env=named).code == 0
    assert "/cluster.toml" in (tmp_path / "new" / ".gitignore").read_text().split()
    assert "gateway1" in scripts.cli("cluster", "ps", env=named).stdout
    assert scripts.cli("cluster", "init", "--dir", scripts.folder).code == 0
    assert not (scripts.folder / ".gitignore").exists()


@pytest.mark.parametrize(
    ("words", "printed", "payments"),
    [(["--done", "--value", '"receipt 1"'], "receipt 1", 1), (["--not-done"], "receipt 2", 2)],
)
def test_a_parked_run_goes_on_as_it_is_settled(place, words, printed, payments):
    place.park()
    shown = place.json("show", place.run)
    assert shown["state"] == "parked" and shown["unknown_call"] and "script.py:" in shown["line"]
    assert "lookahead settle" in place.ask("show", place.run).stdout
    assert "lookahead settle" in place.ask("resume", place.run).stderr
    assert "--done" in place.ask("settle", place.run).stderr
    place.go.touch()
    settled = place.ask("settle", "--wait", *words, place.run)
    assert (settled.code, settled.stdout) == (0, f"paying\n{printed}\n"), settled.stderr
    assert place.ledger.read_text() == "paid\n" * payments
    assert "not parked" in place.ask("settle", "--done", place.run).stderr


@pytest.mark.parametrize("command", ["show", "logs", "cancel", "resume"])
def test_an_unknown_run_is_named(place, command):
    outcome = place.ask(command, "../no such'run")
    assert outcome.code == 2 and "there is no run ../no such'run" in outcome.stderr


def test_submit_gives_the_bytes_and_the_code_that_python_would(scripts, cluster):
    source = """
        import os, sys, helper
        print(sys.argv, sys.stdin.read(), helper.TEXT, os.environ["A"], os.environ["B"], "C" in os.environ, flush=True)
        sys.stdout.buffer.write(bytes(range(256)) * 20_000)
        raise KeyError("lost")
    """
    script = scripts.write(source, "mes scénarios/été 1.py")
    scripts.write("TEXT = 'helped'", "mes scénarios/helper.py")
    options = ["--cluster", cluster.config, "--wait", "--env", "A", "--env", "B=x=y", "--env", "C"]
    how = {"cwd": script.parent, "text": False, "stdin": b"typed"}
    plain = scripts.plain(script.name, "--wait", "a b", env={"A": "1", "B": "x=y"}, **how)
    submitted = scripts.cli("submit", *options, script.name, "--wait", "a b", env={"A": "1"}, **how)
    assert (submitted.code, submitted.stdout) == (1, plain.stdout)
    assert submitted.stderr.endswith(b"KeyError: 'lost'\n") and submitted.stderr.count(b"File") == 1


def test_submit_leaves_alone_input_that_the_script_does_not_read(scripts, cluster):
    process = scripts.start("submit", "--cluster", cluster.config, "--wait", scripts.write("print('hi')"))
    assert process.wait(120) == 0  # Its standard input is still open.


def test_the_same_id_is_the_same_run_and_other_code_is_refused(scripts, cluster, tmp_path):
    script, run = scripts.write(f"open({str(tmp_path / 'count')!r}, 'a').write('x'); print('hi')"), uuid.uuid4().hex
    command = ["submit", "--cluster", cluster.config, "--run-id", run]
    assert scripts.cli(*command, script).stdout == f"{run}\n"
    scripts.write("notes", "new.txt")
    assert scripts.cli(*command, "--wait", script).stdout == "hi\n"
    assert (tmp_path / "count").read_text() == "x"
    refused = scripts.cli(*command, scripts.write("print('changed')"))
    assert refused.code == 2 and "--run-id" in refused.stderr


def test_ctrl_c_leaves_the_run_going(scripts, cluster, tmp_path):
    place = Place(scripts, cluster, tmp_path)
    waiting = place.start(GATED)
    assert waiting.stdout.readline() == "started é\n"
    os.kill(waiting.pid, signal.SIGINT)
    assert "the run goes on" in waiting.communicate()[1] and waiting.returncode == 130
    place.go.touch()
    assert Client(cluster.config).wait(place.run)[1:] == (4, "started é\nended\n".encode(), b"a remark\n")


def test_a_run_that_cannot_start_fails_with_the_reason(scripts, cluster):
    outcome = scripts.submit(cluster, scripts.write('# /// script\n# requires-python = "<3"\n# ///\n'))
    assert outcome.code == 70 and "requires Python <3" in outcome.stderr


@pytest.mark.parametrize(
    ("listed", "reason"), [("[", "block is not valid"), ('["greeting"]', "could not be installed")]
)
def test_dependencies_that_cannot_be_had_are_tried_once(scripts, cluster, listed, reason):
    run, script = uuid.uuid4().hex, scripts.write(f"# /// script\n# dependencies = {listed}\n# ///\n")
    outcome = scripts.submit(cluster, script, options=["--run-id", run], env={"UV_OFFLINE": "1", "UV_NO_CACHE": "1"})
    assert outcome.code == 70 and reason in outcome.stderr
    assert Client(cluster.config).show(run).epoch == 1


def test_options_and_the_settings_file_reach_the_run(scripts, cluster, tmp_path):
    scripts.write('prefetch = ["POST */a"]\nmax_waste = 0.5', "lookahead.toml")
    run, script = uuid.uuid4().hex, scripts.write("import time; time.sleep(600)")
    options = ["--run-id", run, "--sequential", "--prefetch", "GET */b", "--time-limit", "0.3s", "--memory-limit", "1G"]
    outcome = scripts.submit(cluster, script, "arg", options=options)
    assert outcome.code == 124 and "time limit of 0.3 s" in outcome.stderr
    path, args, settings = Client(cluster.config).checkout(run, tmp_path / "pinned")
    assert (tmp_path / "pinned/script.py").samefile(path) and args == ("arg",)
    assert (settings.sequential, settings.routes, settings.max_waste) == (True, ("POST */a", "GET */b"), 0.5)


@pytest.mark.parametrize(
    ("options", "message"),
    [
        (["--memory-limit", "512"], "such as 512M"),
        (["--time-limit", "0"], "more than 0"),
        (["--max-waste", "lots"], "--max-waste takes a share"),
        (["--env", "=x"], "cannot be empty"),
        (["--run-id", "a\nb"], "printable"),
    ],
)
def test_a_wrong_option_names_the_remedy(scripts, cluster, options, message):
    outcome = scripts.submit(cluster, scripts.write(""), options=options)
    assert outcome.code == 2 and message in outcome.stderr


def test_the_clusters_own_files_are_not_shipped(cluster, scripts):
    (scripts.folder / "cluster").symlink_to(cluster.dir)
    client = Client(cluster.config)
    assert client.run(scripts.write("import os; print(os.listdir())")).stdout == b"['script.py']\n"


def test_calls_that_run_in_order_without_http_are_in_every_report(place, tmp_path):
    source = """
        import subprocess, time
        from lookahead import tool

        @tool(prefetch=True)
        def look():
            subprocess.run(["sleep", "0.06"])

        @tool
        def act():
            time.sleep(0.06)

        look()
        act()
    """
    assert place.start(source).wait() == 0
    assert place.ask("logs", "-f", place.run).code == 0  # Until the record is closed.
    assert place.json("show", place.run)["calls"] == {"needed": 2}
    report = place.json("explain", place.run)
    assert report["calls"] == 2 and report["seconds"] >= 0.12
    assert [finding["source"] for finding in report["findings"] if finding["kind"] == "effect"] == ["act()"]
    events = json.loads(place.ask("timeline", "--format=perfetto", place.run).stdout)["traceEvents"]
    slices = {event["cat"]: event for event in events if event["ph"] == "X"}
    assert (slices["needed"]["name"], slices["effect"]["name"]) == ("look", "act")
    assert min(slices["needed"]["dur"], slices["effect"]["dur"]) >= 59_000
    assert "act at script.py:13" in place.ask("timeline", place.run).stdout


def test_a_run_past_its_limit_is_shown_as_finished_with_the_reason(place):
    command = ["submit", *place.flags, "--wait"] if place.flags else ["run"]
    script = place.scripts.write("import time; held = b'x' * (300 << 20); time.sleep(600)")
    assert place.scripts.cli(*command, "--run-id", place.run, "--memory-limit=200M", script).code == 137
    assert "memory limit of 200 MiB" in place.ask("logs", "-f", place.run).stderr
    shown = place.json("show", place.run)
    assert (shown["state"], shown["exit_code"]) == ("finished", 137)


def test_a_run_can_be_cancelled_before_its_helper_has_started(scripts):
    script, core = scripts.write("import os; os.write(1, b'up\\n')\nwhile True: pass"), min(os.sched_getaffinity(0))
    process = scripts.start("run", "--run-id", "r", script, preexec_fn=lambda: os.sched_setaffinity(0, [core]))
    assert process.stdout.readline() == "up\n"
    assert [run["state"] for run in json.loads(scripts.cli("list", "--json").stdout)] == ["running"]
    assert scripts.cli("cancel", "r").code == 0 and process.wait() == -signal.SIGKILL


def test_cancel_kills_no_process_for_a_run_in_another_container(scripts):
    process = scripts.start("run", "--run-id", "r", scripts.write("print('up', flush=True)\ninput()"))
    assert process.stdout.readline() == "up\n"
    lock = scripts.state / "runs/r/lock"
    lock.write_text(lock.read_text().replace("pid:[", "pid:[9"))  # The id now stands for a bystander.
    outcome = scripts.cli("cancel", "r")
    assert outcome.code == 2 and "container" in outcome.stderr
    assert json.loads(scripts.cli("show", "r", "--json").stdout)["state"] == "running"
    process.communicate("\n")
    assert process.returncode == 0


def test_a_run_in_another_container_does_not_spare_the_others(scripts):
    script, processes = scripts.write("print('up', flush=True)\ninput()"), {}
    for run in "abc":
        processes[run] = scripts.start("run", "--run-id", run, script)
        assert processes[run].stdout.readline() == "up\n"
    lock = scripts.state / "runs/b/lock"
    lock.write_text(lock.read_text().replace("pid:[", "pid:[9"))
    outcome = scripts.cli("cancel", "--state", "running")
    assert outcome.code == 2 and "run b" in outcome.stderr
    assert [processes[run].wait(60) for run in "ac"] == [-signal.SIGKILL] * 2
    processes["b"].communicate("\n")


def test_a_damaged_record_is_named_with_the_remedy(scripts):
    scripts.ahead(scripts.write("pass"), options=["--run-id", "r"])
    assert scripts.cli("logs", "-f", "r").code == 0
    (scripts.state / "runs/r/record.db").write_text("junk")
    outcome = scripts.cli("show", "r")
    assert outcome.code == 2 and "record.db" in outcome.stderr and "delete its folder" in outcome.stderr


def test_a_local_log_that_is_cut_short_says_so(scripts):
    script = scripts.write("for _ in range(65): print('x' * (1 << 20))")
    assert scripts.start("run", "--run-id", "r", script, stdout=subprocess.DEVNULL).wait() == 0
    assert "only the first 64 MiB of standard output" in scripts.cli("logs", "r").stderr


@pytest.mark.parametrize(("option", "hint"), [("prefech", "did you mean prefetch="), ("cache", "its options are")])
def test_a_misspelt_mark_names_the_remedy(scripts, option, hint):
    assert hint in scripts.ahead(scripts.write(f"from lookahead import tool\ntool({option}=True)")).stderr


def test_a_run_that_ends_by_a_sudden_exit_with_0_has_finished(scripts):
    script = scripts.write("import os\nprint('done', flush=True), os._exit(0)")
    for _ in "run", "replayed":
        assert scripts.ahead(script, options=["--run-id", "r"]).stdout == "done\n"
        wait_until(lambda: json.loads(scripts.cli("show", "--json", "r").stdout)["state"] == "finished")

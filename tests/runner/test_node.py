"""A real runner and its scripts, under a gateway that the test plays."""

import asyncio
import os
import re
import signal
import uuid
from contextlib import suppress
from pathlib import Path
from types import SimpleNamespace

import psutil
import pytest
from support.stand_in_gateway import StandInGateway
from support.waiting import until

from lookahead.core.handover import Strays
from lookahead.core.messages import Exit, Granted, Need, Output, Park, Plan, Put, Trail
from lookahead.core.nodes import Beat, Ended, Fetch, Hello, Outcome, Revoke, receipt_for
from lookahead.runner.node import Link

FAMILY = """
    import os, subprocess, time
    child = subprocess.Popen(["sleep", "600"])
    orphan = subprocess.check_output("setsid sleep 600 >/dev/null & echo $!", shell=True)
    print(os.getpid(), child.pid, int(orphan))
    time.sleep(600)
"""
LARGE = "import time; held = b'x' * (300 << 20); time.sleep(600)"
WAITS_FOR_FILE = """
    import os, time
    print("started")
    while not os.path.exists(os.environ["GO"]):
        time.sleep(0.02)
    print("done")
"""


def states(processes):
    found = set()
    for process in processes:
        try:
            found.add(process.status() if process.is_running() else "zombie")
        except psutil.NoSuchProcess:
            found.add("zombie")
    return found


async def family_of(attempt):
    return [psutil.Process(int(pid)) for pid in (await attempt.line()).split()]


async def all_gone(processes):
    await until(lambda: states(processes) == {"zombie"})


async def test_a_script_gets_its_arguments_input_environment_and_a_fresh_folder(gateway):
    source = """
        import os, sys
        print(sys.argv[1:], sys.stdin.read(), os.environ["GIVEN"], os.environ["FROM_RUNNER"], sorted(os.listdir()))
        open("left-over", "w").close()
        open(os.environ["WHERE"], "w").write(os.getcwd())
        print("to stderr", file=sys.stderr)
        sys.exit(3)
    """
    env = {"GIVEN": "x=y", "WHERE": str(gateway.root / "where")}
    for _ in range(2):
        attempt = gateway.start(source, {"data.txt": ""}, args=("a b", "é"), stdin=b"typed", env=env)
        assert (await attempt.end()).code == 3
        assert attempt.text() == "['a b', 'é'] typed x=y yes ['data.txt', 'script.py']\n"
        assert attempt.text(2) == "to stderr\n"
    assert len(gateway.messages[Fetch]) == 1
    await until(lambda: not os.path.exists(os.path.dirname((gateway.root / "where").read_text())))


async def test_a_script_sees_neither_the_secret_nor_another_runs_variables(gateway):
    source = "import httpx, os; print(os.environ, open('/proc/self/environ').read())"
    assert "first-key" in await gateway.start(source, env={"OPENAI_API_KEY": "first-key"}).output()
    second = await gateway.start(source).output()
    assert "first-key" not in second and "a-secret" not in second


async def test_an_idle_runner_is_one_process(gateway):
    assert psutil.Process(gateway.runner.pid).children() == []


@pytest.mark.parametrize(
    "how", ["runner killed", "group killed", "keeper killed", "revoked", "reassigned", "connection lost"]
)
async def test_no_process_outlives_its_attempt(gateway, how):
    attempt = gateway.start(FAMILY)
    processes = await family_of(attempt)
    if how == "runner killed":
        processes += psutil.Process(gateway.runner.pid).children(recursive=True)
        gateway.runner.kill()
    elif how == "group killed":
        os.killpg(gateway.runner.pid, signal.SIGKILL)
    elif how == "keeper killed":
        orphan = processes.pop()  # It has left the script's group.
        processes[0].parent().kill(), orphan.kill()
    elif how == "revoked":
        gateway.channel.send(Revoke(attempt.assign.run, 1))
    elif how == "reassigned":
        assert await gateway.start("print('again')", run=attempt.assign.run, epoch=2).output() == "again\n"
    else:
        gateway.channel.abort()
        [strays, *_] = await gateway.until(lambda: gateway.messages[Strays])
        assert strays.scripts == ((attempt.assign.run, 1, 1),) and all(process.is_running() for process in processes)
        gateway.channel.send(Revoke(attempt.assign.run, 1))
    await all_gone(processes)
    assert not attempt.of(Exit)


async def test_what_a_script_leaves_running_ends_with_it(gateway):
    output = await gateway.start("import subprocess; print(subprocess.Popen(['sleep', '600']).pid)").output()
    await until(lambda: not psutil.pid_exists(int(output)))


@pytest.mark.parametrize("send", ["os.killpg(0, 15)", "os.killpg(os.getpgid(helper.pid), 15)", "os.system('kill 0')"])
async def test_a_signal_that_a_script_sends_to_its_group_reaches_only_its_own_processes(gateway, tmp_path, send):
    bystander = gateway.start(WAITS_FOR_FILE, env={"GO": str(tmp_path / "go")})
    await bystander.line()
    source = f"""
        import os, signal, subprocess
        helper = subprocess.Popen(["sleep", "600"])
        signal.signal(signal.SIGTERM, signal.SIG_IGN)
        {send}
        print(helper.wait())
    """
    assert await gateway.start(source).output() == "-15\n"
    (tmp_path / "go").touch()
    assert await bystander.output() == "started\ndone\n"
    assert await gateway.start("print('next')").output() == "next\n"


async def test_a_script_and_its_child_can_start_sessions(gateway):
    source = """
        import os, subprocess
        earlier = subprocess.Popen(["sleep", "600"])
        os.setsid()
        child = subprocess.Popen(["sleep", "600"], preexec_fn=os.setsid)
        print(os.getsid(0) == os.getpgrp() == os.getpid(), os.getsid(child.pid) == child.pid)
    """
    assert await gateway.start(source).output() == "True True\n"


async def test_a_command_that_sets_the_terminal_does_not_stop_its_script(tmp_path):
    source = "import os; os.system('stty -echo </dev/tty'); print('done')"
    ours, theirs = os.openpty()
    with open(ours), open(theirs):
        async with StandInGateway(tmp_path, terminal=theirs) as gateway:
            assert psutil.Process(gateway.runner.pid).terminal()
            assert await gateway.start(source).output() == "done\n"


# The signal stops each thread only when it next runs.
STOP_PARENT = "kill -STOP $PPID; while grep -q '^State:.[^TtZ]' /proc/$PPID/task/*/status; do sleep 0.01; done; "


async def test_a_commands_last_output_outlives_the_script_that_it_kills(gateway):
    attempt = gateway.start(f"import os; os.system({STOP_PARENT + 'echo result; kill -9 0'!r})")
    await attempt.end()
    assert attempt.text() == "result\n"


async def test_so_do_the_errors_of_one_that_it_went_on_beside(gateway):
    command = f"read line; {STOP_PARENT}seq 5000 >&2; kill -9 $PPID"
    attempt = gateway.start(f"import subprocess; subprocess.Popen({command!r}, shell=True, stdin=-1).communicate(b'x')")
    await attempt.end()
    assert attempt.text(2).split() == [str(number + 1) for number in range(5000)]


async def test_a_write_to_standard_error_is_not_passed_on_without_its_count(gateway):
    """The script dies between the two, so a resume will make that write again."""
    attempt = gateway.start("""
import os, posix
from lookahead.record import facts
os.write(2, b"same\\n"), posix.write(2, b"not counted\\n")
facts.Facts.note = lambda *_: (posix.write(2, b"nor this\\n"), posix.kill(os.getpid(), 9))
os.write(2, b"same\\n")
""")
    await attempt.end()
    assert attempt.text(2) == "same\nnot counted\nnor this\n"


async def test_a_script_that_kills_its_group_is_blamed_and_its_runner_goes_on(gateway):
    assert (await gateway.start("import os; os.killpg(0, 9)").first(Ended)).blame
    assert await gateway.start("print('next')").output() == "next\n"


async def test_a_script_killed_from_outside_is_tried_again_and_other_signals_are_its_result(gateway):
    attempt = gateway.start(FAMILY)
    (await family_of(attempt))[0].kill()
    assert (await attempt.first(Ended)).blame
    assert (await gateway.start("import os; os.kill(os.getpid(), 15)").end()).code == -signal.SIGTERM


async def test_a_signal_to_the_whole_group_is_not_the_scripts_result(gateway):
    attempt = gateway.start(FAMILY)
    processes = await family_of(attempt)
    for process in gateway.runner, processes[0].parent(), *processes:  # As a service manager may.
        with suppress(psutil.NoSuchProcess):
            process.terminate()
    end = await attempt.end()
    assert type(end) is Ended and not end.blame
    await all_gone(processes)


CLEANS_UP = """
    import os, signal, subprocess, sys, threading, time

    def clean_up():
        open(os.environ["MARK"], "w").close()

    def command():
        line = f"echo {os.getppid()} {os.getpid()}; exec sleep 600"
        if sys.argv[1] == "reads":
            output = subprocess.Popen(["sh", "-c", line], stdout=subprocess.PIPE, text=True).stdout
            print(output.readline(), end=""), output.read()
        else:
            subprocess.run(["sh", "-c", line if sys.argv[1] == "fails" else f"trap 'exit 0' HUP; ({line}) & wait"])
        clean_up()

    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    signal.signal(signal.SIGHUP, lambda *_: None)
    assert signal.getsignal(signal.SIGINT) is signal.default_int_handler
    if sys.argv[1:]:
        threading.Thread(target=command).start()
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGHUP])
        time.sleep(600)
    try:
        print(os.getppid(), os.getpid())
        time.sleep(600)
    finally:
        clean_up()
"""


def is_asked(keeper):
    """Whether a script has woken its stopped keeper."""
    [pending] = re.findall(r"ShdPnd:\s*(\w+)", Path(f"/proc/{keeper.pid}/status").read_text())
    return int(pending, 16) >> (signal.SIGCHLD - 1) & 1


@pytest.mark.parametrize(
    ("name", "args"), [("SIGINT", ()), ("SIGTERM", ()), *(("SIGHUP", (how,)) for how in ("fails", "traps", "reads"))]
)
async def test_a_script_does_not_act_on_a_signal_to_the_whole_group(gateway, tmp_path, name, args):
    attempt = gateway.start(CLEANS_UP, args=args, env={"MARK": str(mark := tmp_path / "mark")})
    keeper, script = await family_of(attempt)
    keeper.suspend()  # As on a busy machine, it is slow to kill the script.
    try:
        await until(lambda: states([keeper]) == {"stopped"})
        for process in keeper, script, *script.children(recursive=True):
            with suppress(psutil.NoSuchProcess):  # The runtime has brief helpers.
                process.send_signal(getattr(signal, name))
        await until(lambda: mark.exists() or is_asked(keeper))
        await asyncio.sleep(2)  # An orphan's end, or another thread, may be what woke the keeper.
    finally:
        keeper.resume()
    assert type(await attempt.end()) is Ended and not mark.exists()


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM])
async def test_a_script_acts_on_a_signal_to_itself_alone(gateway, tmp_path, number):
    attempt = gateway.start(CLEANS_UP, env={"MARK": str(mark := tmp_path / "mark")})
    (await family_of(attempt))[1].send_signal(number)
    assert type(await attempt.end()) is Exit and mark.exists() and "group_signals" not in attempt.text(2)


@pytest.mark.parametrize(("kill", "number"), [(os.kill, signal.SIGTERM), (os.killpg, signal.SIGINT)])
async def test_a_draining_runner_finishes_its_scripts_and_takes_no_more(gateway, tmp_path, kill, number):
    attempt = gateway.start(WAITS_FOR_FILE, env={"GO": str(tmp_path / "go")})
    await attempt.line()
    kill(gateway.runner.pid, number)
    await gateway.until(lambda: gateway.messages[Beat][-1].draining)
    assert not (await gateway.start("pass").first(Ended)).blame
    (tmp_path / "go").touch()
    assert await attempt.output() == "started\ndone\n"
    assert await gateway.runner.wait() == 0


async def test_a_run_has_the_same_path_on_another_runner_which_first_ends_its_paused_script(gateway, tmp_path):
    source = f"import os, pathlib, time; pathlib.Path('{tmp_path}/pid').write_text(str(os.getpid()))\n"
    source += "print(__file__, os.listdir()); open('mess', 'w').close(); time.sleep(600)"
    run = uuid.uuid4().hex  # Another suite on this machine would take the folder of a fixed id.
    first = await gateway.start(source, run=run).line()
    async with StandInGateway(tmp_path, "runner2") as other:
        os.killpg(gateway.runner.pid, signal.SIGSTOP)
        processes = psutil.Process(gateway.runner.pid).children(recursive=True)
        script = psutil.Process(int((tmp_path / "pid").read_text()))
        assert await other.start(source, run=run, epoch=2).line() == first
        assert not script.is_running() or script.status() == psutil.STATUS_ZOMBIE
        os.killpg(gateway.runner.pid, signal.SIGKILL)
        await all_gone(processes)
        assert await other.start(source, run=run, epoch=3).line() == first


async def test_a_full_runner_turns_runs_away(tmp_path):
    async with StandInGateway(tmp_path, capacity=1) as gateway:
        gateway.start(FAMILY)
        assert "no room" in (await gateway.start("pass").first(Ended)).reason


async def test_a_runner_that_cannot_write_its_folders_says_that_it_is_full(tmp_path):
    (place := tmp_path / "folders").mkdir()
    async with StandInGateway(tmp_path, env={"LOOKAHEAD_RUN_FOLDERS": str(place)}) as gateway:
        place.rename(tmp_path / "gone")
        assert not (await gateway.start("pass").first(Ended)).blame
        await gateway.until(lambda: gateway.messages[Beat][-1].running == gateway.messages[Hello][0].capacity)


async def test_scripts_outlive_the_interpreter_that_forked_them(gateway, tmp_path):
    attempt = gateway.start(WAITS_FOR_FILE, env={"GO": str(tmp_path / "go")})
    await attempt.line()
    [zygote] = psutil.Process(gateway.runner.pid).children()
    zygote.kill()
    await until(lambda: not zygote.is_running())
    (tmp_path / "go").touch()
    assert await attempt.output() == "started\ndone\n"
    assert await gateway.start("print('new')").output() == "new\n"


@pytest.mark.parametrize(
    ("source", "limits", "code", "message"),
    [
        ("import time; time.sleep(600)", {"time_limit": 0.2}, 124, "time limit of 0.2 s"),
        (LARGE, {"memory_limit": 200 << 20}, 137, "200 MiB"),
        (
            f"import subprocess, sys; subprocess.run([sys.executable, '-c', {LARGE!r}])",
            {"memory_limit": 200 << 20},
            137,
            "memory limit",
        ),
    ],
)
async def test_a_script_past_a_limit_is_stopped_and_told_why(gateway, source, limits, code, message):
    attempt = gateway.start(source, **limits)
    assert (await attempt.end()).code == code
    assert message in attempt.text(2)


async def test_a_script_with_long_logs_goes_on_and_their_start_and_end_are_kept(gateway):
    source = (
        "import os\nfor n in range(70): os.write(2, b'line %d ' % n + bytes(1 << 20) + b'\\n')\nprint('done')\n1 / 0"
    )
    attempt = gateway.start(source)
    assert (await attempt.end()).code == 1 and attempt.text() == "done\n"
    logs = attempt.text(2)
    assert logs.startswith("line 0 ") and "line 63 " in logs and "line 65 " not in logs
    assert "bytes of standard error are left out here" in logs and logs.endswith("division by zero\n")


async def test_a_script_within_its_limits_is_left_alone(gateway):
    source = "import time; held = b'x' * (20 << 20); time.sleep(0.3); print('fine')"
    assert await gateway.start(source, time_limit=600, memory_limit=200 << 20).output() == "fine\n"


async def test_output_that_is_saved_is_not_sent_again(gateway):
    attempt = gateway.start("print('one'); print('two')", epoch=2, written=(b"one\nt", b""))
    assert await attempt.output() == "wo\n"
    assert attempt.of(Output)[0].offset == 5


@pytest.mark.parametrize("source", ["print('uno'); print('two')", "print('on', end='')"])
async def test_a_replay_that_prints_something_else_is_parked(gateway, source):
    attempt = gateway.start(source, epoch=2, written=(b"one\n", b""))
    assert type(await attempt.end()) is Park
    assert not attempt.of(Output)


async def test_output_follows_the_record_of_what_it_depends_on(gateway):
    source = "import os, time\nfor _ in range(300):\n    print(time.time(), os.urandom(4))"
    first = gateway.start(source)
    await first.output()
    for cut in first.of(Output)[:: 1 + len(first.of(Output)) // 3]:
        before = first.messages[: first.messages.index(cut)]
        trail = [entry for message in before if type(message) is Trail for entry in message.entries]
        saved = first.text().encode()[: cut.offset + len(cut.data)]
        await gateway.start(source, epoch=2, trail=trail, written=(saved, b"")).output()


async def test_a_side_effect_in_flight_is_finished_and_handed_to_the_next_gateway(gateway, sim, tmp_path):
    source = """
        import httpx, os
        print(os.getpid())
        httpx.post(os.environ["AGENT_URL"] + "/tools/notify", json={"channel": "c", "text": "held"},
                   headers={"Authorization": "Bearer cut-off"}, timeout=600, trust_env=False)
        open(os.environ["AFTER"], "w").close()
    """
    sim.script(["hold"], run="cut-off")
    attempt = gateway.start(source, env={"AGENT_URL": sim.url, "AFTER": str(tmp_path / "after")}, local=False)
    script, need = await family_of(attempt), await attempt.first(Need)
    assert need.effect and need.request is None  # The gateway's loopback is not this machine's.
    attempt.send(Granted(need.key))
    await asyncio.to_thread(sim.wait_for, len, run="cut-off")
    gateway.channel.abort()
    await gateway.until(lambda: len(gateway.messages[Hello]) == 2 and gateway.messages[Beat][-1].finishing)
    gateway.channel.send(Revoke(attempt.assign.run, 1))
    sim.release()
    outcome = (await gateway.until(lambda: gateway.messages[Outcome]))[0]
    assert outcome.parts[0].head.status == 200 and outcome.parts[-1].last and not attempt.of(Put)
    await all_gone(script)
    assert not (tmp_path / "after").exists()
    gateway.channel.send(receipt_for(outcome))
    await gateway.until(lambda: not gateway.messages[Beat][-1].finishing)


@pytest.mark.parametrize("kill", [os.kill, os.killpg])
async def test_a_shadow_dies_with_its_runner(gateway, sim, kill):
    source = """
        import httpx, os, lookahead
        model = lookahead.tool(prefetch=True, quota="model", reads=())  # No wait in an import holds its calls back.
        ask = model(lambda n: httpx.post(f"{os.environ['URL']}/{n}", timeout=600))
        for n in range(3):
            ask(n)
    """
    await gateway.start(source, env={"URL": sim.url}, sequential=False).first(Plan)
    processes = psutil.Process(gateway.runner.pid).children(recursive=True)
    assert len(processes) > 3  # The zygote, the keeper, the script and its shadow.
    kill(gateway.runner.pid, signal.SIGKILL)
    await all_gone(processes)


def test_an_idle_link_carries_all_news_and_every_other_repeat():
    sent = []
    link = Link(SimpleNamespace(heard=0.0, send=sent.append), None)
    for running in 1, 1, 1, 1, 2, 3, 3:
        link.beat(Beat(running))
    link.attempts["run"] = object()
    for _ in range(3):
        link.beat(Beat(4))
    assert [beat.running for beat in sent] == [1, 1, 2, 3, 4, 4, 4]

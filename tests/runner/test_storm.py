"""A runner that is short of CPU: it is not taken for dead, and starts only what its cores can serve."""

import asyncio
import os
import signal
import sys
from contextlib import ExitStack
from unittest.mock import Mock

import pytest
from support.stand_in_gateway import SECRET, StandInGateway
from support.virtual import run_virtually
from support.waiting import until

from lookahead.core import channel
from lookahead.core.config import Config, Node
from lookahead.core.machine import Process
from lookahead.core.nodes import LOST_SECONDS, Hello
from lookahead.gateway.members.fleet import CHECK_SECONDS, Fleet
from lookahead.gateway.members.patience import Patience
from lookahead.runner.setup import setup_from
from lookahead.runner.starts import Starts
from lookahead.store.record import Place

STARVED_RUNNER = """
import os, signal, sys
from lookahead.core.config import Config, Node
from lookahead.runner.node import main
from lookahead.runner.setup import setup_from

def starve(*_):
    print("starved", flush=True)
    while not os.path.exists(sys.argv[2] + "/fed"):
        pass

signal.signal(signal.SIGUSR1, starve)
gateway = Node("gateway1", "gateway", "127.0.0.1", "127.0.0.1", {"channel": int(sys.argv[1])}, "")
runner = Node("runner1", "runner", "127.0.0.1", "127.0.0.1", {}, sys.argv[2])
main(setup_from(Config("", sys.argv[3], (gateway, runner), {}), runner))
"""
CHECKS_TO_LOSE = round(LOST_SECONDS / CHECK_SECONDS)


@pytest.fixture
async def starved(tmp_path):
    """A runner whose event loop gets no turn, and a fleet whose time passes only when the test checks on it."""
    fleet = Fleet(lambda runner, message: None)
    server = await channel.listen("127.0.0.1", 0, SECRET, fleet.accept)
    arguments = str(server.sockets[0].getsockname()[1]), str(tmp_path), SECRET
    process = await asyncio.create_subprocess_exec(
        sys.executable, "-c", STARVED_RUNNER, *arguments, stdout=asyncio.subprocess.PIPE
    )
    try:
        [runner] = await until(lambda: fleet.runners and fleet.runners[0].room and fleet.runners)
        process.send_signal(signal.SIGUSR1)
        await process.stdout.readline()
        yield fleet, runner, process
    finally:
        process.kill()
        await process.wait()
        fleet.close()
        server.close()


async def test_a_starved_runner_keeps_its_runs_and_gets_no_more(starved, tmp_path):
    fleet, runner, _ = starved
    fleet.check(runner), fleet.check(runner)
    await until(lambda: runner.patience.seconds(0) == LOST_SECONDS)
    while runner.silence < 3 * LOST_SECONDS:
        for _ in range(CHECKS_TO_LOSE - 1):
            fleet.check(runner)
        await until(lambda: not runner.absence)
    assert not fleet.vanished and not runner.channel.closed.done()
    assert runner.silent and fleet.choose(None) is None
    (tmp_path / "fed").touch()
    await until(lambda: fleet.check(runner) if runner.heard != runner.channel.heard else not runner.silent)
    assert fleet.choose(None) is runner


async def test_a_starved_runner_that_freezes_is_lost(starved):
    fleet, runner, process = starved
    process.send_signal(signal.SIGSTOP)
    while not runner.channel.closed.done():
        for _ in range(CHECKS_TO_LOSE + 1):
            fleet.check(runner)
        await asyncio.sleep(0)
    assert list(fleet.vanished) == ["runner1"]


def test_only_a_runner_that_has_kept_time_on_a_calm_machine_is_given_up_on_soon():
    patience = Patience()
    patience.heard_after(1.0)
    assert [patience.seconds(load) for load in (0, 4, 8, 100)] == [3, 3, 4, LOST_SECONDS]
    patience.heard_after(2.0)
    assert patience.seconds(0) == 7
    patience.passed(120)
    assert patience.seconds(0) == 4


async def test_scripts_start_a_few_at_a_time_and_before_any_shadow():
    runners = tuple(Node(f"runner{n}", "runner", f"host{n // 4}", "", {}, "") for n in range(8))
    starts, order = Starts(setup_from(Config("", SECRET, runners, {}), runners[0]).neighbours, cores=3), []
    starts.after_scripts(lambda: order.append("first shadow"))
    stacks = [ExitStack() for _ in range(5)]
    placed = [asyncio.create_task(starts.place(stack)) for stack in stacks]
    await placed[2]
    starts.after_scripts(lambda: order.append("second shadow"))
    assert [task.done() for task in placed] == [True, True, True, False, False]
    for number in (3, 4):
        stacks[number - 3].close()
        await placed[number]
        order.append(number)
    await until(lambda: "second shadow" in order)
    assert order[:2] == ["first shadow", 3] and len(order) == 4
    for stack in stacks:
        stack.close()


@pytest.mark.parametrize("source", ["import time; print(); time.sleep(600)", "print()\nwhile True: pass"])
async def test_scripts_that_never_call_do_not_keep_others_from_starting(tmp_path, source):
    (tmp_path / "sitecustomize.py").write_text("import os; os.sched_getaffinity = lambda pid: {0}")
    async with StandInGateway(tmp_path, env={"PYTHONPATH": str(tmp_path)}) as gateway:
        stuck = [gateway.start(source) for _ in range(3)]
        for attempt in stuck:
            await attempt.line()
        last = gateway.start("import os; print(os.nice(0))")
        assert int(await last.output()) == min(19, os.nice(0) + 5)


def _fleet_with(*names):
    fleet = Fleet(lambda runner, message: None)
    return fleet, [_connect(fleet, name) for name in names]


def _connect(fleet, name, boot="first"):
    link = Mock(heard=asyncio.get_running_loop().time(), closed=asyncio.get_running_loop().create_future())
    fleet._greet(link, Hello(name, "", 10, f"{name} {boot}"))
    return link


def test_a_gateway_waits_for_a_scripts_runner_only_if_it_has_itself_been_away():
    async def waits(lost, comes, at=4):
        """The seconds for which runner a is looked for, and whether it is found."""
        (fleet, links), loop = _fleet_with("a", "b"), asyncio.get_running_loop()
        await asyncio.sleep(1)
        for link in links[:lost]:
            link.closed.set_result(None)
        await asyncio.sleep(1)
        if lost == 2:
            _connect(fleet, "b")
        if comes:
            loop.call_later(at, _connect, fleet, "a", comes)
        began, found = loop.time(), await fleet.find("a", "a first")
        return round(loop.time() - began), found is not None

    cases = [(1, None), (2, "first"), (2, "second"), (2, None)]
    assert [run_virtually(waits(*case)) for case in cases] == [(0, False), (4, True), (4, False), (6, False)]


@pytest.mark.parametrize(
    ("case", "outcome"), [("calls again", (1, True)), ("stays away", (3, False)), ("dead", (0, False))]
)
def test_a_runner_that_hangs_up_is_waited_for_unless_it_is_known_dead(case, outcome):
    async def waits():
        (fleet, _), loop = _fleet_with("b"), asyncio.get_running_loop()
        process = Process.current()._replace(started="long ago") if case == "dead" else Process.current()
        if case == "calls again":
            loop.call_later(1, _connect, fleet, "a")
        began, is_back = loop.time(), await fleet.await_return(Place("a", "a first", tuple(process), "", ()), 3)
        return round(loop.time() - began), is_back

    assert run_virtually(waits()) == outcome


@pytest.mark.parametrize(("other_is_heard", "seconds"), [(True, 3), (False, LOST_SECONDS)])
async def test_silence_counts_sooner_while_other_runners_are_heard(other_is_heard, seconds):
    (fleet, (silent, other)), checks = _fleet_with("a", "b"), 0
    while not silent.abort.called:
        other.heard += other_is_heard
        checks += 1
        for runner in fleet.runners:
            fleet.check(runner)
    assert checks * CHECK_SECONDS == seconds

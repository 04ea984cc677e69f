"""A runner whose own process is busy spreads over more of them."""

import asyncio
import signal
from unittest.mock import Mock

import psutil
import pytest
from support.stand_in_gateway import StandInGateway
from support.waiting import until

from lookahead.core import machine
from lookahead.core.nodes import Beat, Hello
from lookahead.gateway.members.fleet import Fleet
from lookahead.runner.crew import Effort, wants_another
from lookahead.store.record import Place

WANTS_TWO = "from lookahead.runner import crew; crew.wants_another = lambda effort, processes, *_: processes < 2"
WAITS = """
    import os, time
    print("started")
    while not os.path.exists(os.environ["GO"]):
        time.sleep(0.02)
"""


@pytest.mark.quick
@pytest.mark.parametrize(
    ("effort", "processes", "cores", "load", "wants"),
    [
        (0.6, 1, 64, 0.3, True),
        (0.4, 1, 64, 0.3, False),
        (0.9, 1, 64, 1.0, False),
        (0.9, 1, 7, 0.3, False),
        (0.9, 15, 64, 0.3, True),
        (0.9, 16, 64, 0.3, False),
    ],
)
def test_it_starts_another_only_while_all_are_busy_and_cores_are_idle(effort, processes, cores, load, wants):
    assert wants_another(effort, processes, cores, load) is wants


@pytest.mark.quick
def test_one_busy_moment_is_not_enough():
    effort, shares = Effort(), []
    for beat in range(20):
        effort.note(beat / 2, min(beat, 2) / 2)
        shares.append(effort.share)
    assert 0 < max(shares) < 0.5


@pytest.fixture
async def crew(tmp_path):
    async with StandInGateway(tmp_path, patch=WANTS_TWO) as gateway:
        await gateway.until(lambda: any(hello.member for hello in gateway.messages[Hello]))
        yield gateway


async def test_the_first_process_leaves_only_once_the_others_have_drained(crew, tmp_path):
    first, second = crew.messages[Hello][0], crew.messages[Hello][-1]
    assert (second.name, second.member) == (first.name, 2) and second.boot.startswith(f"{first.boot}+")
    await crew.until(lambda: {beat.capacity for beat in crew.messages[Beat][-4:]} == {4})  # They share the 8.
    attempt = crew.start(WAITS, env={"GO": str(tmp_path / "go")})
    await attempt.line()
    crew.runner.send_signal(signal.SIGINT)
    await crew.until(lambda: any(beat.draining and beat.running for beat in crew.messages[Beat]))
    assert crew.runner.returncode is None
    (tmp_path / "go").touch()
    assert await attempt.output() == "started\n"
    assert await crew.runner.wait() == 0


async def test_the_others_and_their_scripts_die_with_it(crew, tmp_path):
    await crew.start(WAITS, env={"GO": str(tmp_path / "go")}).line()
    processes = psutil.Process(crew.runner.pid).children(recursive=True)
    crew.runner.kill()

    def is_gone(process):
        try:
            return process.status() == psutil.STATUS_ZOMBIE
        except psutil.NoSuchProcess:
            return True

    await until(lambda: all(map(is_gone, processes)))


@pytest.mark.quick
@pytest.mark.parametrize(("boot", "is_dead"), [("first", False), ("restarted", True)])
async def test_a_gateway_knows_them_dead_once_the_runner_has_restarted(boot, is_dead):
    fleet, far = Fleet(Mock()), tuple(machine.Process.current()._replace(table="elsewhere"))
    link = Mock(heard=0.0, closed=asyncio.get_running_loop().create_future())
    fleet._greet(link, Hello("runner", "machine", 10, boot, disk="disk"))
    assert fleet.is_dead(Place("runner+2", "first+second", far, "disk+2", ())) is is_dead

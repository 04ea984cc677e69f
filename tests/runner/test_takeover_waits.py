"""How soon a run starts again whose runner is lost with its zone. On a virtual clock."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, MagicMock, Mock

import pytest
from support.providers import NoStore
from support.virtual import run_virtually

from lookahead.calls.hub import Hub
from lookahead.core.handover import Adopt, Rejoined
from lookahead.core.job import Job
from lookahead.core.nodes import Assign, Beat, Envelope, Hello
from lookahead.core.presence import Acknowledgements
from lookahead.gateway.members.fleet import Fleet
from lookahead.gateway.runs.attempt import TAKEOVER_SECONDS, Attempt
from lookahead.gateway.runs.host import Host
from lookahead.gateway.runs.programs import Programs
from lookahead.store.queue import Claim, Crashes
from lookahead.store.record import Place, Record, place_row

pytestmark = pytest.mark.quick


def connect(fleet, name, hear):
    loop = asyncio.get_running_loop()
    channel = Mock(heard=loop.time(), backlog=0, closed=loop.create_future(), acknowledgements=Acknowledgements(3, 2))
    channel.send, channel.abort = hear, lambda: channel.closed.done() or channel.closed.set_result(None)
    fleet._greet(channel, Hello(name, name, 10, name))
    fleet._hear(runner := fleet.runners[-1], Beat(0))
    return runner


@pytest.mark.parametrize(
    ("lives_for", "store_is_back_at", "starts_at"),
    [
        pytest.param(0, 0, TAKEOVER_SECONDS, id="it was lost with the run's last gateway"),
        pytest.param(10, 0, 10 + TAKEOVER_SECONDS, id="it is lost alone"),
        pytest.param(10, 13, 13, id="it is lost with the primary"),
    ],
)
def test_the_wait_for_a_lost_scripts_fence_overlaps_all_others(monkeypatch, lives_for, store_is_back_at, starts_at):
    record = Record([place_row(1, Place("lost", "lost", (), "", ()))])
    monkeypatch.setattr(Attempt, "read_record", AsyncMock(return_value=record))
    monkeypatch.setattr(Attempt, "read_calls", AsyncMock(return_value=()))

    async def scenario():
        loop, fleet, hub = asyncio.get_running_loop(), Fleet(Mock()), Hub(NoStore(), {})
        began, started = loop.time(), loop.create_future()

        def answer(message):
            if type(message) is Adopt and lives_for:
                loop.call_soon(fleet._hear, lost, Envelope("run", message.epoch, Rejoined()))

        async def advance(claims):
            await asyncio.sleep(began + store_is_back_at - loop.time())
            return {"run"}

        lost = connect(fleet, "lost", answer)
        other = connect(fleet, "other", lambda message: type(message) is Assign and started.set_result(loop.time()))
        queue = AsyncMock(advance=advance, owned=AsyncMock(return_value={"run": 2}))
        tenancy = MagicMock(must_queue=lambda team: False)
        admission = Mock(programs=Programs())
        host = Host(queue, hub, fleet, admission, tenancy, {}, SimpleNamespace(), asyncio.create_task)
        host._adopt(Claim("run", 2, Job("bundle", "script.py"), {}, Crashes()))
        work = [asyncio.create_task(each()) for each in (host.run, fleet.watch)]
        while not started.done() and loop.time() < began + 60:
            other.channel.heard = loop.time()
            lost.channel.heard = min(loop.time(), began + lives_for)
            await asyncio.sleep(0.05)
        for task in (*work, host.owned["run"].task):
            task.cancel()
        return round(started.result() - began, 3)

    assert starts_at <= run_virtually(scenario()) <= starts_at + 0.35

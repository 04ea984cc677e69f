"""A runner's own trouble is charged neither to a time limit nor to a server."""

import asyncio
from types import SimpleNamespace

import pytest
from support.virtual import run_virtually

from lookahead.runner import stopwatch

pytestmark = pytest.mark.quick


@pytest.mark.parametrize(("niceness", "expires_after"), [(b"0", 20), (b"19", 5)], ids=["a command", "a shadow"])
def test_a_time_limit_omits_a_childs_wait_for_a_core(monkeypatch, niceness, expires_after):
    async def scenario():
        began, expired = (now := asyncio.get_running_loop().time)(), asyncio.Event()
        processes = SimpleNamespace(
            status=lambda pid: [niceness if pid == 2 else b"0"] * 20,
            threads=lambda pid: [pid],
            children=lambda thread: [2] * (thread == 1),
            cpu_seconds=lambda thread: (0, 0.75 * (now() - began) * (thread == 2)),
        )
        monkeypatch.setattr(stopwatch, "proc", processes)
        stopwatch.Stopwatch(5, expired.set).start(1)
        await expired.wait()
        return now() - began

    assert run_virtually(scenario()) == pytest.approx(expires_after, abs=0.2)

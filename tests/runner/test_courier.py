"""A runner's side of packs."""

import asyncio
from unittest.mock import Mock

import pytest
from support.virtual import run_virtually

from lookahead.core.packs import PACK_BYTES, FetchPack, PackAnswer, SavePack
from lookahead.runner.courier import Courier, PackRelay
from lookahead.runner.stopwatch import Stopwatch

pytestmark = pytest.mark.quick

KEY = "0" * 32


def test_a_request_follows_its_run_to_another_gateway_and_the_wait_is_not_the_scripts_time(monkeypatch):
    monkeypatch.setattr("lookahead.runner.stopwatch.proc.cpu_seconds", lambda _: (0, 0))

    async def scenario():
        gateways, heard, stopwatch = [Mock(backlog=0)], [], Stopwatch(5, Mock())
        stopwatch.start(1)
        courier = Courier(lambda _: gateways[-1])
        PackRelay(courier, "run", 1, heard.append, stopwatch).take(FetchPack(KEY))
        await asyncio.sleep(60)
        gateways.append(Mock(backlog=0))
        await asyncio.sleep(4)
        gateways[1].send.assert_called_with(("run", 1, KEY, None))
        assert not stopwatch.has_expired
        courier.hear(PackAnswer("run", 1, KEY, True, error="it is gone"))
        await asyncio.sleep(6)
        assert [part.failure.message for part in heard] == ["it is gone"] and stopwatch.has_expired

    run_virtually(scenario())


@pytest.mark.parametrize("asked", [FetchPack("file-1-9"), SavePack(KEY, bytes(PACK_BYTES + 1))], ids=["key", "size"])
def test_a_malformed_request_is_refused(asked):
    with pytest.raises(ValueError):
        PackRelay(Mock(), "run", 1, Mock(), Mock()).take(asked)

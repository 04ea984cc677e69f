"""A runner's beats do not grow with the number of gateways, and its pauses are not taken for silence."""

from types import SimpleNamespace

import pytest

from lookahead.core.nodes import BEAT_SECONDS, Beat, Hello
from lookahead.gateway.members.fleet import CHECK_SECONDS, Fleet, Machine, Runner
from lookahead.runner.links import IDLE_BEATS, Link, Links

pytestmark = pytest.mark.quick


@pytest.mark.parametrize("gateways", [4, 24, 96])
def test_idle_gateways_share_a_fixed_number_of_beats(gateways):
    links, fleet, sent = Links(holdings=None), Fleet(print), []

    def connect():
        def deliver(beat):
            sent.append(beat)
            runner.channel.heard += 1
            fleet._hear(runner, beat)

        runner = Runner(SimpleNamespace(heard=0, abort=list), Hello("runner1", "machine", 10), Machine(1))
        links.open.add(Link(SimpleNamespace(heard=0, send=deliver), None))
        return runner

    def wait_a_beat():
        for runner in views * round(BEAT_SECONDS / CHECK_SECONDS):
            fleet.check(runner)

    views = [connect() for _ in range(gateways)]
    for load in range(240):
        links.beat(Beat(0, load=load))
        wait_a_beat()
        assert not any(runner.silent for runner in views)
    assert len(sent) == 240 * IDLE_BEATS
    links.beat(Beat(0, draining=True))
    assert all(runner.draining for runner in views)
    for _ in range(gateways // IDLE_BEATS + 5):
        wait_a_beat()
    assert all(runner.silent for runner in views)

"""A cancel keeps what was saved, so no save may come between a write to standard error and its count."""

from unittest.mock import Mock

import pytest

from lookahead.calls.recorder import Recorder
from lookahead.core.messages import Output, Trail
from lookahead.runner.backlog import Backlog

pytestmark = pytest.mark.quick


def writes(size):
    return [one for n in range(3000) for one in (Output(2, n * size, bytes(size)), Trail(n, (b"count",), False))]


@pytest.mark.parametrize("size", [10, 1000])
@pytest.mark.parametrize("before", [0, 1])
def test_a_runner_asks_for_a_save_only_after_the_count(size, before):
    backlog, last = Backlog([]), []
    for message in [Output(1, 0, b"x")] * before + writes(size):
        if backlog.add(message):
            last.append(type(message)), backlog.synced()
    assert set(last) == {Trail}


def test_it_still_does_for_output_that_has_no_count():
    backlog = Backlog([])
    assert any(backlog.add(message) for message in writes(1000)[::2])


def test_a_gateway_saves_a_write_together_with_its_count():
    recorder, last = Recorder.__new__(Recorder), []
    vars(recorder).update(_held=0, _written={2: 0}, _output={}, _trail=[], _trail_start=0, _saver=Mock())
    recorder._release = lambda: (last.append(type(message)), vars(recorder).update(_held=0))
    for message in writes(1000):
        recorder.output(message) if type(message) is Output else recorder.trail(message, None)
    assert set(last) == {Trail}

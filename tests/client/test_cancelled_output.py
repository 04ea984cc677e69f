"""A cancel keeps what was saved, so no save may come between a write to standard error and its count."""

from unittest.mock import Mock

import pytest

from lookahead.calls.line import Leg, Line
from lookahead.calls.recorder import Recorder
from lookahead.core.messages import Output, Trail
from lookahead.store.base import Row
from lookahead.store.record import Record

pytestmark = pytest.mark.quick


def writes(size):
    return [one for n in range(3000) for one in (Output(2, n * size, bytes(size)), Trail(n, (b"count",), False))]


@pytest.mark.parametrize("size", [100, 1000])
@pytest.mark.parametrize("before", [0, 1])
async def test_a_write_is_saved_together_with_its_count(size, before):
    saves = []
    recorder = Recorder(Line(Leg(saves.append, 1)), 1, Mock())
    for message in [Output(1, 0, b"x")] * before + writes(size):
        recorder.output(message) if type(message) is Output else recorder.trail(message, None)
        recorder._send()
    assert len(saves) > 1
    for count in range(1, len(saves) + 1):
        record = Record(Row(*row) for save in saves[:count] for row in save.rows)
        assert len(record.output[2]) == size * len(record.trail)


async def test_output_that_has_no_count_is_still_saved():
    saves = []
    recorder = Recorder(Line(Leg(saves.append, 1)), 1, Mock())
    for output in writes(1000)[::2]:
        recorder.output(output)
    recorder._send()
    assert saves

"""The search for a first try in standard error holds up the runner, so its cost is bounded."""

import pytest

from lookahead.core.nodes import Saved
from lookahead.runner import output

pytestmark = pytest.mark.quick


def test_a_large_write_is_found_near_the_end_and_is_not_looked_for_at_every_offset(monkeypatch):
    write, compared, crc32 = b"first try " * 100_000, [], output.crc32

    def counting(data):
        compared.append(len(data))
        assert sum(compared) < 1 << 30
        return crc32(data)

    monkeypatch.setattr(output, "crc32", counting)
    stream = output.Logged(Saved(stream=2, data=bytes(70_000) + write + b"lookahead: parked\n"))
    stream.withdraw([(len(write), crc32(write) ^ 1)])
    stream.withdraw([(len(write), crc32(write))])
    assert stream.superseded == [(70_000, 70_000 + len(write))]

"""A benchmark's readings of the store."""

import pytest

from lookahead.bench.pulse import Pulse
from lookahead.core.config import Config


@pytest.mark.parametrize(
    "order",
    [
        ("primary", "standby"),
        pytest.param(
            ("standby", "primary"),
            marks=pytest.mark.xfail(reason="it asks the first replica", raises=AssertionError, strict=True),
        ),
    ],
    ids="-".join,
)
def test_commits_are_read_whichever_replica_is_the_primary(replicas, order):
    with Pulse(Config("", "secret", (), {}, postgres=replicas.conninfo("postgres", *order))) as pulse:
        pass
    assert pulse.readings[0].get("commits")

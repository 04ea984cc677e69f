"""Streams are held back only as far as the script can afford."""

import pytest

from lookahead.runner.leeway import Leeway
from lookahead.transport.http1 import batch_seconds

pytestmark = pytest.mark.quick


@pytest.mark.parametrize(("leaves_early", "most_parts"), [(False, 20), (True, 60)])
def test_a_chain_of_streams_has_few_parts_and_loses_no_more_than_its_share(leaves_early, most_parts):
    leeway, now, parts, lost = Leeway(0.0), 0.0, 0, 0.0
    for _ in range(100):
        age = 0.5
        while age < 5:
            batch = batch_seconds(age, leeway.seconds(now + age))
            held, age, parts = batch - batch_seconds(age), age + batch, parts + 1
        now += 5
        lost += held * leaves_early
        leeway.note_given(now, held, is_last=not leaves_early)
        leeway.note_step(now)
        assert lost <= 0.02 * now
    assert parts / 100 < most_parts

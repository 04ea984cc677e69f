"""When a provider's failures count against the guesses beside them."""

import random

import pytest

from lookahead.quota.evidence import Evidence

pytestmark = pytest.mark.quick


def blamed_share(fails, least, calls=20_000):
    """Return the share of failures that are blamed on guesses, with a crowd that wanders between 1 and 60."""
    dice, evidence, crowd, verdicts = random.Random(0), Evidence(), 30, []
    for _ in range(calls):
        crowd = min(60, max(1, crowd + dice.randint(-6, 6)))
        evidence.ended(crowd, has_failed := fails(dice, crowd))
        if has_failed:
            verdicts.append(evidence.blames(crowd, least, is_counted=True))
    return sum(verdicts) / len(verdicts)


def test_rare_failures_are_never_blamed_under_a_quota():
    assert blamed_share(lambda dice, _: dice.random() < 0.01, least=3) == 0


def test_common_failures_that_do_not_rise_with_guesses_are_mostly_not_blamed():
    assert blamed_share(lambda dice, _: dice.random() < 0.5, least=1, calls=2000) < 0.25


def test_failures_above_a_limit_are_always_blamed():
    assert blamed_share(lambda _, crowd: crowd > 40, least=1, calls=2000) > 0.97

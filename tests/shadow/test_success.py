"""Which tests of an unknown status are taken to pass."""

import operator

import pytest

from lookahead.shadow.guesses import success
from lookahead.shadow.state import S
from lookahead.shadow.values import NEVER, Unknown

pytestmark = pytest.mark.quick

NAMES = {"": NEVER, "prompt.0.0.0": 2, "page.0l.0.0": 4, "page.0.0.early": 8}


@pytest.mark.parametrize(
    ("awaited", "compared_with", "odds"),
    [
        ("", 200, 1.0),
        ("prompt.0.0.0", 201, 1.0),
        ("prompt.0.0.0", 503, 0.0),
        ("prompt.0.0.0", "done", None),
        ("page.0l.0.0", 200, None),
        ("page.0.0.early", 200, None),
    ],
)
def test_only_a_side_effects_number_is_hoped_for(monkeypatch, awaited, compared_with, odds):
    for name, value in {"names": NAMES, "body": None, "wakes": set()}.items():
        monkeypatch.setattr(S, name, value, raising=False)
    status = Unknown(NAMES[awaited])
    status.hope = success.BY_ATTRIBUTE["status"]
    verdict = success.carried(operator.eq, status, compared_with, Unknown(status.deps))
    assert success.assumed(verdict).odds == odds

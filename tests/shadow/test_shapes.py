"""What the shape of a branch says about its odds, before any outcome has been seen."""

import ast

import pytest

from lookahead.shadow.shapes import prior_of

pytestmark = pytest.mark.quick


@pytest.mark.parametrize(
    ("branch", "odds"),
    [
        ("if reply == 'yes': count += 1", 0.5),
        ("if reply == 'skip': continue", 0.3),
        ("if not reply: return", 0.15),
        ("if not reply.strip(): break", 0.15),
        ("if reply.startswith('ERROR'): return 1", 0.15),
        ("if 'error' not in reply: return reply", 0.5),
        ("if not reply: count += 1", 0.5),
        ("if reply == 'bad': raise ValueError", 0.0),
    ],
)
def test_prior(branch, odds):
    assert prior_of(ast.parse(branch).body[0]) == odds

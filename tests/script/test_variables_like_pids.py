"""A command's variable may hold the script's process id, which is new in each attempt, or may equal it by chance."""

import os
from unittest.mock import MagicMock

import pytest

from lookahead.script.children.environment import Environments

pytestmark = pytest.mark.quick


@pytest.mark.parametrize(
    ("first", "second", "differing"),
    [
        ((512, "512"), (700, "512"), []),
        ((700, "512"), (512, "512"), []),
        ((512, "512"), (700, "700"), []),
        ((512, "512"), (700, "256"), ["SIZE"]),
    ],
)
def test_only_a_real_change_counts(monkeypatch, first, second, differing):
    parts, facts = MagicMock(), {}
    parts.files.recorder.home.is_fresh = parts.files.recorder.is_trial = False
    parts.describer.crossing = lambda value, _: (value,)
    parts.steps.readings.recorded = lambda key, make: facts.setdefault(key, make())
    for pid, size in first, second:
        noted = {0: [call.args[2:] for call in parts.files.recorder.add.call_args_list]}
        with monkeypatch.context() as patch:
            patch.setattr(os, "getpid", MagicMock(return_value=pid))
            found = Environments(parts, b"seed", {"SIZE": size}, noted).changed("true", {"SIZE": size})
    assert found == differing

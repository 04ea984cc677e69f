"""Making a list of a dict's items allocates, so the collector can run half way, and with it any other thread."""

import gc
import re
from itertools import count
from pathlib import Path

import pytest

import lookahead
from lookahead.script.calls import idle_slots

pytestmark = pytest.mark.quick


def test_a_request_can_look_at_the_open_responses_while_another_begins(monkeypatch):
    responses = {f"key {number}": ("model", lambda: True) for number in range(5000)}
    monkeypatch.setattr(idle_slots, "responses", responses)
    numbers = count()
    gc.callbacks.append(lambda *_: responses.setdefault(f"new {next(numbers)}", ("search", lambda: True)))
    try:
        assert len(idle_slots.reading("model")) == 5000
    finally:
        gc.callbacks.pop()


def test_code_in_the_scripts_process_copies_a_dict_before_it_lists_the_items():
    root = Path(lookahead.__file__).parent
    paths = [path for folder in ("core", "dialects", "transport", "script") for path in (root / folder).rglob("*.py")]
    assert [path.name for path in paths if re.search(r"list\([\w.]+\.items\(\)\)", path.read_text())] == []

"""Records change only in ways that an earlier release, and what it stored, can live with. `core.wire` has the rules.

For a release, run this file as a script, which pins the records as they then are.
"""

import importlib
import json
import re
from pathlib import Path

import pytest

import lookahead
from lookahead.core import wire

pytestmark = pytest.mark.quick

PINNED = Path(__file__).with_name("records.json")
BETWEEN_NODES = ("core.", "store.")  # The others stay within one runner, and are never stored.


def records():
    root = Path(lookahead.__file__).parent
    for path in (*root.glob("core/*.py"), *root.glob("store/*.py")):
        if re.search("^@record", path.read_text(), re.MULTILINE):
            importlib.import_module(f"lookahead.{path.parent.name}.{path.stem}")
    kinds = sorted(wire._RECORDS.items())
    return {name: kind for name, kind in kinds if kind.__module__.removeprefix("lookahead.").startswith(BETWEEN_NODES)}


def test_fields_are_only_added_at_the_end_and_with_a_default():
    now = records()
    for name, pinned in json.loads(PINNED.read_text()).items():
        fields, kind = pinned.split(), now[name]
        assert list(kind._fields[: len(fields)]) == fields, name
        assert set(kind._fields[len(fields) :]) <= set(kind._field_defaults), name


if __name__ == "__main__":
    PINNED.write_text(json.dumps({name: " ".join(kind._fields) for name, kind in records().items()}, indent=0) + "\n")

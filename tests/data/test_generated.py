"""Generated tools leave the same data, with the same sharing, whether they run or are skipped.

`LOOKAHEAD_TEST_MUTATIONS=40:2000` tries more seeds.
"""

import os

import pytest
from support import mutations

from lookahead.script.data import watch

SEEDS = range(*map(int, os.environ.get("LOOKAHEAD_TEST_MUTATIONS", "0:40").split(":")))
FOUND_FAULTS = (63,)


@pytest.mark.parametrize("way", ["small", "large", "small, among threads", "large, among threads"])
@pytest.mark.parametrize("seed", sorted({*SEEDS, *FOUND_FAULTS}))
def test_skipping_leaves_what_running_left(twins, monkeypatch, seed, way):
    monkeypatch.setattr(watch, "_FIRST_LOOK", 300 if "large" in way else 10**9)
    if "threads" in way:
        twins.crowd()
    source, names = mutations.script(seed, size=400)
    twins.load(source)
    for k, name in enumerate(names * 2, 1):
        twins.call(f"{name}, {k}, rows[77]['tags']")
        twins.both("kept.append(result)")
        ran, skipped = twins.both("everything()")
        is_same = ran == skipped
        assert is_same, source[source.index(f"def {name}") :]

import tracemalloc
from contextlib import closing

import pytest

from lookahead.record import spool, trail

pytestmark = pytest.mark.quick
ANSWERS, SIZE = 40, 1 << 18


def test_a_resume_holds_one_saved_answer_at_a_time(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CONFIG_HOME", str(tmp_path / "config"))
    (folder := tmp_path / "state/runs/r").mkdir(parents=True)
    path = str(folder / "trail")

    def fetched(number):
        return trail.Fetched("the same key", 0, bytes([number]) * (SIZE if number else 1), True, None, None, ())

    with closing(spool.Spool(path)) as first:
        for number in range(ANSWERS):
            first.write([trail.encode(trail.Observed()), trail.encode(fetched(number))])
    tracemalloc.start()
    try:
        with closing(spool.Spool(path)) as second:
            for number, entry in enumerate(second.saved[1::2]):
                assert second.whole(trail.decode(entry).part()) == fetched(number).part()
        most = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert number == ANSWERS - 1
    assert most < ANSWERS * SIZE / 3

"""Whatever the order of events, an early read is kept only if it began after every earlier answer had been given."""

import pytest
from hypothesis import given
from hypothesis import strategies as st

from lookahead.agent.scouts import Scouts
from lookahead.core.identity import scout_of
from lookahead.core.messages import Call, Head, Part

pytestmark = pytest.mark.quick

CALL = Call("read", None, "a.py:1")
KEYS = [f"{name}.1j.0.0" for name in "abcd"]


def answer(scouts, key, text, now):
    scouts.arrived(key, [Part(key, 0, text.encode(), True, Head(200, "OK", ()))], now)


@given(st.lists(st.tuples(st.sampled_from("xyz"), st.sampled_from("xyz"), st.integers(1, 9)), min_size=3, max_size=3))
def test_the_horizon_is_when_the_answers_that_the_script_got_were_first_given(copies):
    scouts, expected, last = Scouts({}), 0, None
    for key, (early, _, at) in zip(KEYS, copies, strict=False):
        answer(scouts, scout_of(key), early, at)
    for now, (key, (early, real, at)) in enumerate(zip(KEYS, copies, strict=False), 10):
        scouts.reach(key, "read", now)
        answer(scouts, key, real, now)
        expected, last = max(expected, at if early == real != last else now), real
    scouts.reach(KEYS[-1], "read", 20)
    assert scouts.horizon == expected


def test_an_answer_that_is_still_streaming_makes_every_early_read_stale():
    scouts = Scouts({})
    for now, key in enumerate(KEYS[:3]):
        scouts.reach(key, "read", now)
        assert scouts.horizon == now
        if now:
            answer(scouts, key, key, now)


def test_reads_wait_for_the_scouts_before_them():
    scouts, (first, second, third, fourth) = Scouts({}), KEYS
    reads = dict.fromkeys(KEYS, CALL)
    assert scouts.arrange(reads, KEYS, ()) == (set(KEYS[1:]), {key: scout_of(key) for key in (second, third)})
    answer(scouts, first, "1", 1)
    answer(scouts, scout_of(third), "3", 1)
    assert scouts.arrange(reads, KEYS, ())[0] == {third, fourth}
    answer(scouts, scout_of(second), "2", 2)
    assert scouts.arrange(reads, KEYS, ()) == (set(), {})


def test_a_tool_whose_answers_always_differ_gets_no_more_scouts():
    scouts = Scouts({})
    for now, key in enumerate(KEYS):
        scouts.reach(key, "read", now)
        answer(scouts, scout_of(key), f"id {now}", now)
        answer(scouts, key, f"id {now}.5", now + 0.5)
    later = [f"{name}.1j.0.0" for name in "efg"]
    assert scouts.arrange(dict.fromkeys(later, CALL), later, ()) == (set(later[1:]), {})

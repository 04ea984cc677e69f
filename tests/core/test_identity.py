"""Keys, against a model that remembers every write."""

import pytest
from hypothesis import given
from hypothesis import strategies as st

from lookahead.core import wire
from lookahead.core.identity import OUTSIDE, Ledger, digest, fences_of, url_resource
from lookahead.core.messages import Call, Need, Request

pytestmark = pytest.mark.quick

resources = st.lists(st.sampled_from(["a", "b", "ab"]), max_size=3).map("/".join)
events = st.lists(
    st.tuples(st.just("write"), resources)
    | st.tuples(st.just("read"), resources, st.sampled_from("xy"))
    | st.tuples(st.just("pause"))
)


def overlap(one, other):
    return all(a == b for a, b in zip(one.split("/"), other.split("/"), strict=False)) or "" in (one, other)


@given(events)
def test_keys_are_distinct_and_follow_the_last_overlapping_write(script):
    ledger, written, keys = Ledger(), [], []
    for kind, *details in script:
        if kind == "write":
            written.append(details[0])
            assert ledger.write(details) == len(written)
        elif kind == "pause":
            ledger.pause()
        else:
            keys.append(ledger.next_key(details[1], details[:1]))
            fence = max((n for n, name in enumerate(written, 1) if overlap(name, details[0])), default=0)
            assert fences_of(keys[-1])[1] == fence
    assert len(set(keys)) == len(keys)


def test_a_wait_parts_equal_lookups_and_no_model_calls():
    ledger = Ledger()
    assert [ledger.next_key("poll", [OUTSIDE]), ledger.next_key("model", ())] == ["poll.0l.0.0", "model.0.0.0"]
    ledger.pause()
    keys = [ledger.next_key(asked, [OUTSIDE]) for asked in ("other", "poll", "poll")]
    assert keys == ["other.0w.0.0", "poll.0w.1.0", "poll.0w.1.1"]
    assert ledger.next_key("model", ()) == "model.0.0.1"


@pytest.mark.parametrize(
    ("url", "is_fenced"),
    [
        ("http://a.test/tickets/7", True),
        ("https://me@A.test:443/tickets/7.json?full=1", True),
        ("http://a.test/tickets/?open=1", True),
        ("http://a.test/tickets/7/comments", True),
        ("http://a.test/tickets/8", False),
        ("http://a.test/tickets/70", False),
        ("http://b.test/tickets/7", False),
    ],
)
def test_a_side_effect_on_a_url_fences_it_and_its_collection(url, is_fenced):
    ledger = Ledger()
    ledger.touch(ledger.act(["queue"]), url_resource("http://a.test/tickets/7"), "close")
    ledger.act(["queue"])
    assert ledger.last_write([url_resource(url)]) == is_fenced
    assert not ledger.last_write([OUTSIDE])
    ledger.act([""])
    assert ledger.last_write([url_resource(url)]) == ledger.last_write([OUTSIDE]) == 3


@pytest.mark.parametrize(
    ("written", "read"),
    [("images/app:1/tags", "images/app:1"), ("files/a.json", "files/a.json/meta"), ("to/a%40b", "to/a@b")],
)
def test_a_url_fences_what_is_above_and_below_it_however_it_is_spelt(written, read):
    ledger = Ledger()
    ledger.touch(ledger.act(["other"]), url_resource(f"http://a.test/{written}"), "put")
    assert ledger.last_write([url_resource(f"http://a.test/{read}")]) == 1


def test_any_sleep_after_a_write_parts_the_reads_of_it():
    ledger = Ledger()
    ledger.pause()
    ledger.act(["job"])
    assert ledger.next_key("status", ["job"]) == "status.1j.0.0"
    ledger.pause()
    ledger.pause()
    assert [ledger.next_key(name, [name]) for name in ("job", "other")] == ["job.1j.1.0", "other.0.0.0"]


def rounds_of(ledger, *reads):
    return [fences_of(ledger.next_key(asked, ["job"], ("get", line, stack)))[2] for asked, line, stack in reads]


def test_reads_after_a_write_go_together_only_from_one_place_and_never_twice_running():
    ledger = Ledger()
    ledger.act(["job"])
    assert rounds_of(ledger, "a1x", "b1x", "c2x", "d2x", "e2y", "e2y", "f2y") == [0, 0, 1, 1, 2, 3, 3]
    ledger.act(["job"])
    assert rounds_of(ledger, "a3x", "b3x") == [0, 0]


def test_only_blocking_parts_the_reads_that_follow_a_change_to_a_local_file():
    ledger = Ledger()
    ledger.write([""])
    ledger.wait(blocked=False, surprise=True)
    assert rounds_of(ledger, "a1x", "b2x", "b2x") == [0, 0, 0]
    ledger.wait(blocked=True, surprise=True)
    assert rounds_of(ledger, "a1x", "b2x") == [1, 1]


def test_a_shadow_comes_to_expect_a_wait_that_has_surprised_it_twice():
    ledger = Ledger()
    ledger.act(["job"])
    for asked in "ab":
        assert len(set(rounds_of(ledger.branch(), "y1s", "z1s"))) == 1
        ledger.wait(blocked=False, surprise=True)
        rounds_of(ledger, f"{asked}1x")
    assert rounds_of(ledger.branch(), "c1s", "d1s") == rounds_of(ledger, "c1x", "d1x") == [3, 4]


def test_other_spellings_of_a_path_are_the_same_resource():
    ledger = Ledger()
    ledger.write(["work/./tmp/../a.txt"])
    assert [ledger.last_write([name]) for name in ("work/a.txt", "work//", "work/tmp")] == [1, 1, 0]


def test_a_branch_leaves_its_ledger_alone():
    ledger = Ledger()
    ledger.branch().write(["a"])
    assert (ledger.writes, ledger.last_write(["a"])) == (0, 0)


def test_digest_keeps_its_parts_apart():
    assert digest(b"ab", b"c") != digest(b"a", b"bc")


@given(st.text(), st.binary())
def test_records_survive_the_wire(text, data):
    need = Need(text, Call("tool", None, text), Request("POST", text, ((text, text),), data))
    assert wire.unpack(wire.pack(need)) == need


def test_fields_from_a_newer_writer_are_left_out():
    call = Call("tool", None, "a.py:1")
    assert wire.unpack(wire.pack({b"": ["Call", *call, "new"]})) == call


def test_a_resume_keeps_its_early_lookups_only_if_its_one_thread_was_in_a_call():
    def key_after_crash(has_left, has_threads):
        ledger = Ledger()
        ledger.next_key("question", ())
        if has_left:
            ledger.leave_call()
        ledger.resume(has_threads)
        return ledger.next_key("lookup", (OUTSIDE,))

    early = Ledger().next_key("lookup", (OUTSIDE,))
    assert key_after_crash(has_left=False, has_threads=False) == early
    assert key_after_crash(has_left=True, has_threads=False) != early
    assert key_after_crash(has_left=False, has_threads=True) != early

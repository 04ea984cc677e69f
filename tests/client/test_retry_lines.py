"""No answer of an operator's, and no deleted retry, lets one run of a line repeat what another has done."""

from .test_retry import FAIL, place  # noqa: F401

PAYS = 'for item in "{}": send("/?" + item)'


def test_a_retry_follows_a_later_one_past_those_that_were_deleted(place):  # noqa: F811
    place.scripts.cli(*place.verb, "--run-id", place.id, place.write(PAYS.format("a")), *place.args, run=place.id)
    assert [place.retry(source).code for source in (PAYS.format("ab") + FAIL, PAYS.format("abc"))] == [1, 0]
    place.client.delete(f"{place.id}-retry1")
    assert [place.retry(PAYS.format(items)).code for items in ("abc", "abcd")] == [0, 0]
    assert place.seen == dict.fromkeys("abcd", 1)
    assert place.client.show(f"{place.id}-retry3").state == "finished"


def test_done_is_refused_at_a_park_that_names_no_call(place):  # noqa: F811
    place.fail_after('send("/?a")')
    assert place.retry('send("/?b")').code == 75  # So the retry can be resumed once it has been retried itself.
    assert place.retry('send("/?b")', "--repeat-effects", of="-retry1").code == 0
    assert "[retried]" in place.cli("resume", "--wait", f"{place.id}-retry1").stderr
    outcome = place.settle("--done")
    assert outcome.code == 2 and "no call to count as done" in outcome.stderr
    assert place.client.show(f"{place.id}-retry1").state == "parked" and place.seen == {"a": 1, "b": 1}

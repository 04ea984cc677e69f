"""What a gateway that has not been upgraded yet makes of a new retry."""

from collections import namedtuple

import pytest

from lookahead.record import spool, trail

pytestmark = pytest.mark.processes

Released = namedtuple("Released", "earlier request may_repeat has_threads keys written edited removed filled")


@pytest.mark.xfail(strict=True, raises=TypeError, reason="86da5a3f takes no more fields than it knows.")
def test_the_release_can_read_the_heading_of_a_new_retry(scripts, monkeypatch):
    monkeypatch.setenv("LOOKAHEAD_STATE", str(scripts.state))
    assert scripts.cli("run", "--run-id", "a", scripts.write("raise SystemExit(1)")).code == 1
    assert scripts.cli("retry", "--wait", "a").code == 1
    heading = trail.decode(spool.read(spool.trail_of("a-retry1"))[1])
    assert Released(*heading.value).earlier == "a"

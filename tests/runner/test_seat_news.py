"""What a script tells its gateway about the seats that it does not need."""

import pytest
from support import stand_in_gateway

from lookahead.core.config import Quota
from lookahead.core.messages import Asleep
from lookahead.core.nodes import Assign

COMPANY = {
    "thread": "import threading; threading.Thread(target=threading.Event().wait, daemon=True).start()",
    "alarm": "import signal; signal.signal(signal.SIGALRM, print); signal.alarm(600)",
    "child": "import subprocess; subprocess.Popen(['true'])",
}


async def test_a_script_says_how_long_it_sleeps_unless_that_is_brief(gateway):
    attempt = gateway.start("import time; time.sleep(0.1); time.sleep(600)")
    assert 500 < (await attempt.first(Asleep)).seconds <= 600


@pytest.mark.parametrize("company", COMPANY)
async def test_it_says_nothing_if_something_else_could_make_a_call_meanwhile(gateway, monkeypatch, company):
    limited = {"quotas": {"model": tuple(Quota(slots=4))}}
    monkeypatch.setattr(stand_in_gateway, "Assign", lambda **fields: Assign(**fields | limited))
    attempt = gateway.start(f"{COMPANY[company]}\nimport time; time.sleep(1); print('woke')")
    assert await attempt.output() == "woke\n" and not attempt.of(Asleep)

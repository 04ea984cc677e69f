"""What a cluster run had written to standard error when it was cancelled."""

import pytest
from support.waiting import wait_until

from lookahead import Client

LINES = 1500
LOGS = f"""
    import sys, time
    for n in range({LINES}):
        sys.stderr.write(f"line {{n}}\\n"), time.sleep(0.003)
"""


@pytest.mark.xfail(strict=False, reason="See the README's known issues. It takes a race, in about 1 run in 14.")
def test_a_resume_after_a_cancel_logs_each_line_once(scripts, cluster):
    client, path = Client(cluster.config), scripts.write(LOGS)
    runs = [client.submit(path) for _ in range(4)]
    for run in runs:
        wait_until(lambda run=run: client.logs(run)[1])
        client.cancel(run), client.resume(run)
    logged = [client.wait(run).stderr.decode().splitlines() for run in runs]
    assert logged == [[f"line {n}" for n in range(LINES)]] * len(runs)

"""A retry does not send again the records that the earlier run's log handlers have sent."""

import threading
from http.server import BaseHTTPRequestHandler, HTTPServer
from urllib.parse import parse_qs

import pytest

from .test_retry import FAIL, place  # noqa: F401

WORK = """
import logging.handlers
logging.getLogger().addHandler(logging.handlers.HTTPHandler("127.0.0.1:{port}", "/", "POST"))
for item in "{items}":
    ask(item), logging.warning("did %s", item)
"""


class Audit(BaseHTTPRequestHandler):
    def do_POST(self):
        fields = parse_qs(self.rfile.read(int(self.headers["Content-Length"])).decode())
        self.server.items += fields["args"][0][2]
        self.send_response(204)
        self.end_headers()

    def log_message(self, *_):
        pass


@pytest.fixture
def audit():
    with HTTPServer(("127.0.0.1", 0), Audit) as server:
        server.items, server.work = "", lambda items: WORK.format(port=server.server_port, items=items)
        threading.Thread(target=server.serve_forever, args=(0.02,), daemon=True).start()
        yield server
        server.shutdown()


def test_each_retry_sends_only_its_new_records(place, audit):  # noqa: F811
    place.fail_after(audit.work("ab"))
    assert place.retry(audit.work("abc") + FAIL).code == 1 and audit.items == "abc"
    assert place.retry(audit.work("abcd"), of="-retry1").code == 0 and audit.items == "abcd"


@pytest.mark.parametrize(("verdict", "items"), [("--not-done", "abcd"), ("--done", "ab")])
def test_another_record_from_the_same_place_parks_it(place, audit, verdict, items):  # noqa: F811
    """Nothing tells a later item from an earlier one whose record holds the time."""
    place.fail_after(audit.work("ab"))
    parked = place.retry(audit.work("cd"))
    assert parked.code == 75 and "may be the same" in parked.stderr and audit.items == "ab"
    assert place.settle(verdict).code == 0 and audit.items == items

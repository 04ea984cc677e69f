"""A closed function that a shadow has begun is not sent again, though word of that has yet to reach the script."""

import pytest
from support.waves import check_waves

PRELUDE = """
import json, os, socket
from lookahead import tool
from lookahead.core import marks

class NeverArrives(set):
    def add(self, key):
        pass

if marks.runtime:
    marks.runtime.link.offered = NeverArrives()

PORT, seen = int(os.environ["WAVES"].rpartition(":")[2]), []

@tool(prefetch=True, quota="model")
def by_socket(prompt):
    body = json.dumps([prompt, None]).encode()
    with socket.create_connection(("127.0.0.1", PORT)) as link:
        link.sendall(b"POST /ask HTTP/1.0\\r\\nContent-Length: %d\\r\\n\\r\\n" % len(body) + body)
        answer = b""
        while data := link.recv(4096):
            answer += data
    return answer.rpartition(b"\\n")[2]

@tool(prefetch=True)
def noting(prompt):
    seen.append(prompt)
    return by_socket(prompt)

print(ask("first"))
"""


@pytest.mark.parametrize("options", [(), ("--quota=model=2",)], ids=["no quota", "quota"])
@pytest.mark.parametrize("function", ["by_socket", "noting"])
def test_one_that_is_first_called_after_the_shadow_has_started(scripts, function, options):
    check_waves(scripts, PRELUDE + f'print({function}("second"))', [2], options=options)

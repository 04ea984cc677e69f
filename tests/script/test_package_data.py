"""A resume does not skip a tool whose sending library has kept something of the call."""

import pytest

LIBRARY = """
import socket

class Client:
    made = 0

    def __init__(self):
        self.link, self.sent = socket.socket(type=socket.SOCK_DGRAM), 0

    def publish(self):
        global count
        with socket.socket(type=socket.SOCK_DGRAM) as link:
            link.bind(("127.0.0.1", 0))
            link.sendto(b"news", link.getsockname())
        PLACE += 1

    def kept(self):
        return PLACE

count, tables, default = 0, {"queue": [0]}, Client()
"""
IN_CLIENT = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a client's fields are not compared")


@pytest.mark.parametrize(
    "place", ["count", "tables['queue'][0]", "Client.made", "default.sent", pytest.param("self.sent", marks=IN_CLIENT)]
)
def test_the_resume_parks_and_can_be_settled(attempts, scripts, place):
    env = {"PYTHONPATH": str(scripts.write(LIBRARY.replace("PLACE", place), "site-packages/bus.py").parent)}
    attempts.write("import bus\nclient = bus.Client()\ntool(lambda: client.publish())(), crash(), print(client.kept())")
    assert attempts.run(env=env | {"CRASH": ""}).code == -9
    assert "changed data that bus keeps" in attempts.run(env=env).stderr
    assert attempts.settle("--not-done", env=env).stdout == "1\n"

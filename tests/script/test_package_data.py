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
HELD = "import bus\nclient = bus.Client()\ntool(lambda: client.publish())(), crash(), print(client.kept())"
IMPORTED = """
@tool
def publish():
    import bus
    bus.Client().publish()

publish(), crash()
import bus
print(bus.default.kept())
"""


@pytest.mark.parametrize(
    ("place", "source"),
    [
        *((place, HELD) for place in ["count", "tables['queue'][0]", "Client.made", "default.sent", "self.sent"]),
        ("count", IMPORTED),
    ],
    ids=lambda value: {HELD: "held", IMPORTED: "imported"}.get(value),
)
def test_the_resume_parks_and_can_be_settled(attempts, scripts, place, source):
    env = {"PYTHONPATH": str(scripts.write(LIBRARY.replace("PLACE", place), "site-packages/bus.py").parent)}
    attempts.write(source)
    assert attempts.run(env=env | {"CRASH": ""}).code == -9
    assert "changed data that bus keeps" in attempts.run(env=env).stderr
    assert attempts.settle("--not-done", env=env).stdout == "1\n"


def test_a_tool_that_only_imports_its_library_is_skipped(attempts, scripts):
    env = {"PYTHONPATH": str(scripts.write(LIBRARY.replace("PLACE", "self.sent"), "site-packages/bus.py").parent)}
    attempts.write(IMPORTED)
    assert attempts.run(env=env | {"CRASH": ""}).code == -9
    assert attempts.run(env=env).stdout == "0\n"

"""A runner does for a team's script only what that script may do, and does not let it speak in the runner's name."""

import os
import socket

import pytest
from support.stand_in_gateway import StandInGateway

from lookahead.calls.saving import Save
from lookahead.core import wire
from lookahead.core.messages import Closed, Exit, Request
from lookahead.core.nodes import Ended, Quit, Usage, Why
from lookahead.runner import imports
from lookahead.runner.environments import Environment
from lookahead.transport import http1

REQUEST = Request("GET", "http://127.0.0.1/", (), b"")
SENDING = """
    import ctypes, os, socket
    sockets = [int(fd) for fd in os.listdir("/proc/self/fd") if "socket:" in os.path.realpath(f"/proc/self/fd/{{fd}}")]
    [agent] = [fd for fd in sockets if socket.socket(fileno=os.dup(fd)).type == socket.SOCK_STREAM]
    ctypes.CDLL(None).write(agent, {data!r}, len({data!r}))
"""


@pytest.mark.parametrize(
    "message",
    [
        Save(99, (), True),
        Usage(cores=1e9),
        Quit(Why.EVICTED),
        Closed("a script may say this"),
    ],
    ids=lambda message: type(message).__name__,
)
async def test_a_script_cannot_send_a_runners_messages(tmp_path, message):
    async with StandInGateway(tmp_path) as gateway:
        attempt = gateway.start(SENDING.format(data=wire.pack(message)))
        end, is_allowed = await attempt.end(), type(message) is Closed
        assert type(end) is (Exit if is_allowed else Ended), attempt.text(2)
        assert (message in attempt.of(type(message))) == is_allowed, attempt.text(2)


def test_a_node_sets_no_socket_option_that_takes_a_privilege():
    http1.prepare(REQUEST._replace(socket_options=((socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1),)))
    with pytest.raises(ValueError, match="socket option"):
        http1.prepare(REQUEST._replace(socket_options=((socket.SOL_SOCKET, socket.SO_MARK, 1),)))


def test_warm_imports_are_planned_from_no_file_that_the_script_could_not_read(tmp_path):
    (script := tmp_path / "script.py").write_text("import httpx, helper, numpy")
    (tmp_path / "helper.py").write_text("import pandas")
    libraries = {"httpx", "pandas", "numpy"}
    assert libraries < {*imports.plan(str(script), [str(tmp_path)]).warm}
    assert libraries & {*imports.plan(str(script), [str(tmp_path)], may_read=str(script).__eq__).warm} == {"httpx"}


@pytest.mark.parametrize("put", [os.link, os.symlink])
@pytest.mark.parametrize(
    ("listing", "text"),
    [("conda-meta/a.json", '{"files": ["a"]}'), ("lib/python3/site-packages/a.dist-info/RECORD", "../../../a,,")],
)
def test_an_environments_lists_are_not_read_through_a_symbolic_link(tmp_path, listing, text, put):
    (tmp_path / "private").write_text(text)
    (path := tmp_path / "script/env" / listing).parent.mkdir(parents=True)
    put(tmp_path / "private", path)
    assert Environment(tmp_path / "script", "env/").has_installed("env/a") == (put is os.link)

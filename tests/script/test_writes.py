"""A read is never answered from before a write that it must see, however the script writes."""

import functools
import threading
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer

import pytest

TOOLS = """
import os, subprocess, threading, time, urllib.request
from agent_tools import ask
from lookahead import tool

@tool(prefetch=True, reads=lambda name: name)
def read(name):
    return urllib.request.urlopen(os.environ["FILES"] + name).read().decode()

"""

WRITERS = {
    "a file that stays open across a call": """
with open("data", "w") as file:
    file.write(ask("text"))
print(read("data"))
""",
    "a long-lived handle": """
file = open("data", "a")
for n in range(3):
    ask(f"wait {n}")
    file.write(str(n))
    file.flush()
    print(read("data"))
""",
    "a subprocess that outlasts a call": """
child = subprocess.Popen("sleep 0.8; echo new > data", shell=True)
ask("meanwhile")
child.wait()
print(read("data"))
""",
    "a side effect around another": """
@tool(writes="other")
def inner():
    pass

@tool(writes="data")
def outer():
    inner()
    time.sleep(0.6)
    with open("data", "w") as file:
        file.write("new")

ask("first")
outer()
print(read("data"))
""",
    "a side effect on another thread": """
@tool(writes="data")
def slow():
    time.sleep(0.9)
    with open("data", "w") as file:
        file.write("new")

@tool(writes="other")
def quick():
    pass

thread = threading.Thread(target=slow)
thread.start()
ask("first")
quick()
ask("second")
thread.join()
print(read("data"))
""",
}


@pytest.mark.parametrize("writer", WRITERS)
def test_a_read_sees_the_write(scripts, tmp_path, writer):
    cwd = tmp_path / "served"
    cwd.mkdir()
    path = scripts.write(TOOLS + 'ask("warm up"), ask("the shadow")\n' + WRITERS[writer])
    with ThreadingHTTPServer(("127.0.0.1", 0), functools.partial(SimpleHTTPRequestHandler, directory=cwd)) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        outcomes = []
        for run in scripts.plain, scripts.ahead:
            (cwd / "data").write_text("old")
            outcomes.append(run(path, cwd=cwd, env={"FILES": f"http://127.0.0.1:{server.server_port}/"})[:3])
        server.shutdown()
    assert outcomes[0][0] == 0 and outcomes[1] == outcomes[0]

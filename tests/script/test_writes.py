"""A read is never answered from before a write that it must see, however the script writes."""

import functools
import threading
import time
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest

TOOLS = """
import os, subprocess, threading, time, urllib.request
from agent_tools import ask
from lookahead import tool

@tool(prefetch=True, reads=lambda name: name)
def read(name):
    return urllib.request.urlopen(os.environ["FILES"] + name).read().decode()

@tool
def start_job():
    urllib.request.urlopen(os.environ["FILES"] + "job", b"").read()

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
    "a subprocess that outlasts its tool": """
@tool(writes="data")
def start():
    return subprocess.Popen("sleep 0.8; echo new > data", shell=True)

child = start()
ask("meanwhile")
child.wait()
print(read("data"))
""",
    "a response that outlasts its tool": """
@tool(writes="data")
def build():
    return urllib.request.urlopen(os.environ["FILES"] + "stream", b"")

print(build().read(), read("data"))
""",
    "a write that takes effect during a sleep": """
time.sleep(0.05)
start_job()
time.sleep(1.5)
print(read("data"))
""",
    "a job that is polled, then fetched": """
start_job()
while read("data") != "new":
    time.sleep(0.2)
print(read("data?whole"))
""",
    "polls that differ": """
start_job()
for n in range(4):
    last = read(f"data?try={n}")
    time.sleep(0.5)
print(last)
""",
    "a long poll": """
start_job()
read("wait")
print(read("data"))
""",
    "a long poll through the same helper, on the same line": """
def get(name):
    return read(name)

@tool(prefetch=True, reads="job")
def read(name):
    return urllib.request.urlopen(os.environ["FILES"] + name).read().decode()

start_job()
print(get("wait"), get("data"))
""",
    "a long poll and the fetch from one place": """
start_job()
for name in "wait", "data":
    print(read(name))
""",
    "a long poll amid fetches from one place": """
start_job()
print([read(name) for name in ("other", "wait", "data?1", "other?1", "data?2")])
""",
    "a long poll and the fetch in one tool": """
@tool(prefetch=True, reads="job", quota="jobs")
def result():
    return [urllib.request.urlopen(os.environ["FILES"] + name).read() for name in ("other", "wait", "data")]

start_job()
print(result())
""",
    "a long poll and the fetch from one place, with no HTTP": """
@tool(prefetch=True, reads="job")
def look(path, until):
    while until not in (text := open(path).read()):
        time.sleep(0.01)
    time.sleep(0.02)
    return text

start_job()
print([look(path, until) for path, until in (("other", ""), ("data", "new"), ("data", ""))])
""",
    "long polls that differ and time out": """
start_job()
for n in range(8):
    last = read(f"wait?briefly={n}")
print(last)
""",
    "long polls that time out": """
start_job()
for _ in range(8):
    if read("wait?briefly") == "new":
        print("done")
        break
""",
    "jobs that are each awaited, then fetched": """
start_job()
for poll in "data?1", "data?2", "wait":
    read(poll)
    last = read("data?after=" + poll)
print(last)
""",
    "polls with no sleep": """
start_job()
while read("data") != "new":
    pass
print(read("data?whole"))
""",
    "a sleep in the reading tool": """
@tool(prefetch=True, reads="data")
def patient_read(name):
    time.sleep(1.5)
    return urllib.request.urlopen(os.environ["FILES"] + name).read().decode()

start_job()
print(patient_read("data"))
""",
    **{
        f"a wait by {name}": f"import asyncio, select\nstart_job()\n{wait}\nprint(read('data'))"
        for name, wait in {
            "asyncio": "asyncio.run(asyncio.sleep(1.5))",
            "an event": "threading.Event().wait(1.5)",
            "select": "select.select([], [], [], 1.5)",
            "a busy loop": "while open('data').read() != 'new': pass",
        }.items()
    },
    "a read through an inner tool": """
@tool(prefetch=True)
def fetch():
    return urllib.request.urlopen(os.environ["FILES"] + "data").read()

@tool(prefetch=True, reads="data")
def outer():
    return fetch()

@tool(writes="data")
def slow():
    urllib.request.urlopen(os.environ["FILES"] + "stream", b"").read()

slow()
print(outer())
""",
    "a mark that would use up an argument": """
@tool(prefetch=True, reads=lambda names: list(names))
def read_all(names):
    return [read(name) for name in names]

print(read_all(name for name in ["data"]))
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


class Files(SimpleHTTPRequestHandler):
    """A POST changes the file `data` 0.7 s after it is answered, or for /stream as its answer ends."""

    def do_GET(self):
        """/wait answers once the file has changed, and /wait?briefly after 0.3 s at the latest."""
        for due, change in self.server.changes:
            if time.monotonic() >= due:  # However late its thread is.
                change.join()
        if self.path.startswith("/wait"):
            deadline = time.monotonic() + (0.3 if "briefly" in self.path else 60)
            while Path(self.directory, "data").read_text() != "new" and time.monotonic() < deadline:
                time.sleep(0.01)
            self.path = "/data"
        super().do_GET()

    def do_POST(self):
        draft = Path(self.directory, "draft")
        draft.write_text("new")
        change = threading.Timer(0.7, draft.replace, [draft.with_name("data")])
        change.start()
        self.server.changes.append((time.monotonic() + 0.7, change))
        self.send_response(200)
        self.end_headers()
        self.wfile.write(b"started")
        if self.path == "/stream":
            change.join()


@pytest.mark.parametrize("writer", WRITERS)
def test_a_read_sees_the_write(scripts, tmp_path, writer):
    cwd = tmp_path / "served"
    cwd.mkdir()
    path = scripts.write(TOOLS + 'ask("warm up"), ask("the shadow")\n' + WRITERS[writer])
    with ThreadingHTTPServer(("127.0.0.1", 0), functools.partial(Files, directory=cwd)) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        outcomes = []
        for run in scripts.plain, scripts.ahead:
            (cwd / "data").write_text("old")
            (cwd / "other").write_text("other")
            server.changes = []
            outcomes.append(run(path, cwd=cwd, env={"FILES": f"http://127.0.0.1:{server.server_port}/"})[:3])
        server.shutdown()
    assert outcomes[0][0] == 0 and outcomes[1] == outcomes[0]

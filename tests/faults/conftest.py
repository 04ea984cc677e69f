"""Places to run a script and crash it: `lookahead run`, and a cluster whose nodes a test may kill."""

import os
import signal
import tempfile
import uuid
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest

from lookahead.chaos.controls import Operator
from lookahead.cluster.node import pid_of
from lookahead.core.config import load

QUOTAS = ("--quota", "model=10", "--quota", "single=1", "--cancellable", "model", "--cancellable", "single")


@contextmanager
def _cluster(*options):
    with tempfile.TemporaryDirectory(prefix="lookahead-faults-") as folder:
        os.chmod(folder, 0o711)
        with Operator.up(Path(folder), *options) as operator:
            yield operator


@pytest.fixture
def own_cluster():
    return _cluster


@pytest.fixture(scope="module")
def _shared():
    with _cluster("--runners", "2", "--gateways", "3", *QUOTAS) as operator:
        yield operator


@pytest.fixture
def nodes(_shared):
    """Two runners and three gateways, made whole again after the test."""
    yield _shared
    config, dead = load(_shared.config), []
    for node in config.nodes:
        if pid := pid_of(config, node):
            with suppress(ProcessLookupError):
                os.killpg(pid, signal.SIGCONT)
        else:
            dead.append(node.name)
    if dead:
        _shared.start(dead, wait=True)


class Local:
    """One run, which has the same name in lookahead and in the simulator's log."""

    def __init__(self, scripts):
        self.scripts, self.flags, self.options = scripts, [], []
        self.run = uuid.uuid4().hex
        self.traces = scripts.folder.parent / "traces.txt"
        self.process = None

    def env(self):
        return self.scripts.sim.env(self.run) | {"TRACES": str(self.traces)}

    def command(self):
        return ["run", *QUOTAS, *self.options, "--run-id", self.run, self.script]

    def write(self, source, *name):
        self.script = self.scripts.write(PREAMBLE + source, *name)

    def start(self, source=None):
        if source:
            self.write(source)
        self.process = self.scripts.start(*self.command(), env=self.env(), run=self.run)
        return self.process

    def crash(self):
        os.killpg(self.process.pid, signal.SIGKILL)
        self.process.communicate(timeout=60)

    def resume(self):
        self.start()

    def finish(self, code=0, timeout=200):
        self.stdout, self.stderr = self.process.communicate(timeout=timeout)
        assert self.process.returncode == code, self.stderr
        return self.stdout

    def cli(self, command, *options):
        return self.scripts.cli(command, *self.flags, self.run, *options, env=self.env())

    def steps(self, *steps, **match):
        self.scripts.sim.script(steps, run=self.run, **match)

    def calls(self, tool=None):
        return [entry for entry in self.scripts.sim.log(self.run) if tool in (None, entry["tool"])]

    def await_call(self, text, times=1):
        self.scripts.sim.wait_for(lambda log: sum(text in str(e["args"]) for e in log) >= times, run=self.run)

    def seen(self):
        """The lines that the script's `seen()` wrote, in all of its attempts."""
        lines = self.traces.read_text().splitlines() if self.traces.exists() else []
        return [line.partition("\t")[0] for line in lines]


class Clustered(Local):
    def __init__(self, scripts, nodes):
        super().__init__(scripts)
        self.nodes, self.flags = nodes, ["--cluster", nodes.config]

    def command(self):
        shipped = [f"--env={name}={value}" for name, value in self.env().items()]
        return ["submit", *self.flags, *self.options, "--run-id", self.run, *shipped, "--wait", self.script]

    def crash(self):
        self.nodes.signal(self.nodes.named("runner"), signal.SIGKILL)

    def resume(self):
        self.nodes.start(self.nodes.named("runner"), wait=True)


PREAMBLE = """
import os, posix
import httpx
from lookahead import call_id, tool; from lookahead.script.files.raw import OURS

http = httpx.Client(
    base_url=os.environ["AGENT_URL"], headers={"Authorization": "Bearer " + os.environ["AGENT_RUN"]}, timeout=600
)
# Opened so, it is neither recorded nor fenced, and every attempt adds its lines.
traces = open(posix.open(os.environ["TRACES"], os.O_WRONLY | os.O_CREAT | os.O_APPEND | OURS), "a", buffering=1)


def seen(*values):
    print(*values, end=f"\\t{os.getpid()}\\n", file=traces)


def chat(prompt, **options):
    messages = [{"role": "user", "content": text} for text in prompt.split("|")]
    return http.post("/v1/chat/completions", json={"model": "sim", "messages": messages, "temperature": 1}, **options)


def text(response):
    return response.raise_for_status().json()["choices"][0]["message"]["content"]


@tool(prefetch=True, quota="model")
def ask(prompt):
    return text(chat(prompt))


@tool(writes="outbox")
def notify(text):
    return http.post("/tools/notify", json={"text": text, "id": call_id()}).status_code

"""


@pytest.fixture
def clustered(scripts, nodes):
    return Clustered(scripts, nodes)


@pytest.fixture
def local(scripts):
    return Local(scripts)


@pytest.fixture(params=["local", "clustered"])
def place(request):
    return request.getfixturevalue(request.param)

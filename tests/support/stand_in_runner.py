"""Real gateway processes, and real runners in the test's process, whose scripts the test plays by hand."""

import asyncio
import copy
import json
import subprocess
import sys
from contextlib import suppress
from functools import partial
from types import SimpleNamespace
from unittest import mock
from unittest.mock import AsyncMock, Mock

import tomlkit

from lookahead.client.gateways import Gateways
from lookahead.core import bundle, config
from lookahead.core.job import Job
from lookahead.core.messages import Arrived, Call, Exit, Granted, Guess, Kept, Need, Output, Park, Plan, Request
from lookahead.core.nodes import Beat, Envelope, Hello
from lookahead.runner import attempt, node
from lookahead.runner.pressure import Reading
from lookahead.runner.setup import setup_from
from support.replicas import free_port

_EMPTY = bundle.serialise([])
JOB = Job(bundle.hash_of(_EMPTY), "script.py", code="one")
_MAIN = """
import sys
from lookahead.core import config
from lookahead.gateway import node
from lookahead.relay.node import within
from lookahead.gateway.runs import outcomes, salvage
{}
cluster = config.load(sys.argv[1])
node.main(cluster, sys.argv[2], None, lambda: within(cluster, cluster.node(sys.argv[2])))
"""


class StandInAttempt(attempt.Attempt):
    """A runner's attempt with its real session, and the test in place of the script and its agent."""

    def __init__(self, runner, link, *args, **options):
        super().__init__(*args, **options)
        self.runner, self.gateway, self.channel = runner, link.channel.name, link.channel
        self._parts, self._waits, self.granted = {}, {}, []
        self._agent = Mock(from_gateway=self.hear, is_passing=False, close=dict)
        self._killed = asyncio.Event()

    @property
    def revoked(self):
        return self.dismissed.is_set()

    @property
    def adoptable(self):
        """Unless its runner `keeps_scripts`, it ends with its gateway's connection."""
        return self.runner.keeps_scripts and not self.revoked and (self.stay.has_concluded or not self.over)

    async def run(self, *_):
        await self._killed.wait()
        await self.dismissed.wait()

    def _kill(self):
        self._killed.set()

    def _to_agent(self, message):
        if type(message) is Park:
            self.hear(message)
        super()._to_agent(message)

    def send(self, message):
        """Say what the script would."""
        self._guarded(self._conclude if type(message) in (Exit, Park) else self._to_session, message)

    def crash(self, reason="it was killed", blame=True):
        self._end(reason, blame=blame)

    def _wait(self, key):
        return self._waits.setdefault(key, asyncio.get_running_loop().create_future())

    def hear(self, message):
        if type(message) is Arrived:
            self._parts.setdefault(message.part.key, []).append(message.part)
        elif type(message) is Granted:
            self.granted.append(message.key)
        elif type(message) is Park:
            self._wait(message.key).set_result(message)
        elif type(message) is Kept and message.key in self._parts:
            parts = self._parts[message.key]
            if parts[message.number].last and not self._wait(message.key).done():
                self._wait(message.key).set_result(b"".join(part.data for part in self._parts.pop(message.key)))

    def _request(self, url, path, body):
        headers = ("Host", "sim"), ("Authorization", f"Bearer {self.assign.run}"), ("Content-Type", "application/json")
        data = json.dumps(body).encode()
        return Request("POST", url + path, (*headers, ("Content-Length", str(len(data)))), data)

    def _question(self, url, text):
        return self._request(url, "/v1/chat/completions", {"messages": [{"role": "user", "content": text}]})

    def ask(self, url, key, text=None):
        """A future for the saved body."""
        self.send(Need(key, Call("ask", "model", "script.py:1"), self._question(url, text or key)))
        return self._wait(key)

    def guess(self, url, keys):
        call = Call("ask", "model", "script.py:1")
        self.send(Plan(tuple(Guess(key, call, self._question(url, key), 1.0) for key in keys), {}, ()))

    def notify(self, url, key="effect.1.0", quota=None):
        """A future for the saved body, or for a `Park`."""
        request = self._request(url, "/tools/notify", {"message": key})
        self.send(Need(key, Call("notify", quota, "script.py:2"), request, effect=True))
        return self._wait(key)

    def finish(self, text=b""):
        if text:
            self.send(Output(1, self.assign.written[0][0], text))
        self.send(Exit(0, {}))


class _Wire:
    """A runner's connection, which carries nothing while the runner is silent."""

    def __init__(self, runner, name, channel):
        self._runner, self.name, self._channel = runner, name, channel
        self.closed = asyncio.get_running_loop().create_future()
        channel.closed.add_done_callback(lambda _: runner.unless_silent(self.closed.set_result, None))

    def __getattr__(self, name):
        return getattr(self._channel, name)

    def send(self, message):
        if type(message) is Hello and not self._runner.keeps_scripts:  # No gateway then waits to adopt one.
            message = message._replace(boot="", process=(), disk="")
        if type(message) is not Beat or not self._runner.silent:
            self._runner.unless_silent(self._channel.send, message)

    def start(self, receive):
        def hear(message):
            if type(message) is not Envelope:
                self._runner.messages.append(message)
            self._receive(message)

        self._receive = receive
        self._channel.start(partial(self._runner.unless_silent, hear))


class StandInRunner(node.Runner):
    """While it is `silent`, it is cut off from all other nodes."""

    def __init__(self, cluster, name, capacity, assigned, keeps_scripts=False):
        listed = config.Node(name, "runner", "127.0.0.1", "127.0.0.1", {}, "", capacity)
        pressure = Mock(reading=Reading(0, cpu_room=1 << 20, memory_room=1 << 20), cores=1.0, cores_name=0)
        workshop = AsyncMock(pressure=pressure, interpreters=Mock(), has_walls=True, has_moat=True)
        with (
            mock.patch.multiple(node, Workshop=lambda _: workshop, Pulse=Mock()),
            mock.patch.object(node.machine, "folder_name", lambda _: name),
        ):
            super().__init__(setup_from(cluster, listed)._replace(neighbours=1), None)
        self.name, self.keeps_scripts, self.messages, self.channels = name, keeps_scripts, [], {}
        self._assigned, self._wires, self._held = assigned, [], None
        self._lag = AsyncMock(seconds=0.0, to_report=0.0)
        self._links.check = partial(self.unless_silent, self._links.check, keep=False)
        self._relays._connect = partial(self._connect, self._roster.connect_relay)
        self._tasks = [asyncio.create_task(self.serve())]
        self._tasks[0].add_done_callback(lambda task: task.cancelled() or task.result())

    @property
    def silent(self):
        return self._held is not None

    @silent.setter
    def silent(self, is_silent):
        held, self._held = self._held or [], None
        if is_silent:
            self._held = held
        for act in () if is_silent else held:
            act()

    def unless_silent(self, act, *args, keep=True):
        if not self.silent:
            act(*args)
        elif keep:
            self._held.append(partial(act, *args))

    async def _connect(self, connect, peer):
        if self.silent:
            raise ConnectionError("this runner is cut off")
        self._wires.append(wire := _Wire(self, peer, await connect(peer)))
        return wire

    async def join(self, gateway):
        async with asyncio.timeout(60):
            while True:
                with suppress(OSError):
                    self.channels[gateway] = wire = await self._connect(self._roster.connect, gateway)
                    break
                await asyncio.sleep(0.05)
        self._tasks.append(asyncio.create_task(self._serve_link(node.Link(wire, self._links.holdings.open()))))
        await asyncio.sleep(0)

    def _accept(self, link, assign):
        def start(*args, **options):
            started = StandInAttempt(self, link, *args, **options)
            asyncio.get_running_loop().call_soon(self._assigned, started)
            return started

        with mock.patch.object(node, "Attempt", start):
            super()._accept(link, assign)
        if (started := link.attempts.get(assign.run)) and started.stay:
            exits = started.stay.session.outlet._exits = copy.copy(self._exits)
            exits.relays = SimpleNamespace(
                choose=partial(self._relay_of, started), await_link=lambda: asyncio.sleep(0.05)
            )

    def _relay_of(self, attempt, _):
        """The relay in the attempt's own gateway, so that a test knows which process sends a call."""
        links = (link for link in self._relays._links.values() if link.is_open)
        return next((link for link in links if link.address.name == attempt.gateway), None)

    def _forget(self, attempt, link):
        if not self._tasks[0].cancelling():
            super()._forget(attempt, link)

    def owe(self, news):
        self._links.deliver(news)

    def _handle_signals(self):
        pass

    async def _idle(self):
        pass

    _call_all = _gauge = _prune = _idle

    def die(self):
        self.silent = True
        for task in (*self._tasks, *self._hub.tasks, *self._attempts.values(), *self._seeing_out.values()):
            task.cancel()
        for wire in self._wires:
            wire.abort()
        self._hub.upstream.close()


class Rig:
    """A cluster's gateways. `attempts` is a queue of what they assign to any runner."""

    def __init__(self, folder, conninfo, gateways, **settings):
        self.folder, self.names = folder, [f"gateway{n}" for n in range(1, gateways + 1)]
        nodes = {n: {"role": "gateway", "api_port": free_port(), "channel_port": free_port()} for n in self.names}
        document = {"version": 1, "secret": "s" * 32, "postgres": conninfo, "nodes": nodes, **settings}
        (folder / "cluster.toml").write_text(tomlkit.dumps(document))
        self.config = config.load(folder)
        self.processes, self.runners = {}, []
        self.attempts = asyncio.Queue()

    def start(self, name, patch=""):
        with open(self.folder / f"{name}.log", "a") as log:
            command = [sys.executable, "-c", _MAIN.format(patch), self.folder, name]
            self.processes[name] = subprocess.Popen(command, stderr=log)

    async def add_runner(self, capacity=1000, gateways=None, **options):
        name = f"runner{len(self.runners)}"
        runner = StandInRunner(self.config, name, capacity, self.attempts.put_nowait, **options)
        self.runners.append(runner)
        for name in gateways or self.names:
            await runner.join(name)
        return runner

    def _client(self, at):
        return Gateways(self.config._replace(nodes=(self.config.node(at),)))

    async def ask(self, *args, at="gateway1"):
        return await asyncio.to_thread(self._client(at).ask, *args)

    async def upload(self):
        await self.ask("upload", JOB.bundle, bundle.compress(_EMPTY))

    async def submit(self, run, at="gateway1", job=JOB, env=None):
        await self.ask("submit", run, job, env or {}, at=at)

    async def begin(self, run, at="gateway1"):
        await self.submit(run, at)
        attempt = await self.next_attempt()
        assert attempt.gateway == at
        return attempt

    async def next_attempt(self):
        return await asyncio.wait_for(self.attempts.get(), 60)

    async def result(self, run, at="gateway1"):
        """The run once it has ended or parked, and its standard output."""
        *pieces, end = await asyncio.to_thread(list, self._client(at).stream("follow", lambda: (run, (0, 0))))
        return end.value, b"".join(piece.data for piece in pieces if piece.stream == 1)

    def close(self):
        for runner in self.runners:
            runner.die()
        for process in self.processes.values():
            process.kill()
            process.wait()

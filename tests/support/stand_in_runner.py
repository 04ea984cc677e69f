"""Real gateway processes, and a runner that the test plays by hand."""

import asyncio
import json
import subprocess
import sys
from contextlib import suppress

import tomlkit

from lookahead.client.gateways import Gateways
from lookahead.core import bundle, config, machine
from lookahead.core.channel import connect
from lookahead.core.handover import Gone, Release
from lookahead.core.job import Job
from lookahead.core.messages import Arrived, Call, Exit, Guess, Kept, Need, Output, Park, Plan, Request
from lookahead.core.nodes import BEAT_SECONDS, Assign, Beat, Envelope, GoAhead, Hello, Revoke
from support.replicas import free_port

_EMPTY = bundle.serialise([])
JOB = Job(bundle.hash_of(_EMPTY), "script.py", code="one")
_MAIN = """
import sys
from lookahead.core import config
from lookahead.gateway import node
from lookahead.gateway.runs import outcomes
{}
node.main(config.load(sys.argv[1]), sys.argv[2])
"""


class StandInAttempt:
    def __init__(self, runner, gateway, channel, assign):
        self.runner, self.gateway, self.channel, self.assign = runner, gateway, channel, assign
        self.revoked = False
        self.held_back = None  # A list, to keep each `GoAhead` in instead of answering it.
        self._parts, self._waits = {}, {}

    def send(self, message):
        self.channel.send(Envelope(self.assign.run, self.assign.epoch, message))

    def _wait(self, key):
        return self._waits.setdefault(key, asyncio.get_running_loop().create_future())

    def hear(self, message):
        if type(message) is Arrived:
            self._parts.setdefault(message.part.key, []).append(message.part)
        elif type(message) is GoAhead:
            self.send(message) if self.held_back is None else self.held_back.append(message)
        elif type(message) is Park:
            self._wait(message.key).set_result(message)
        elif type(message) is Kept:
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


class StandInRunner:
    def __init__(self, cluster, name, capacity, assigned):
        self.name, self.silent, self.messages = name, False, []
        self._cluster, self._capacity, self._assigned = cluster, capacity, assigned
        self._attempts, self.channels = {}, {}
        self._beating = asyncio.create_task(self._beat())

    async def join(self, gateway):
        node = self._cluster.node(gateway)
        async with asyncio.timeout(60):
            while True:
                with suppress(OSError):
                    channel = await connect(node.host, node.ports["channel"], self._cluster.secret)
                    break
                await asyncio.sleep(0.05)
        self.channels[gateway] = channel
        channel.closed.add_done_callback(lambda _: self._end_scripts(channel))
        channel.send(Hello(self.name, machine.identity(), self._capacity))
        channel.send(Beat(0))
        channel.start(lambda message: self._hear(gateway, channel, message))

    def _end_scripts(self, channel):
        """Unlike a real runner's, its scripts end with their connection."""
        for name, attempt in self._attempts.items():
            if attempt.channel is channel:
                self.owe(Gone(*name))

    def _hear(self, gateway, channel, message):
        if type(message) is Envelope:
            self._attempts[message.run, message.epoch].hear(message.message)
        elif type(message) is Assign:
            self._attempts[message.run, message.epoch] = attempt = StandInAttempt(self, gateway, channel, message)
            self._assigned(attempt)
        elif type(message) in (Revoke, Release):
            self._attempts[message].revoked = True
            self.owe(Gone(*message))
        else:
            self.messages.append(message)

    def owe(self, news):
        for channel in () if self.silent else self.channels.values():
            channel.send(news)

    async def _beat(self):
        while True:
            await asyncio.sleep(BEAT_SECONDS)
            for channel in () if self.silent else self.channels.values():
                channel.send(Beat(0))

    def die(self):
        self._beating.cancel()
        for channel in self.channels.values():
            channel.abort()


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

    async def add_runner(self, capacity=1000, gateways=None):
        runner = StandInRunner(self.config, f"runner{len(self.runners)}", capacity, self.attempts.put_nowait)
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

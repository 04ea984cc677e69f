"""A real runner process, and a gateway whose every message the test decides.

It says that all is saved, and gives no call a slot. The runner also shows it what each script asks of its session,
and lets it answer in the session's place.
"""

import asyncio
import fcntl
import hashlib
import os
import socket
import sys
import termios
import textwrap
import uuid
from collections import defaultdict
from functools import partial

from lookahead.calls.saving import Save, Stored
from lookahead.client.folder import pack
from lookahead.core import channel
from lookahead.core.handover import Gone
from lookahead.core.job import Job
from lookahead.core.messages import Exit, Output, Park, Trail
from lookahead.core.nodes import (
    Alive,
    Assign,
    Beat,
    Bundle,
    Ended,
    Envelope,
    Fetch,
    FilePiece,
    FilePieceKept,
    Hello,
    LateRows,
    OutcomeKept,
    Revoke,
    Saved,
    receipt_for,
)
from lookahead.store.base import Kind, Row
from lookahead.store.record import Record

SECRET = "a-secret-for-these-tests-only"
_RUNNER = """
import os, sys
from lookahead.core.config import Config, Node
from lookahead.runner.node import main
from lookahead.runner.pressure import Reading
from lookahead.runner.setup import drop_variables, setup_from
from lookahead.runner.attempt import Attempt
from lookahead.runner.stay import Stay
def show(self, message, receive=Stay.receive):
    if type(message).__name__ in ("Need", "Plan", "Put", "Asleep", "Closed"):
        self._line.tell(message)
    elif type(message).__name__ == "Trail" and message.awaited:
        self._line.tell(message._replace(entries=()))
    receive(self, message)
def answer(self, message, receive=Attempt.receive):
    (Attempt._to_agent if type(message).__name__ in ("Arrived", "Kept", "Granted") else receive)(self, message)
Stay.receive, Attempt.receive = show, answer
Reading.is_crowded = False  # Other work on this machine must not switch looking ahead off.
gateway = Node("gateway1", "gateway", "127.0.0.1", "127.0.0.1", {"channel": int(sys.argv[1])}, "")
runner = Node(os.path.basename(sys.argv[2]), "runner", "127.0.0.1", "127.0.0.1", {}, sys.argv[2], int(sys.argv[3]))
drop_variables(secret := sys.stdin.read())
main(setup_from(Config("", secret, (gateway, runner), {}), runner))
"""


class Attempt:
    def __init__(self, gateway, assign):
        self.gateway, self.assign, self.messages = gateway, assign, []

    def of(self, *kinds):
        return [message for message in self.messages if type(message) in kinds]

    def text(self, stream=1):
        return b"".join(output.data for output in self.of(Output) if output.stream == stream).decode()

    def send(self, message):
        self.gateway.channel.send(Envelope(self.assign.run, self.assign.epoch, message))

    async def first(self, *kinds):
        try:
            return (await self.gateway.until(lambda: self.of(*kinds)))[0]
        except TimeoutError as error:
            error.add_note(f"The runner had said: {self.messages[-20:]}")
            raise

    async def line(self):
        await self.gateway.until(lambda: "\n" in self.text() or self.of(Exit, Ended, Park))
        assert "\n" in self.text(), self.messages
        return self.text().splitlines()[0]

    async def end(self):
        return await self.first(Exit, Ended, Park)

    async def output(self):
        """That of a script that has to succeed."""
        end = await self.end()
        assert type(end) is Exit and end.code == 0, (end, self.text(2))
        return self.text()


class StandInGateway:
    def __init__(self, root, name="runner1", capacity=8, env=None, terminal=None, prefix=(), patch=""):
        self._patch = patch
        self.root, self.data, self._capacity, self._env = root, root / "data" / name, capacity, env or {}
        self.data.mkdir(parents=True)
        self.messages, self._attempts, self._bundles = defaultdict(list), {}, {}
        self._news, self.opened = asyncio.Event(), None
        self.keeps_files, self._terminal, self._prefix = True, terminal, prefix

    async def __aenter__(self):
        self._server = await channel.listen("127.0.0.1", 0, SECRET, self._accept)
        port = next(s.getsockname()[1] for s in self._server.sockets if s.family == socket.AF_INET)
        self.runner = await asyncio.create_subprocess_exec(
            *self._prefix,
            *(sys.executable, "-c", self._patch + _RUNNER, str(port), str(self.data), str(self._capacity)),
            stdin=asyncio.subprocess.PIPE,
            env=os.environ | self._env,
            start_new_session=True,
            preexec_fn=self._terminal and partial(fcntl.ioctl, self._terminal, termios.TIOCSCTTY, 0),
        )
        self.runner.stdin.write(SECRET.encode())
        self.runner.stdin.close()
        await self.until(lambda: self.messages[Hello])
        return self

    async def __aexit__(self, *_):
        if self.runner.returncode is None:
            self.runner.kill()
        await self.runner.wait()
        self.channel.abort()
        self._server.close()

    def start(self, source, files=(), *, env=None, epoch=1, run=None, written=(b"", b""), trail=(), local=True, **job):
        folder = self.root / uuid.uuid4().hex
        for name, text in {"script.py": source, **dict(files)}.items():
            (folder / name).parent.mkdir(parents=True, exist_ok=True)
            (folder / name).write_text(textwrap.dedent(text))
            os.utime(folder / name, (1e9, 1e9))  # Equal files make an equal bundle.
        shipment = pack(folder / "script.py")
        self._bundles[shipment.hash] = shipment.bundle()
        assign = Assign(
            run=run or uuid.uuid4().hex,
            epoch=epoch,
            job=Job(shipment.hash, "script.py", **{"line_buffered": True, "sequential": True, **job}),
            env=env or {},
            quotas={},
            trail=tuple(trail),
            written=tuple((len(data), hashlib.sha256(data).hexdigest()) for data in written),
            local=local,
            opened=self.opened,
        )
        attempt = self._attempts[assign.run, epoch] = Attempt(self, assign)
        for stream, data in enumerate(written, 1):
            if data:
                self.channel.send(Saved(stream, data, ()))
        self.channel.send(assign)
        return attempt

    async def until(self, condition):
        async with asyncio.timeout(120):
            while not (value := condition()):
                self._news.clear()
                await self._news.wait()
        return value

    def _accept(self, connection):
        def receive(message):
            if type(message) is Hello:  # A runner that is behind makes other connections, only to say so.
                self.channel = connection
            elif type(message) is Beat:  # Or the runner would hang up if a script took ten seconds to start.
                connection.send(Alive())
            self._receive(message)

        connection.start(receive)

    def _receive(self, message):
        self._news.set()
        self.messages[type(message)].append(message)
        if type(message) is Fetch:
            self.channel.send(Bundle(message.bundle, self._bundles.get(message.bundle)))
        elif type(message) is FilePiece and self.keeps_files:
            self.channel.send(FilePieceKept(*message[:3]))
        elif type(message) is Gone:
            self.channel.send(OutcomeKept(message.run, "", message.born))
        elif type(message) is LateRows and not any(row[0] == Kind.OUTCOME for row in message.rows):
            self.channel.send(receipt_for(message))
        elif type(message) in (Envelope, Ended):
            attempt = self._attempts[message.run, message.epoch]
            attempt.messages.append(inner := getattr(message, "message", message))
            if type(inner) is Save:
                attempt.messages += _contents(inner)
                attempt.send(Stored(inner.number))
                if inner.ending:
                    self.channel.send(Revoke(message.run, message.epoch))


def _contents(save):
    for row in (Row(*row) for row in save.rows):
        if row.kind == Kind.TRAIL:
            yield Trail(row.number, tuple(Record([row._replace(number=0)]).trail), awaited=False)
        elif row.kind == Kind.OUTPUT:
            yield Output(int(row.key), row.number, row.data)
    if save.ending:
        yield save.ending.park or Exit(save.ending.code, save.ending.notes)

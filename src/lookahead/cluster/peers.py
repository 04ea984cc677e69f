"""The gate port, on which the three nodes of a role tell each other how they are. It takes only their certificates."""

from __future__ import annotations

import asyncio
import contextlib
import logging
import signal
import socket
import time
from abc import ABC, abstractmethod
from pathlib import Path
from typing import Any, Generic, Protocol, TypeVar

import aiohttp
import msgspec
from aiohttp import web

from lookahead.core import tls
from lookahead.core.config import Config, Node, join_address
from lookahead.core.errors import UsageError
from lookahead.core.waiting import wait_for

TICK = 0.2
CALM_TICK = 1.0
_HURRIED_TICK, _HURRY_SECONDS = 0.04, 1.0  # Just after a peer has gone, when all runs may be waiting for the next step.
SILENCE = 2.5
"""A node that has not answered for this many seconds counts as gone. A wrong guess costs a failover, never data."""

UNREACHABLE = (aiohttp.ClientError, OSError)  # TimeoutError is an OSError.
log = logging.getLogger("lookahead.cluster")


class Status(Protocol):
    @property
    def ready(self) -> bool: ...


_S = TypeVar("_S", bound=Status)


def open_session(config: Config, node: Node, keep_seconds: float = 15.0) -> aiohttp.ClientSession:
    """A client for gate ports and etcd, which presents `node`'s certificate. Idle connections stay so long."""
    return aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(ssl=tls.client_context(config, node), keepalive_timeout=keep_seconds),
        timeout=aiohttp.ClientTimeout(total=SILENCE),
        raise_for_status=True,
    )


async def ask(session: aiohttp.ClientSession, node: Node, path: str, kind: type[_S], **body: Any) -> _S | None:
    """A gate port's answer, or None if there is none in time."""
    try:
        async with session.post(f"https://{node.address('gate')}/{path}", json=body) as response:
            return msgspec.json.decode(await response.read(), type=kind)
    except UNREACHABLE:
        return None


def answer(value: object) -> web.Response:
    return web.Response(body=msgspec.json.encode(value), content_type="application/json")


class Supervisor(ABC, Generic[_S]):
    """Runs one server, taking a step towards what it should be doing on every tick."""

    replaces: tuple[str, ...] = ()  # The folders in the node's `data` that it may delete.

    def __init__(self, config: Config, node: Node, status_type: type[_S]) -> None:
        self.config, self.node = config, node
        self.peers = [peer for peer in config.of_role(node.role) if peer != node]
        self.session = open_session(config, node)
        self.app = web.Application()
        self.state = "starting"
        self.authority = Path(node.data, "settings", "authority.pem")
        self.credentials = Path(node.data, "settings", "node.pem")
        self._status_type = status_type
        self._heard: dict[str, _S | None] = {}
        self._stirred = asyncio.Event()  # Clear while all three nodes are well.
        self._stirred.set()
        self._hurried_until = 0.0

    @abstractmethod
    async def status(self) -> _S: ...

    @abstractmethod
    async def step(self) -> bool:
        """True if there was nothing to do."""

    @abstractmethod
    async def stop(self) -> None: ...

    async def news_of(self, peer: Node) -> _S | None:
        """Wait for a peer's next word. Return None if it counts as gone."""
        asked_at, news = time.monotonic(), await ask(self.session, peer, "news", self._status_type)
        if news is None and time.monotonic() > asked_at + SILENCE + TICK / 2:  # It is this node that was held up.
            return await ask(self.session, peer, "status", self._status_type)
        return news

    def others(self) -> list[_S]:
        """The last word of each peer that is answering."""
        return [status for status in self._heard.values() if status is not None]

    def absent(self) -> str:
        return " and ".join(peer.name for peer in self.peers if self._heard.get(peer.name) is None)

    def say(self, state: str) -> None:
        if state != self.state:
            self.state = state
            log.info("%s", state)

    async def run(self) -> None:
        """Until SIGTERM or SIGINT."""
        async with self.session:
            await self._run()

    async def _run(self) -> None:
        self._check_folder()
        await self.stop()  # A server from before, if its supervisor was killed and it was not.
        self._check_ports()
        self.app.router.add_post("/status", self._answer_status)
        self.app.router.add_post("/news", self._answer_news)
        server = web.AppRunner(self.app, access_log=None, shutdown_timeout=0.1)
        await server.setup()
        context = tls.server_context(self.config, self.node, mutual=True)
        await web.TCPSite(server, self.node.listen, self.node.ports["gate"], ssl_context=context).start()
        work = asyncio.gather(self._keep_stepping(), *map(self._listen_to, self.peers))
        for number in (signal.SIGTERM, signal.SIGINT):
            asyncio.get_running_loop().add_signal_handler(number, work.cancel)
        try:
            await work
        except asyncio.CancelledError:
            self.say("stopping")
            self._stirred.set()
        finally:
            await self.stop()
            await server.cleanup()

    def _check_folder(self) -> None:
        """A node makes `settings` before anything else, so until then all that is in its folder is someone else's."""
        for path in (Path(self.node.data, name) for name in self.replaces):
            if path.exists() and not self.authority.parent.exists():
                raise UsageError(
                    f"{self.node.name} did not make {path}, and would replace it: move it away, or give the node "
                    f"another `data` in {self.config.path}"
                )

    def _check_ports(self) -> None:
        """Fail now and clearly, or a taken port would look like a server that keeps crashing."""
        node = self.node
        for name, port in node.ports.items():
            try:
                socket.create_server((node.listen, port), family=socket.getaddrinfo(node.listen, port)[0][0]).close()
            except OSError as error:
                raise UsageError(
                    f"{node.name} cannot listen on {join_address(node.listen, port)} ({error.strerror}): stop what "
                    f"uses that port, or change its {name}_port, host or listen in {self.config.path}"
                ) from None

    def write_credentials(self) -> None:
        self.authority.parent.mkdir(exist_ok=True)
        write_if_changed(self.authority, tls.authority(self.config))
        write_if_changed(self.credentials, tls.credentials(self.config, self.node))

    async def _answer_status(self, request: web.Request) -> web.Response:
        return answer(await self.status())

    async def _answer_news(self, request: web.Request) -> web.Response:
        """Held back while all is well. The asker then polls seldom, yet sees at once if this process dies."""
        await self._rest(CALM_TICK - TICK)
        return answer(await self.status())

    async def _rest(self, seconds: float) -> None:
        with contextlib.suppress(TimeoutError):
            await wait_for(self._stirred.wait(), seconds)

    async def _keep_stepping(self) -> None:
        prepared = False
        while True:
            idle = False
            try:
                prepared = prepared or self._prepare()
                idle = await self.step()
            except UNREACHABLE as error:  # A full disk or a silent etcd: both can pass.
                self.say(f"held up: {str(error) or 'no answer in time'}")
            if idle and sum(other.ready for other in self.others()) == len(self.peers):
                self._stirred.clear()
                await self._rest(CALM_TICK)
            else:
                self._stirred.set()
                await self._tick()

    async def _tick(self) -> None:
        await asyncio.sleep(_HURRIED_TICK if time.monotonic() < self._hurried_until else TICK)

    def _prepare(self) -> bool:
        """On a full disk, the credentials of the last start do for now."""
        try:
            self.write_credentials()
        except OSError:
            if not self.credentials.exists():
                raise
            return False
        return True

    async def _listen_to(self, peer: Node) -> None:
        while True:
            asked_at, status = time.monotonic(), await self.news_of(peer)
            is_gone = status is None and time.monotonic() < asked_at + SILENCE  # Mere silence may be lateness.
            if is_gone and (before := self._heard.get(peer.name)) and before.ready:
                self._hurried_until = time.monotonic() + _HURRY_SECONDS
            self._heard[peer.name] = status
            if status is None or not status.ready:
                self._stirred.set()
            await self._tick()


def write_if_changed(path: Path, text: str) -> bool:
    """Replace a file whole, so that a full disk leaves the old one. True if it was different."""
    if path.exists() and path.read_bytes() == text.encode():
        return False
    fresh = path.with_name(path.name + ".new")
    fresh.write_bytes(text.encode())
    fresh.replace(path)
    return True

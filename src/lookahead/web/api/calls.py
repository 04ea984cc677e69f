"""One request as its handler sees it, and the ways in which a handler has it carried out."""

from __future__ import annotations

import asyncio
import json
import os
import pickle
import sys
import tempfile
import threading
from collections.abc import Callable
from concurrent.futures import Future
from pathlib import Path
from subprocess import PIPE
from typing import Any, NamedTuple, TypeVar

from lookahead.client.client import Client
from lookahead.core import disk, tls
from lookahead.core.callers import Caller
from lookahead.core.config import Config, Node
from lookahead.core.login import Login
from lookahead.gateway.front.api import Operations
from lookahead.gateway.front.desk import Desk
from lookahead.web.api.errors import Rejection
from lookahead.web.api.places import Places
from lookahead.web.api.shapes import BatchRetry
from lookahead.web.api.submitter import Upload

_T = TypeVar("_T")
_THREADS, _PROCESSES = 64, 4
_SUBMITTER = "-P", "-c", "from lookahead.web.api.submitter import main; main()"
_UPLOAD = "lookahead-upload-"


class Service:
    """What all the requests to one gateway share."""

    def __init__(self, config: Config, gateway: Node, desk: Desk) -> None:
        self.desk, self.config, self._client = desk, config, Client(config)
        self._authority = tls.authority(config) if config.tls else ""
        self._threads, self._processes = asyncio.Semaphore(_THREADS), Places(_PROCESSES)
        self._batch_retries = Places(_PROCESSES)  # They can take long, and must not keep submits waiting.
        self._uploads = os.path.join(gateway.data, "uploads")
        disk.clear_leftovers(Path(self._uploads), _UPLOAD)  # What a killed gateway has left there is not encrypted.

    def _login(self, token: str) -> Login:
        """A team's request is carried out with its own token, so it can do no more than that team's commands can."""
        return Login(self.config.api_urls, token, self._authority)

    async def ask(self, work: Callable[[Client], _T], token: str | None) -> _T:
        """Call the client in a thread. It is a daemon, so one that waits for the store cannot hold up a shutdown."""
        outcome: Future[_T] = Future()

        def run() -> None:
            try:
                outcome.set_result(work(self._client if token is None else Client(self._login(token))))
            except Exception as error:
                outcome.set_exception(error)

        await self._threads.acquire()
        outcome.set_running_or_notify_cancel()
        ended = asyncio.wrap_future(outcome)
        ended.add_done_callback(lambda _: self._threads.release())
        threading.Thread(target=run, daemon=True).start()
        return await asyncio.shield(ended)

    async def ship(self, upload: Upload, team: str, token: str | None) -> Any:
        """Have a `submitter` process carry out a request that has code, and return its answer."""
        places = self._batch_retries if upload.shape is BatchRetry else self._processes
        async with places.taken_by(team):
            os.makedirs(self._uploads, exist_ok=True)
            with tempfile.TemporaryDirectory(prefix=_UPLOAD, dir=self._uploads) as folder:
                process = await asyncio.create_subprocess_exec(
                    sys.executable, *_SUBMITTER, cwd=folder, stdin=PIPE, stdout=PIPE
                )
                cluster = self.config if token is None else self._login(token)
                try:
                    printed, _ = await process.communicate(pickle.dumps((cluster, upload)))
                finally:
                    if process.returncode is None:
                        process.kill()
                        await process.wait()
        if not printed:
            raise Rejection(500, f"the process for this request ended with {process.returncode}: see the gateway's log")
        status, answer = json.loads(printed)
        if status != 200:
            raise Rejection(status, answer)
        return answer


class Call(NamedTuple):
    service: Service
    caller: Caller
    credential: str
    subject: str  # The run or batch that the path names, as the caller knows it.
    path: str  # The file that it names.
    query: Any  # Of the route's `query` type.
    body: Any  # Of its `body` type, or an `Upload` if that type has code.

    @property
    def stored(self) -> str:
        """The store's name for the subject."""
        return self.caller.stored(self.subject)

    @property
    def operations(self) -> Operations:
        return Operations(self.service.desk, self.service.config, self.caller)

    async def ask(self, work: Callable[[Client], _T]) -> _T:
        return await self.service.ask(work, self.credential if self.caller.token else None)

    async def ship(self) -> Any:
        return await self.service.ship(self.body, self.caller.team, self.credential if self.caller.token else None)

"""Runs the rows of a local batch, a few at a time, under one quota.

    python -m lookahead.local.driver FOLDER [tied]

Each row is an ordinary local run, but has no sidecar of its own. Its script hands its socket and its lock to this
process, which serves all of them from one hub. The scripts die with it, and the next driver resumes them.
"""

from __future__ import annotations

import asyncio
import contextlib
import os
import socket
import subprocess
import sys
import tempfile
from collections.abc import Collection, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import IO

from lookahead.calls.session import Session
from lookahead.client.local_batches import passed_limit, present_outcome
from lookahead.client.strays import kill_family
from lookahead.core import vault, wire
from lookahead.core.job import CANNOT_INSTALL
from lookahead.core.machine import allow_most_files
from lookahead.core.settings import Settings, absolute, run_folder
from lookahead.local import again, sidecar
from lookahead.local.launch import WITHOUT_FOLDER
from lookahead.store import batches, sqlite
from lookahead.store.base import Batch, Kind, Row
from lookahead.store.local_batches import BatchFile, StoredRow

_SCRIPT = WITHOUT_FOLDER + "from lookahead.local.member import become_script; become_script()"
_LOOK_SECONDS = 0.2
_RUNS_A_CORE, _MOST_BY_DEFAULT = 4, 32  # Scripts mostly wait, but each takes memory.
_LONGEST_COMPLAINT = 2500


class _Stores:
    """The records of the runs that are being served, as one store."""

    def __init__(self) -> None:
        self.open: dict[str, sqlite.SqliteStore] = {}

    async def write(self, batches: Sequence[Batch]) -> Collection[tuple[str, int]]:
        fenced: list[tuple[str, int]] = []
        for batch in batches:
            store = self.open.get(batch.run)
            fenced += await store.write([batch]) if store else [(batch.run, batch.epoch)]
        return fenced

    async def rows(self, run: str, kinds: Collection[Kind] = tuple(Kind)) -> Sequence[Row]:
        return await self.open[run].rows(run, kinds)


class Driver:
    def __init__(self, batch: BatchFile) -> None:
        self._batch, self._plan, self._stores = batch, batch.plan, _Stores()
        self._hub = sidecar.hub_for(self._stores, self._plan.settings)
        self._rows: set[asyncio.Task[None]] = set()
        self._scripts: set[subprocess.Popen[bytes]] = set()
        self._draining: set[Session] = set()  # Their scripts have ended, and their guesses still hold slots.
        self._is_halting = False
        cores = len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1
        self._usual_live = min(_RUNS_A_CORE * cores, _MOST_BY_DEFAULT)

    def halt(self) -> None:
        """Kill the scripts, and start no more."""
        self._is_halting = True
        for script in self._scripts:
            if script.returncode is None:
                kill_family(script.pid)

    async def run(self) -> None:
        while self._look():
            done, self._rows = await asyncio.wait(self._rows, timeout=_LOOK_SECONDS, return_when="FIRST_COMPLETED")
            for task in done:
                task.result()
        if not self._is_halting:
            self._batch.end("finished")
        await self._hub.close()

    def _look(self) -> bool:
        """Start as many rows as there is room for. Returns whether any is going."""
        batch, plan, state = self._batch, self._batch.read_plan(), self._batch.state()
        if state.state == "cancelled":
            self.halt()
        waiting = batch.rows(["waiting"]) if state.state == "running" and not self._is_halting else iter(())
        while len(self._rows) < (plan.max_live or self._usual_live) and (row := next(waiting, None)):
            if plan.max_failures and batch.count(*batches.FAILURES) - state.forgiven >= plan.max_failures:
                batch.end("stopped", batches.too_many_failures(plan.max_failures))
                break
            # From here on, a row with no folder is one whose run has been deleted.
            folder = run_folder(row.run)
            for level in () if row.has_begun else (os.path.dirname(folder), folder):
                os.makedirs(level, 0o700, exist_ok=True)
            if batch.end_wait(row.number, row.run, "running"):
                self._rows.add(asyncio.create_task(self._run_row(row)))
        if len(self._draining) == len(self._rows) and next(waiting, None) is None:
            for session in self._draining:  # No call is left that they could crowd.
                session.hang_up()
        return bool(self._rows)

    async def _run_row(self, row: StoredRow) -> None:
        complaint = None
        while (outcome := await asyncio.to_thread(present_outcome, row.run)) == "running":
            if self._is_halting:
                return
            await asyncio.sleep(_LOOK_SECONDS)  # An operator has resumed it.
        is_past_limit = outcome == "errored" and bool(await asyncio.to_thread(passed_limit, row.run))
        if (is_past_limit or outcome in ("interrupted", "cancelled")) and not self._is_halting:
            now = self._batch.read_plan().settings  # A repeat may have raised its limits.
            settings = self._plan.settings._replace(
                run_id=row.run, in_batch=True, time_limit=now.time_limit, memory_limit=now.memory_limit
            )
            # As a shell would pass them on, whatever the locale.
            args = {place: os.fsdecode(word.encode(errors="surrogateescape")) for place, word in row.input.args.items()}
            complaint = await self._attempt(settings, row.input._replace(args=args).fill(self._plan.args))
            outcome = await asyncio.to_thread(present_outcome, row.run)
        if complaint and not self._is_halting:
            self._batch.set_outcome(row.number, "failed", complaint)
            if complaint.startswith(CANNOT_INSTALL):
                self._batch.end("stopped", CANNOT_INSTALL)
        else:
            self._batch.set_outcome(row.number, outcome)

    async def _attempt(self, settings: Settings, args: tuple[str, ...]) -> str | None:
        """Run a script to its end. If it could not begin, returns why."""
        loop = asyncio.get_running_loop()
        with contextlib.ExitStack() as stack:
            stderr = stack.enter_context(tempfile.TemporaryFile())
            try:
                log = stack.enter_context(again.begin_log(settings.run_id))
                script, handover = self._spawn(settings, args, stderr)
            except OSError as error:
                return f"its script could not be started: {error}"
            stack.enter_context(script)
            stack.enter_context(handover)
            threads = stack.enter_context(ThreadPoolExecutor(2))
            self._scripts.add(script)
            copying = loop.run_in_executor(threads, again.copy_output, settings.run_id, script, log)
            _, fds, *_ = await loop.run_in_executor(threads, socket.recv_fds, handover, 1, 2)
            if fds:
                stack.callback(os.close, fds[1])
                await self._serve(fds[0], settings, args)
            await copying
            await loop.run_in_executor(threads, script.wait)
            self._scripts.remove(script)
            if fds:
                return None
            stderr.seek(0)
            said = stderr.read().decode(errors="replace").strip().removeprefix("lookahead: ")
            return said[:_LONGEST_COMPLAINT] or "its script was killed as it started"

    def _spawn(
        self, settings: Settings, args: tuple[str, ...], stderr: IO[bytes]
    ) -> tuple[subprocess.Popen[bytes], socket.socket]:
        """Returns the script, and the socket on which it will hand over its descriptors."""
        ours, theirs = socket.socketpair()
        with theirs, tempfile.TemporaryFile() as told:
            told.write(vault.current().close(wire.pack((self._plan.script, args, settings, os.getpid()))))
            told.flush()
            fds = told.fileno(), theirs.fileno()
            command = [sys.executable, "-c", _SCRIPT, *map(str, fds)]
            streams = {"stdin": subprocess.DEVNULL, "stdout": subprocess.PIPE, "stderr": stderr}
            return subprocess.Popen(command, cwd=self._plan.folder, pass_fds=fds, bufsize=0, **streams), ours  # type: ignore[call-overload]

    async def _serve(self, fd: int, settings: Settings, args: tuple[str, ...]) -> None:
        run = settings.run_id
        with socket.socket(fileno=fd) as sock:
            path = absolute(self._plan.script, self._plan.folder)
            if isinstance(begun := sidecar.begin(settings, path, args), Exception):
                return await asyncio.to_thread(sidecar.refuse, sock, settings, begun)
            self._stores.open[run], epoch = begun
            session = None
            try:
                program = sidecar.program_of(path, args)
                session = await sidecar.attend(self._hub, sock, settings, epoch, program, is_shared=True)
                self._draining.add(session)
                await sidecar.see_through(self._hub, session)
            finally:
                self._draining.discard(session)
                self._stores.open.pop(run).close()


async def _drive(folder: str, is_tied: bool) -> None:
    with contextlib.closing(BatchFile(folder)) as batch:
        driver, loop = Driver(batch), asyncio.get_running_loop()

        def on_hang_up() -> None:
            loop.remove_reader(0)
            driver.halt()

        if is_tied:
            loop.add_reader(0, on_hang_up)
        try:
            await driver.run()
        finally:
            driver.halt()


if __name__ == "__main__":
    allow_most_files()
    asyncio.run(_drive(sys.argv[1], sys.argv[2:] == ["tied"]))
    with contextlib.suppress(OSError):
        sqlite.expire()

"""The runs of `lookahead run` on this machine."""

from __future__ import annotations

import fcntl
import math
import os
import signal
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Collection, Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from lookahead.client import local_rows
from lookahead.client.backend import Origin
from lookahead.client.describe import STOPPABLE, kept_as
from lookahead.core.api import Conflict, UnknownRun
from lookahead.core.errors import STOPPED, UsageError
from lookahead.core.messages import Output
from lookahead.core.polling import holds_within
from lookahead.core.settings import MODULE, absolute, run_folder, state_folder
from lookahead.record import complete, logs, spool
from lookahead.store import sqlite
from lookahead.store.base import Kind, Run
from lookahead.store.endings import ACTIVE
from lookahead.store.record import Record

_POLL_SECONDS = 0.05
_STOP_SECONDS = 5.0
_END_IT = "end that process, as `lookahead cancel` does unless the run has finished"


def started_as(run: str) -> tuple[Origin, str]:
    """How the run was last started, and in which folder."""
    script, args, folder, settings = sqlite.read_launch(run_folder(run))
    return Origin(absolute(script, folder), args, settings), folder


def _file(run: str, name: str) -> Path:
    return Path(run_folder(run), name)


def _as_stopped(run: Run) -> Run:
    """The store knows no `cancel`, and takes a script that Ctrl-C or a signal's handler ended to have finished."""
    ending = run.ending if run.state == "finished" else None
    if _lacks_output(run) or (ending and (ending.code == -signal.SIGINT or STOPPED in ending.notes)):
        run = run._replace(state="interrupted")
    with suppress(FileNotFoundError):
        if run.state != "finished" and _file(run.id, "cancelled").read_text() == str(run.epoch):
            return run._replace(state="cancelled", ending=None)
    return run


def _refuse_submitter(submitter: str | None) -> None:
    if submitter is not None:
        raise UsageError("local runs have no submitter: leave out --submitter, or add --cluster")


def _still_running(pids: Sequence[int]) -> str:
    return f"a command of it is still running, as process {', '.join(map(str, pids))}"


def _last_used(run: Run) -> float:
    """A run that was killed has no time of ending."""
    return run.ended or max(path.stat().st_mtime for path in Path(run_folder(run.id)).iterdir())


class Local:
    def runs(self, limit: int, state: str | None) -> Sequence[Run]:
        found = map(_as_stopped, sqlite.list_runs(None if state else limit, state not in (None, "finished")))
        return [run for run in found if state in (None, run.state)][:limit]

    def run(self, run: str) -> Run:
        if found := sqlite.read_run(run):
            return _as_stopped(found)
        raise UnknownRun(f"there is no run {run} in {state_folder()}: see `lookahead list`, or add --cluster")

    def record(self, run: str, kinds: Collection[Kind]) -> Record:
        holds_within(_STOP_SECONDS, lambda: self.run(run).state in ACTIVE or not _is_being_written(run))
        record = sqlite.read_record(run, kinds) if set(kinds) - {Kind.TRAIL, Kind.OUTPUT} else Record()
        if Kind.TRAIL in kinds:
            record.trail = spool.read(spool.trail_of(run))
        if Kind.OUTPUT in kinds:
            for output in _news(_readers(run)):
                record.output[output.stream] += output.data
            if self.run(run).state not in ("finished", *ACTIVE):
                for number, now in record.output.items():
                    kept = b"".join(logs.Reader(str(_file(run, logs.FINISHED)), number).news())
                    now[:] = max(now, bytearray(kept), key=len)
        return record

    def checkout(self, run: str, folder: str) -> Origin:
        self.run(run)
        return started_as(run)[0]

    def follow(self, run: str) -> Iterator[Output | Run]:
        readers = _readers(run)
        while True:
            now = self.run(run)
            is_over = now.state not in ACTIVE and not _is_being_written(run)
            yield from _news(readers)
            if is_over and _file(run, logs.CUT).exists() and _file(run, logs.WHOLE).exists():
                raise Conflict(
                    f"run {run} is {now.state}, but the end of its output could not be kept in {run_folder(run)}: "
                    f"make room there, and see all of it with `lookahead run --run-id {run} SCRIPT`"
                )
            if is_over:
                yield now
                return
            time.sleep(_POLL_SECONDS)

    @contextmanager
    def _turn(self, run: str) -> Iterator[None]:
        """The commands that change a run take turns, from their look at its state until their change shows in it."""
        with ExitStack() as turn:
            with suppress(FileNotFoundError):
                turn.callback(os.close, folder := os.open(run_folder(run), os.O_RDONLY))
                fcntl.flock(folder, fcntl.LOCK_EX)
            yield

    @contextmanager
    def kept_stopped(self, run: str) -> Iterator[Run]:
        """Keep any attempt from starting, and any other command from changing the run. It may be active already."""
        while True:
            with self._turn(run), sqlite.unless_running(run_folder(run)) as is_stopped:
                if (found := self.run(run)).state in ACTIVE or is_stopped:
                    yield found
                    return
            time.sleep(_POLL_SECONDS)

    def cancel(self, run: str, force: bool = False, spares_commands: bool = False) -> None:
        local_rows.take_back(run)
        holds_within(_STOP_SECONDS, lambda: not local_rows.is_driven(run, "running") or self.run(run).state in ACTIVE)
        with self._turn(run):
            self._cancel(run, spares_commands)

    def _cancel(self, run: str, spares_commands: bool) -> None:
        from lookahead.client.strays import kill_family

        now = self.run(run)
        pid = sqlite.script_pid(run_folder(run))
        if now.state == "running" and not pid:
            raise Conflict(f"run {run} has no process here: cancel it in the container or on the machine that runs it")
        with open(os.open(_file(run, "cancelled"), os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "w") as mark:
            mark.write(str(now.epoch))
        if now.state == "running" and pid:
            kill_family(pid)  # As on a cluster. A handler could make the run count as finished.
            holds_within(_STOP_SECONDS, lambda: getattr(sqlite.read_run(run), "state", None) != "running")
        if not spares_commands:
            for stray in self._strays(run):
                kill_family(stray)
            if not holds_within(_STOP_SECONDS, lambda: not self._strays(run)):
                raise Conflict(f"run {run} is cancelled, but {_still_running(self._strays(run))}: end it yourself")

    def _strays(self, run: str) -> list[int]:
        """The commands that have outlived a killed script. Only their age tells them from those of its retries."""
        from lookahead.client import strays

        if not (found := sqlite.read_run(run)) or kept_as(_as_stopped(found)) == "finished":
            return []
        saved = spool.read(spool.trail_of(run))
        others = (other.submitted for other, _ in self._others_in_line(run, saved))
        return strays.of_unended_commands(saved, min((at for at in others if at > found.submitted), default=math.inf))

    def _others_in_line(self, run: str, saved: Sequence[bytes]) -> Iterator[tuple[Run, list[bytes]]]:
        """Yield the runs that this one is a retry of, and its own retries, each with its trail."""
        from lookahead.record import lineage

        for name in (line := lineage.Line(run, saved)):
            if line.has(entries := spool.read(spool.trail_of(name))):
                yield self.run(name), entries

    def cancel_all(self, state: str | None, submitter: str | None, script: str | None, force: bool) -> Sequence[str]:
        _refuse_submitter(submitter)
        runs = [run for each in STOPPABLE if state in (None, each) for run in self.runs(sys.maxsize, each)]
        chosen = [run.id for run in runs if script in (None, os.path.basename(run.script))]
        refusals = []
        for run in chosen:
            try:
                self.cancel(run)
            except Conflict as error:
                refusals.append(str(error))
        if refusals:
            raise Conflict("\n".join(refusals))
        return chosen

    def delete(self, run: str) -> None:
        if local_rows.is_driven(run, "waiting"):
            raise Conflict(f"run {run} is queued: stop it with `lookahead cancel`, then delete it")
        with self._turn(run):
            if pids := self._strays(run):
                raise Conflict(f"run {run} is kept, since {_still_running(pids)}: {_END_IT}")
            if not sqlite.delete(run_folder(run)):
                raise Conflict(f"run {run} is still going: stop it with `lookahead cancel`, then delete it")

    def prune(self, seconds: float, states: Sequence[str], submitter: str | None, dry: bool) -> dict[str, int]:
        _refuse_submitter(submitter)
        before, counts = time.time() - seconds, Counter[str]()
        for run in self.runs(sys.maxsize, None):
            with suppress(FileNotFoundError):  # Something else has just deleted it.
                is_chosen = (state := kept_as(run)) in states and _last_used(run) <= before
                if is_chosen and not local_rows.is_driven(run.id) and not self._strays(run.id):
                    counts[state] += dry or self._delete_unless_resumed(run)
        return dict(+counts)

    def _delete_unless_resumed(self, run: Run) -> bool:
        with self._turn(run.id):
            return sqlite.delete(run_folder(run.id), lambda _: self.run(run.id).epoch == run.epoch)

    def resume(self, run: Run, entry: bytes | None, force: bool = False) -> None:
        """The new process has this one's environment, since a run's own is never stored."""
        with self._turn(run.id):
            now = self.run(run.id)
            if entry is not None and (now.epoch, now.state) != (run.epoch, run.state):
                raise Conflict(f"run {run.id} has been cancelled, settled or resumed meanwhile: see `lookahead show`")
            if now.epoch != run.epoch:
                return
            complete.check(run_folder(run.id))
            origin, folder = started_as(run.id)
            for path in (origin.script, folder):
                if path != MODULE and not os.path.exists(path):
                    raise Conflict(f"run {run.id} cannot start again without {path}: put it back")
            if entry is not None:
                self._settle(run, entry, force)
            nothing = subprocess.DEVNULL
            process = subprocess.Popen(
                [sys.executable, "-P", "-m", "lookahead.local.again", run.id],
                env=os.environ | {"LOOKAHEAD_STATE": state_folder()},
                cwd=folder,
                stdin=nothing,
                stdout=nothing,
                stderr=nothing,
                start_new_session=True,
            )
            holds_within(float("inf"), lambda: self.run(run.id).epoch > run.epoch or process.poll())
            if process.returncode and not holds_within(_STOP_SECONDS, lambda: self.run(run.id).epoch > run.epoch):
                raise Conflict(f"run {run.id} did not start: see why with `lookahead run --run-id {run.id} SCRIPT`")

    def _settle(self, run: Run, entry: bytes, force: bool) -> None:
        from lookahead.client import strays
        from lookahead.core.parking import cannot_be_done, names_no_call
        from lookahead.record.trail import decode

        settled, saved = decode(entry), spool.read(spool.trail_of(run.id))
        if settled.done and names_no_call(settled.key):
            raise Conflict(cannot_be_done(run.id))
        if not (force or settled.done) and (pids := strays.still_at(settled.key, saved)):
            raise Conflict(
                f"the command that parked run {run.id} is still running, as process {', '.join(map(str, pids))}: wait "
                "for it or end it, and look again at what it did. If that is another process, add --force"
            )
        self._warn_others(run.id, saved, entry)
        with locked(_file(run.id, "lock")):  # No attempt writes the trail meanwhile.
            if len(spool.read(spool.trail_of(run.id))) != len(saved):
                raise Conflict(f"run {run.id} has been started again meanwhile: see `lookahead show`")
            spool.append(run.id, entry)

    def _warn_others(self, run: str, saved: Sequence[bytes], settlement: bytes) -> None:
        from lookahead.record import lineage

        for other, entries in self._others_in_line(run, saved) if lineage.lets_go_on(saved, settlement) else ():
            if warning := lineage.warning_of(run, other, entries):
                with locked(_file(other.id, "lock")):
                    spool.append(other.id, warning)


@contextmanager
def locked(path: Path) -> Iterator[None]:
    with open(os.open(path, os.O_RDONLY | os.O_CREAT, 0o600), "rb") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        yield


def _is_being_written(run: str) -> bool:
    """Whether what a resumed script has printed may still be on its way to the log."""
    with suppress(FileNotFoundError), _file(run, logs.WHOLE).open("rb") as log:
        try:
            fcntl.flock(log, fcntl.LOCK_SH | fcntl.LOCK_NB)
        except BlockingIOError:
            return True
    return False


def _lacks_output(run: Run) -> bool:
    """Whether a power cut, a kill or a full disk may have cut the log of a finished run. A replay mends that."""
    return run.state == "finished" and not _is_being_written(run.id) and _file(run.id, logs.OPEN).exists()


def _readers(run: str) -> dict[int, logs.Reader]:
    return {number: logs.Reader(run_folder(run), number) for number in logs.NAMES}


def _news(readers: dict[int, logs.Reader]) -> Iterator[Output]:
    for number, reader in readers.items():
        for data in reader.news():
            yield Output(number, reader.offset - len(data), data)

"""The batches of `lookahead run --each` on this machine. Each is run by a process of its own: see `local.driver`."""

from __future__ import annotations

import os
import sqlite3
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Collection, Iterator, Sequence
from contextlib import closing, contextmanager, suppress

from lookahead.client.local import Local
from lookahead.core.api import Conflict, UnknownRun
from lookahead.core.errors import SUDDEN, UsageError
from lookahead.core.limits import PASSED, is_raised
from lookahead.core.polling import holds_within
from lookahead.core.settings import MODULE, Settings, absolute, run_folder, state_folder
from lookahead.record import bequest
from lookahead.store import batches, endings, local_batches
from lookahead.store.base import Kind
from lookahead.store.batches import BatchStatus, Input, RowResult
from lookahead.store.local_batches import UNSETTLED, BatchFile, Plan, StoredRow

LOG = "driver.log"
_LOCK_SECONDS = 1.0  # A driver that is ending, or a reader, has let go of the lock by then.
_STOP_SECONDS = 30.0


def present_outcome(run: str) -> str:
    """That of a row whose run has been started, by the run's own record. One that `os._exit` has ended can go on."""
    try:
        found = Local().run(run)
    except UnknownRun:
        return "interrupted" if os.path.exists(run_folder(run)) else "deleted"
    is_sudden = found.state == "finished" and found.ending and SUDDEN in found.ending.notes
    return "interrupted" if is_sudden else endings.outcome_of(found)


def passed_limit(run: str) -> str:
    """The limit that has ended a run: time, memory or none."""
    with suppress(UnknownRun):
        if ending := Local().run(run).ending:
            return str(ending.notes.get(PASSED, ""))
    return ""


@contextmanager
def _opened(name: str) -> Iterator[BatchFile]:
    if not os.path.exists(folder := local_batches.folder_of(name)):
        raise batches.unknown(name)
    try:
        with closing(BatchFile(folder)) as file:
            yield file
    except sqlite3.Error as error:
        raise UsageError(f"cannot use batch {name} ({error}): restore {folder}, or delete it to forget it") from None


def _waiting_as(state: str) -> str:
    """The outcome that is shown for the rows which have not begun, in a batch in this state."""
    return {"running": "queued", "interrupted": "interrupted"}.get(state, "cancelled")


class LocalBatches:
    def __init__(self) -> None:
        self._runs = Local()

    def submit(
        self,
        script: str,
        args: tuple[str, ...],
        settings: Settings,
        rows: Sequence[Input],
        limits: tuple[int | None, int | None],
    ) -> None:
        """Make the batch that `settings` name, or give one that is there these options. `start` then runs it."""
        if script != MODULE and not os.access(script, os.R_OK):
            raise UsageError(f"cannot open the script {script}: give the path of a file that you can read")
        plan = Plan(settings.run_id, script, args, os.getcwd(), batches.digest(rows), len(rows), settings, *limits)
        try:
            local_batches.create(plan, rows)
        except (OSError, sqlite3.Error) as error:
            raise UsageError(f"cannot keep the batch ({error}): set LOOKAHEAD_STATE to a writable folder") from None
        with _opened(plan.name) as file:
            before = file.plan
            is_same_script = absolute(before.script, before.folder) == absolute(script, plan.folder)
            if not is_same_script or (before.args, before.digest) != (args, plan.digest):
                raise batches.differs(plan.name)
            limits = plan.max_live or before.max_live, plan.max_failures or before.max_failures
            file.replace_plan(before._replace(settings=plan.settings, max_live=limits[0], max_failures=limits[1]))
            raised = {
                "time": is_raised(settings.time_limit, before.settings.time_limit),
                "memory": is_raised(settings.memory_limit, before.settings.memory_limit),
            }
            for row in file.rows(("errored",)) if any(raised.values()) else ():
                if raised.get(passed_limit(row.run)):
                    file.let_go_on(row.number)

    def start(self, name: str, is_tied: bool = False) -> subprocess.Popen[bytes] | None:
        """Start the batch's driver with this process's environment, unless it has one.

        One that `is_tied` kills its scripts and ends when its standard input is closed, as by this process's end.
        """
        with _opened(name) as file:
            deadline = time.monotonic() + _LOCK_SECONDS
            while (lock := file.lock()) is None:
                if time.monotonic() > deadline:
                    return None
                time.sleep(0.02)
            try:
                to_resume = ("running", "interrupted") if file.state().state == "running" else ()
                for row in file.rows(UNSETTLED):
                    outcome = present_outcome(row.run)
                    file.set_outcome(row.number, "waiting" if outcome in to_resume else outcome)
                with open(
                    os.open(os.path.join(file.folder, LOG), os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o600)
                ) as log:
                    return subprocess.Popen(
                        [sys.executable, "-P", "-m", "lookahead.local.driver", file.folder, *["tied"] * is_tied],
                        env=os.environ | {"LOOKAHEAD_STATE": state_folder()},
                        stdin=subprocess.PIPE if is_tied else subprocess.DEVNULL,
                        stdout=log,
                        stderr=log,
                        pass_fds=[lock],
                        start_new_session=True,
                    )
            finally:
                os.close(lock)

    def status(self, name: str) -> BatchStatus:
        with _opened(name) as file:
            return self._status(file)

    def _status(self, file: BatchFile) -> BatchStatus:
        has_driver = file.has_driver()  # First, since a driver that has ended has written all it had to say.
        plan, (state, reason, _, submitted, ended) = file.plan, file.state()
        counts = Counter(file.counts())
        if not has_driver:
            for run, outcome in file.runs((*UNSETTLED, "errored", "succeeded")):
                if outcome != "succeeded" or not os.path.exists(run_folder(run)):
                    counts[outcome] -= 1
                    counts[present_outcome(run)] += 1
        if state == "running" and not has_driver:
            state, reason = "interrupted", f"its driver has ended: see {os.path.join(file.folder, LOG)}"
        counts[_waiting_as(state)] += counts.pop("waiting", 0)
        shown = "running" if state == "running" else batches.shown_state(state, counts)
        details = submitted, ended, "", plan.max_live, plan.max_failures, reason
        return BatchStatus(plan.name, plan.script, plan.args, shown, plan.size, dict(+counts), *details)

    def newest(self, limit: int) -> Sequence[BatchStatus]:
        """A batch that cannot be read is left out."""
        found = []
        for folder in local_batches.folders():
            if "." not in os.path.basename(folder):
                with suppress(OSError, sqlite3.Error, UsageError), closing(BatchFile(folder)) as file:
                    found.append(self._status(file))
        return sorted(found, key=lambda batch: -batch.submitted)[:limit]

    def results(self, batch: BatchStatus, outcomes: Collection[str], whole: bool) -> Iterator[RowResult]:
        with _opened(batch.name) as file:
            for row in file.rows():
                if row.outcome in ("waiting", "errored", *UNSETTLED, *outcomes):
                    result = self._result(batch, row, whole)
                    if endings.outcome_of(result.run) in outcomes:
                        yield result

    def _result(self, batch: BatchStatus, row: StoredRow, whole: bool) -> RowResult:
        shown = _waiting_as(batch.state) if row.outcome == "waiting" else row.outcome
        result = batches.stand_in(batch, row.number, row.input, shown, row.error)
        result = result._replace(run=result.run._replace(id=row.run))
        if row.outcome in ("waiting", "failed"):
            return result
        try:
            result = result._replace(run=self._runs.run(result.run.id))
            kinds = [Kind.OUTPUT, Kind.TIMELINE] if whole else [Kind.OUTPUT] * (result.exit_code != 0)
            record = self._runs.record(result.run.id, kinds)
        except UnknownRun:
            if not os.path.exists(run_folder(result.run.id)):
                return batches.stand_in(batch, row.number, None, "deleted")
            return batches.stand_in(batch, row.number, row.input, "running" if batch.is_active else "interrupted")
        return batches.with_record(result, record)

    def cancel(self, batch: BatchStatus, force: bool) -> None:
        with _opened(batch.name) as file:
            file.end("cancelled")
            if not holds_within(_STOP_SECONDS, lambda: not file.has_driver()):
                raise Conflict(f"batch {batch.name} is cancelled, and a run still has a side effect in flight")
            for row in file.rows(UNSETTLED):
                with suppress(UnknownRun):
                    if self._runs.run(run := row.run).state != "finished":
                        self._runs.cancel(run)

    def stop_matching(self, script: str | None) -> None:
        """Stop the batches whose runs are to be cancelled, or their next rows would take their place."""
        for batch in self.newest(sys.maxsize):
            if batch.count("queued") and script in (None, os.path.basename(batch.script)):
                with _opened(batch.name) as file:
                    file.end("stopped", "its queued runs were cancelled")

    def resume(self, batch: BatchStatus) -> None:
        with _opened(batch.name) as file:
            for row in () if file.has_driver() else file.rows(UNSETTLED):
                file.set_outcome(row.number, present_outcome(row.run))
            file.reopen()
        self.start(batch.name)

    def change_script(self, name: str, script: str) -> None:
        """Have the rows that start from now on run this script."""
        if not os.access(script, os.R_OK):
            raise UsageError(f"cannot open the script {script}: give the path of a file that you can read")
        with _opened(name) as file:
            if file.plan.script == MODULE:
                raise UsageError(f"batch {name} runs a module: edit that where it is, and leave out --script")
            file.replace_plan(file.plan._replace(script=script))

    def follow_retry(self, run: str, waits: bool) -> None:
        """If this is the retry of a row's run, make it that row's. One that `waits` starts when the batch resumes."""
        earlier = bequest.ids_before(run)
        name, _, number = earlier[0].rpartition(".")
        if number.isdecimal() and os.path.exists(local_batches.folder_of(name)):
            with _opened(name) as file:
                if int(number) <= file.plan.size and earlier[0] == batches.run_id(name, int(number)):
                    file.replace_run(int(number), earlier, run, "waiting" if waits else "running")

    def delete(self, batch: BatchStatus) -> None:
        with _opened(batch.name) as file:
            if not holds_within(_STOP_SECONDS, lambda: not file.has_driver()):  # One with no rows may be starting.
                raise Conflict(
                    f"batch {batch.name} is running: stop it with `lookahead cancel --batch`, then delete it"
                )
            file.end("cancelled")
            for row in file.rows():
                if os.path.exists(run_folder(row.run)):
                    self._runs.delete(row.run)
            file.remove()

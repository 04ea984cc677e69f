"""One interface to the runs of a cluster and to those of this machine."""

from __future__ import annotations

import datetime
import os
import sys
import time
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from functools import cached_property
from itertools import chain, islice
from typing import TYPE_CHECKING, Any, NamedTuple, TypedDict, Unpack

from lookahead.client import folder
from lookahead.client.describe import STATES, STOPPABLE, STOPPED, kept_as
from lookahead.client.folder import Shipment
from lookahead.client.remote import Remote
from lookahead.core import config, job, login
from lookahead.core.api import Conflict, UnknownRun
from lookahead.core.budgets import GROUPS
from lookahead.core.errors import SUDDEN, UsageError
from lookahead.core.kept import File, Tally, read_index
from lookahead.core.messages import Output
from lookahead.core.parking import LOST_RECORD, OUTPUT
from lookahead.core.settings import run_folder, state_folder
from lookahead.core.superseded import kept_size, last_try
from lookahead.script.options import settings_for
from lookahead.store.base import Kind, Run
from lookahead.store.endings import ACTIVE, error_of, exit_code, outcome_of, overflow_of, tally_of

if TYPE_CHECKING:
    from lookahead.client.backend import Backend, BatchBackend, Origin
    from lookahead.client.failures import Failure
    from lookahead.client.local_batches import LocalBatches
    from lookahead.store.batches import BatchStatus, RowResult
    from lookahead.store.record import Record, Span

Path = str | os.PathLike[str]
Cluster = config.Config | login.Login

_SEARCHED_FOR_FAILURES = 10_000  # The newest runs, outside a batch.
_ROWS_FOR_PACKING = 1000
_LOOK_SECONDS, _LOOK_DUTY = 0.2, 0.05  # Counting a large batch takes at most this share of the time.


class JobOptions(TypedDict, total=False):
    """What `submit` and `submit_batch` take alike."""

    stdin: bytes
    sequential: bool
    prefetch: Iterable[str]
    volatile_headers: Iterable[str]
    telemetry: Iterable[str]
    idempotent: Iterable[str]
    max_waste: float | str | None
    time_limit: float | None
    memory_limit: int | None
    line_buffered: bool
    priority: int
    submitter: str | None
    callback: tuple[str, str] | None


class Result(NamedTuple):
    run: Run
    code: int  # The script's, or 128 + its signal. 75 if the run is parked, 130 if cancelled, 70 if failed.
    stdout: bytes
    stderr: bytes


class Client:
    """`Client("cluster.toml")` manages all of a cluster's runs, and `Client(URL, token=TOKEN)` those of one team.

    `Client()` goes by `$LOOKAHEAD_URL` and `$LOOKAHEAD_TOKEN`, and without them manages the runs of `lookahead run`.
    It holds no connection, so threads can share it. Every error that it raises is a `UsageError`.
    """

    def __init__(self, cluster: Path | Cluster | None = None, token: str | None = None, *, local: bool = False) -> None:
        self.config = None if local else _cluster_at(cluster, token)
        self._backend: Backend
        if self.config is None:
            from lookahead.client.local import Local

            self._backend = Local()
        else:
            self._backend = Remote(self.config)

    def pack(self, script: Path, args: Iterable[str] = (), project: bool | None = None) -> Shipment:
        """Read a script's folder or project now, to submit it many times. The cluster's own files are left out.

        `script` may also be a console script's name, or "-m" with the module as the first of `args`.
        `project` says whether to ship the project that it belongs to. By default that goes by what it needs.
        """
        salt = self._backend.folder_salt() if isinstance(self._backend, Remote) else b""
        return folder.pack(script, self._private(), salt, args=_texts(args), use_project=project)

    def _private(self) -> Sequence[str]:
        private = [state_folder()]
        if isinstance(self.config, config.Config):
            nodes, place = self.config.nodes, self.config.folder
            private += [self.config.path, *(node.data for node in nodes)]
            # Beside a submitter's copy of cluster.toml, folders of these names are the project's own.
            if any(os.path.exists(os.path.join(place, "run", f"{node.name}.lock")) for node in nodes):
                private += [place, *(os.path.join(place, name) for name in ("logs", "run"))]
        return private

    def _earlier_code(self, shipment: Shipment) -> str:
        """The hash that 0.2.0 gave the same Python files, where links are among them."""
        with suppress(UsageError):
            if any(entry.is_link for entry in shipment.entries) and self.pack(shipment.path).code == shipment.code:
                return folder.pack(shipment.path, self._private(), as_0_2_0=True).code
        return shipment.code

    def submit(
        self,
        script: Path | Shipment,
        args: Iterable[str] = (),
        *,
        run_id: str | None = None,
        env: Mapping[str, str] | None = None,
        **options: Unpack[JobOptions],
    ) -> str:
        """Queue a run, and return its id. The same script and arguments under the same id again are the same run.

        A `lookahead.toml` gives defaults, as for `lookahead run`. Limits are in seconds and in bytes.
        A higher `priority` goes first. The `submitter` is by default `$LOOKAHEAD_SUBMITTER`, or else the login name.
        A `callback` is an address to which its end is reported, and the secret that signs the report.
        """
        if not isinstance(self._backend, Remote):
            raise UsageError("submitting needs a cluster: name its cluster.toml, or use `lookahead run` without one")
        args = _texts(args)
        shipment = script if isinstance(script, Shipment) else self.pack(script, args)
        run_id, env = os.urandom(6).hex() if run_id is None else run_id, dict(env or {})
        asked = _job(shipment, args, **options)
        job.check(run_id, asked, env)
        try:
            self._backend.submit(run_id, asked, env, shipment)
        except Conflict:
            if (code := self._earlier_code(shipment)) == shipment.code:
                raise
            self._backend.submit(run_id, asked._replace(code=code), env, shipment)
        return run_id

    def follow(self, run_id: str) -> Iterator[Output | Run]:
        """The run's output as it is saved, each byte once, and last the run itself when it has ended or parked."""
        return self._backend.follow(run_id)

    def follow_result(self, run_id: str) -> Iterator[Output | Run]:
        """As `follow`, for a reader that takes the output as the run's result, and cannot take any of it back.

        A settlement can supersede saved output, so a run that has had one gives its output only when it stops.
        Raises `Conflict` if a settlement that came meanwhile has superseded standard output that was already given.
        """
        if not isinstance(self._backend, Remote):
            yield from self.follow(run_id)
            return
        given = end = 0
        for item in self._backend.follow(run_id, is_final=True):
            if isinstance(item, Output) and item.stream == 1:
                given, end = given + len(item.data), item.offset + len(item.data)
            elif isinstance(item, Run) and given > kept_size(item.ending, end) and self._backend.was_settled(run_id):
                raise Conflict(
                    f"run {run_id} parked and was settled while its output was being read, and part of what was read "
                    "no longer counts: `lookahead logs` gives the run's output"
                )
            yield item

    def wait(self, run_id: str) -> Result:
        streams: dict[int, list[Output]] = {1: [], 2: []}
        for item in self.follow(run_id):
            if isinstance(item, Output):
                streams[item.stream].append(item)
        assert isinstance(item, Run)
        stdout, stderr = (
            b"".join(last_try(item.ending, piece.data, piece.offset, number) for piece in pieces)
            for number, pieces in streams.items()
        )
        return Result(item, exit_code(item) or 0, stdout, stderr)

    def run(self, script: Path | Shipment, args: Iterable[str] = (), **options: Any) -> Result:
        """`submit`, then `wait`."""
        return self.wait(self.submit(script, args, **options))

    def list(self, limit: int = 50, state: str | None = None, *, batch: str | None = None) -> Sequence[Run]:
        """The newest runs first, or the runs of a `batch` in the order of its rows."""
        if state not in (None, *STATES):
            raise UsageError(f"there is no state {state!r}: use one of {', '.join(STATES)}")
        if batch is None:
            return [*self._backend.runs(min(limit, sys.maxsize), state)]
        outcomes = ["succeeded", "errored", *STATES] if state is None else [state]
        outcomes = ["succeeded", "errored"] if state == "finished" else outcomes
        found = self._batches.results(self.batch(batch), outcomes, False)
        return [result.run for result in islice(found, min(limit, sys.maxsize))]

    def failures(self, *, batch: str | None = None) -> Iterator[Failure]:
        """Each run that exited with an error, failed, was killed or is parked, with its error.

        Those of a `batch` come in the order of its rows. Otherwise they are from the newest 10,000 runs, newest first.
        """
        from lookahead.client.failures import Failure
        from lookahead.store.batches import FAILURES

        if batch is not None:
            found = self._batches.results(self.batch(batch), FAILURES, False)
            yield from (Failure(result.run, result.error) for result in found if result.error)
            return
        for run in self.list(_SEARCHED_FOR_FAILURES):
            if (outcome := outcome_of(run)) in FAILURES:
                with suppress(UnknownRun):  # It has just been deleted.
                    yield Failure(run, error_of(run, self._errors(run) if outcome == "errored" else b"") or outcome)

    def _errors(self, run: Run) -> bytes:
        return last_try(run.ending, bytes(self.record(run.id, [Kind.OUTPUT]).output[2]), stream=2)

    def show(self, run_id: str) -> Run:
        return self._backend.run(run_id)

    def record(self, run_id: str, kinds: Collection[Kind] = tuple(Kind)) -> Record:
        """What is saved of a run: at least the rows of these kinds."""
        try:
            return self._backend.record(run_id, kinds)
        except ValueError as error:
            fault = str(error) or "a row is damaged"
            raise UsageError(f"the record of run {run_id} cannot be read: {fault}") from error

    def timeline(self, run_id: str) -> Sequence[Span]:
        from lookahead.report.summary import timeline_of, timeline_rows

        return timeline_of(self.record(run_id, timeline_rows(self.show(run_id))))

    def prices(self) -> str:
        """Return the text of the prices.toml that a cluster's gateways have, if any."""
        return self._backend.prices() if isinstance(self._backend, Remote) else ""

    def logs(self, run_id: str) -> tuple[bytes, bytes]:
        """Standard output and standard error so far. A finished run has only the last try of a step that was cut."""
        pieces = [*self.output(run_id)]
        stdout, stderr = (b"".join(piece.data for piece in pieces if piece.stream == number) for number in (1, 2))
        return stdout, stderr

    def output(self, run_id: str) -> Iterator[Output]:
        """As `logs`, in pieces: all of standard output, and then standard error."""
        run = self.show(run_id) if isinstance(self._backend, Remote) else None  # First, so that no part is missed.
        output, ending = self.record(run_id, [Kind.OUTPUT]).output, run.ending if run else None
        offset = 0
        for data in chain([last_try(ending, bytes(output[1]))], self._last_of_overflow(run) if run else ()):
            if data:
                yield Output(1, offset, data)
                offset += len(data)
        if data := last_try(ending, bytes(output[2]), stream=2):
            yield Output(2, 0, data)

    def overflow(self, run: Run) -> Iterator[Output]:
        """The standard output of a finished run that follows what is in its `record`."""
        if isinstance(self._backend, Remote) and (found := overflow_of(run)):
            numbers = found.pieces_from(0)
            pieces = self._backend.pieces(run.id, found.attempt, numbers.start, numbers.stop)
            yield from (Output(1, *found.unpack(number, piece)) for number, piece in zip(numbers, pieces, strict=True))

    def _last_of_overflow(self, run: Run) -> Iterator[bytes]:
        return (last_try(run.ending, piece.data, piece.offset) for piece in self.overflow(run))

    def checkout(self, run_id: str, into: Path) -> Origin:
        """The code of a run. A cluster's is unpacked into this empty folder, and a local run's stays where it is."""
        return self._backend.checkout(run_id, os.path.abspath(into))

    def folder_pack(self, run_id: str, key: str) -> bytes:
        """A part of what a cluster run's commands left in its folder, which a replay of the run asks for by key."""
        assert isinstance(self._backend, Remote)
        return self._backend.pack(run_id, key)

    def files(self, run_id: str, into: Path | None = None, force: bool = False) -> Sequence[File]:
        """The files that a finished cluster run made, changed or deleted. With `into`, those kept are written there.

        A file that is there already is replaced only if it is the one that was shipped, or with `force`.
        """
        from lookahead.client.files import fetch

        if not isinstance(self._backend, Remote):
            raise UsageError("a local run writes its files where Python would: name a cluster, with --cluster")
        if (run := self.show(run_id)).state != "finished":
            raise Conflict(f"run {run_id} is {run.state}, and files are kept when a run finishes: wait, or resume it")
        tally = tally_of(run) or Tally(0, 0, 0, 0, 0)
        files = read_index(*self._backend.pieces(run_id, tally.attempt, 0, 1)) if tally.attempt else []
        if into is not None:
            fetch(files, self._backend.pieces(run_id, tally.attempt, 1, tally.pieces + 1), os.fspath(into), force)
        return sorted(files)

    def cancel(self, run_id: str, force: bool = False) -> Run:
        """Stop a run. What it has saved is kept, so it can be resumed.

        With `force`, a script whose runner is not heard from counts as ended, as when its machine is gone for good.
        """
        run = self.show(run_id)
        if run.state == "finished":
            raise Conflict(f"run {run_id} has already finished, so there is nothing to cancel")
        self._backend.cancel(run_id, force)
        return self.show(run_id)

    def cancel_all(
        self, *, state: str | None = None, submitter: str | None = None, script: Path | None = None, force: bool = False
    ) -> Sequence[str]:
        """Cancel every queued, running or parked run that matches what is given, and return their ids."""
        if state not in (None, *STOPPABLE):
            raise UsageError(f"runs that are {state} cannot be cancelled: use one of {', '.join(STOPPABLE)}")
        name = None if script is None else os.path.basename(script)
        if not self.config and state in (None, "queued") and submitter is None:  # A gateway does the same.
            self._local_batches().stop_matching(name)
        return [*self._backend.cancel_all(state, submitter, name, force)]

    def delete(self, run_id: str, force: bool = False) -> None:
        """Delete a run with its record, output and files. One that could be resumed needs `force`."""
        run = self.show(run_id)
        if run.state in ACTIVE:
            raise Conflict(f"run {run_id} is {run.state}: stop it with `lookahead cancel`, then delete it")
        if (state := kept_as(run)) != "finished" and not force:
            raise Conflict(f"run {run_id} is {state}, and could be resumed: to delete it anyway, add --force")
        self._backend.delete(run_id)

    def prune(
        self,
        older_than: float,
        *,
        states: Iterable[str] = ("finished",),
        submitter: str | None = None,
        dry_run: bool = False,
    ) -> dict[str, int]:
        """Delete the runs in these states that stopped at least so many seconds ago. Returns their number, by state."""
        states = _texts(states)
        if wrong := [state for state in states if state not in STOPPED]:
            raise UsageError(f"runs that are {wrong[0]} cannot be pruned: use any of {', '.join(STOPPED)}")
        if not older_than >= 0:
            raise UsageError(f"older_than is a number of seconds, 0 or more, not {older_than!r}")
        return self._backend.prune(float(older_than), states, submitter, dry_run)

    def place(self, run_id: str) -> int | None:
        """About where a run stands in the queue, counted from 1. None unless it is queued."""
        return self._backend.place(run_id) if isinstance(self._backend, Remote) else None

    def resume(self, run_id: str) -> Run:
        """Start a run again from what it has saved, without waiting for it. An active run is left alone."""
        run = self.show(run_id)
        if run.state == "finished" and not (run.ending and SUDDEN in run.ending.notes):
            raise Conflict(f"run {run_id} has finished: see its output with `lookahead logs`, or use a new run id")
        if run.state == "parked" and _unknown_call(run) not in (None, OUTPUT, LOST_RECORD):  # The store keeps the last.
            raise Conflict(f"run {run_id} is parked on a call whose outcome is unknown: use `lookahead settle`")
        if run.state not in ACTIVE:
            self._backend.resume(run, None)
        return self.show(run_id)

    def settle(self, run_id: str | Run, done: bool, value: object = ..., status: int = 200, force: bool = False) -> Run:
        """Say whether the call that a run is parked on took effect, and resume the run. If not, it is made again.

        If it did, the script gets `value`: as the tool's return value, or as the body of a response with `status`.
        With no value, a command or a driver's call counts as having succeeded, and its tool goes on.
        Given a run as `show` returned it, this settles that park and no later one.
        """
        from lookahead.record.trail import settlement

        run = run_id if isinstance(run_id, Run) else self.show(run_id)
        if run.state != "parked":
            raise Conflict(f"run {run.id} is {run.state}, not parked, so there is nothing to settle")
        if (key := _unknown_call(run)) is None:
            raise Conflict(f"run {run.id} is not parked on a call: remove the cause, then use `lookahead resume`")
        self._backend.resume(run, settlement(key, done, value, status), force)
        return self.show(run.id)

    def retry(
        self,
        run_id: str,
        script: Path | Shipment | None = None,
        *,
        env: Mapping[str, str] | None = None,
        repeat_effects: bool = False,
    ) -> str:
        """Start a stopped run again under a new id, with the results that it paid for, and return that id.

        `script` is edited code, and `env` changes a cluster run's variables. The same again is the same retry.
        With `repeat_effects`, a side effect that cannot be replayed is made again, and does not park the run.
        """
        args: Sequence[str] = ()
        with suppress(UnknownRun):  # It may have been deleted since its retry was made.
            args = self.show(run_id).args if script else ()
        code = self._code_to_retry(script, env, args)
        new = self._prepare_retry(run_id, code, env, repeat_effects, waits=False)
        if self.config is None and (run := self.show(new)).state == "interrupted":
            self._backend.resume(run, None)
        return new

    def _code_to_retry(
        self, script: Path | Shipment | None, env: Mapping[str, str] | None, args: Sequence[str]
    ) -> Shipment | str | None:
        if self.config:
            return script if script is None or isinstance(script, Shipment) else self.pack(script, args)
        if env:
            raise UsageError("a local retry has this process's environment, so export the variable")
        return script.path if isinstance(script, Shipment) else (script and os.path.abspath(script)) or None

    def _prepare_retry(
        self, run_id: str, code: Any, env: Mapping[str, str] | None, repeat_effects: bool, waits: bool
    ) -> str:
        if isinstance(self._backend, Remote):
            return self._backend.retry(run_id, code, dict(env or {}), bool(repeat_effects), waits)
        from lookahead.client import local_retry

        new = local_retry.prepare(run_id, code, bool(repeat_effects))
        self._local_batches().follow_retry(new, waits)
        return new

    # A team's keys.

    def set_key(self, name: str, value: str) -> None:
        """Store or replace a provider's key. The team's scripts get it from now on, as the variable `name`."""
        job.check_key(name, value or "")
        self._key_store().set_key(name, value)

    def keys(self) -> dict[str, float]:
        """Return the Unix time at which each of the team's keys was stored, by its name. No key can be read back."""
        return self._key_store().keys()

    def delete_key(self, name: str) -> None:
        if name not in self.keys():
            raise UsageError("the team has no key of that name: `lookahead key list` shows them")
        self._key_store().set_key(name, None)

    def usage(
        self, team: str | None = None, since: datetime.date | None = None, by: Sequence[str] = GROUPS
    ) -> dict[str, Any]:
        """Return a cluster's tokens and their cost, and its teams' budgets, as `lookahead usage --json` does."""
        if not isinstance(self._backend, Remote):
            raise UsageError("usage is kept by a cluster: give --cluster. `lookahead show` has a local run's tokens")
        return self._backend.usage(team or "", since.isoformat() if since else "", tuple(by))

    def _key_store(self) -> Remote:
        if not isinstance(self._backend, Remote):
            raise UsageError("keys are kept by a cluster, for a team: set $LOOKAHEAD_URL and $LOOKAHEAD_TOKEN")
        return self._backend

    # Batches.

    @cached_property
    def _batches(self) -> BatchBackend:
        return self._backend.batches() if isinstance(self._backend, Remote) else self._local_batches()

    def _local_batches(self) -> LocalBatches:
        from lookahead.client.local_batches import LocalBatches

        if self.config:
            raise UsageError("a cluster runs its batches itself: use `wait_batch`")
        return LocalBatches()

    def submit_batch(
        self,
        script: Path | Shipment,
        args: Iterable[str] = (),
        *,
        each: Path | Iterable[object],
        name: str | None = None,
        format: str | None = None,
        max_live: int | None = None,
        max_failures: int | None = None,
        start: bool = True,
        project: bool | None = None,
        on_packed: Callable[[Shipment], object] | None = None,
        **options: Any,
    ) -> str:
        """Make one run for each row, and return the batch's name. The same again under that name is the same batch.

        `each` is a file of JSON Lines, CSV or plain lines, or the rows themselves. In `args`, `{}` stands for a row and
        `{column}` for one of its fields. With neither, the row is added as a last argument.

        On a cluster, `options` are those of `submit`. On this machine they are those of `lookahead run`, and the batch
        runs in the background, or if `start` is false waits for `drive_batch`.

        `project` is as in `pack`, and `on_packed` is given what is about to be shipped.
        """
        from lookahead.client import rows
        from lookahead.store import batches

        name, template = f"batch-{os.urandom(4).hex()}" if name is None else name, rows.template_of(_texts(args))
        inputs = rows.read(each, template, format)
        batches.check(name, len(inputs), max_live, max_failures)
        if isinstance(self._backend, Remote):
            words = [word for row in inputs[:_ROWS_FOR_PACKING] for word in row.fill(template)]
            shipment = script if isinstance(script, Shipment) else self.pack(script, words, project)
            if on_packed:
                on_packed(shipment)
            env = dict(options.pop("env", None) or {})
            asked = _job(shipment, template, **options)
            job.check(name, asked, env)
            self._backend.batches().submit(name, asked, env, shipment, inputs, (max_live, max_failures))
            return name
        if options.pop("callback", None):
            raise UsageError("a callback needs a cluster: name its cluster.toml, or use `wait_batch`")
        path = script.path if isinstance(script, Shipment) else os.fspath(script)
        lists = ("quota", "cancellable", "prefetch", "volatile_headers", "telemetry", "idempotent")
        options |= {key: _texts(options.get(key, ())) for key in lists}
        settings = settings_for(path, name, **options)
        self._local_batches().submit(path, template, settings, inputs, (max_live, max_failures))
        if start:
            self._local_batches().start(name)
        return name

    def batch(self, name: str) -> BatchStatus:
        """A batch's state, and how many of its rows have each outcome."""
        return self._batches.status(name)

    def batches(self, limit: int = 50) -> Sequence[BatchStatus]:
        """The newest batches first."""
        return [*self._batches.newest(limit)]

    def wait_batch(self, name: str, on_progress: Callable[[BatchStatus], object] | None = None) -> BatchStatus:
        """Wait until none of a batch's rows is queued or running. `on_progress` is given each status that is read."""
        while True:
            began, batch = time.monotonic(), self.batch(name)
            if on_progress:
                on_progress(batch)
            if not batch.is_active:
                return batch
            time.sleep(min(max(_LOOK_SECONDS, (time.monotonic() - began) / _LOOK_DUTY), 5.0))

    def drive_batch(self, name: str, on_progress: Callable[[BatchStatus], object] | None = None) -> BatchStatus:
        """Run a local batch and wait for it. If this process is interrupted or ends, the batch is interrupted."""
        while True:
            driver = self._local_batches().start(name, is_tied=True)
            try:
                batch = self.wait_batch(name, on_progress)
            finally:
                if driver:  # After Ctrl-C, a `with` block would wait only 0.25 s for its end.
                    driver.communicate()
            if driver or batch.state != "interrupted":  # Or the driver that it had was about to end.
                return self.batch(name)

    def results(self, name: str, *, failed: bool = False) -> Iterator[RowResult]:
        """What has become of each row of a batch so far, in order and in constant memory, or only of the `failed`."""
        from lookahead.store.batches import FAILURES, OUTCOMES

        found = self._batches.results(self.batch(name), FAILURES if failed else OUTCOMES, True)
        return (row._replace(stdout=b"".join([row.stdout, *self._last_of_overflow(row.run)])) for row in found)

    def batch_args(self, name: str) -> Sequence[str]:
        """The arguments of a batch's first rows, one after another. They tell `pack` which files the rows name."""
        from lookahead.store.batches import OUTCOMES

        first = islice(self._batches.results(batch := self.batch(name), OUTCOMES, False), _ROWS_FOR_PACKING)
        return [*batch.args, *(word for result in first for word in result.run.args)]

    def cancel_batch(self, name: str, force: bool = False) -> BatchStatus:
        """Stop a batch's runs, and start no more. What they have saved is kept, so the batch can be resumed."""
        if not (batch := self.batch(name)).count(*STOPPABLE, "interrupted", "cancelled"):
            raise Conflict(f"batch {name} has already finished, so there is nothing to cancel")
        self._batches.cancel(_if_whole(batch), force)
        return self.batch(name)

    def resume_batch(self, name: str) -> BatchStatus:
        """Start the rows that have not begun, or whose runs were cancelled or have failed. Parked runs stay parked."""
        self._batches.resume(_if_whole(self.batch(name)))
        return self.batch(name)

    def retry_batch(
        self,
        name: str | BatchStatus,
        script: Path | Shipment | None = None,
        *,
        env: Mapping[str, str] | None = None,
        repeat_effects: bool = False,
    ) -> BatchStatus:
        """As `retry` for each failed run of a batch, whose results then show the new runs. It resumes the batch too.

        Given a batch as `batch` returned it, this refuses if that has been resumed or retried since.
        """
        from lookahead.record.bequest import ids_before
        from lookahead.store.batches import FAILURES, run_id

        batch = _if_whole(self.batch(name) if isinstance(name, str) else name)
        name, runs = batch.name, list[str]()
        code = self._code_to_retry(script, env, self.batch_args(name) if script else ())
        if self.config is None and batch.is_active:
            raise Conflict(f"batch {name} is running: wait for its end or cancel it, and then retry it")
        if isinstance(code, str):
            self._local_batches().change_script(name, code)
        elif isinstance(self._backend, Remote) and (code or env):
            self._backend.change_batch(batch, code, dict(env or {}))
        if code or env or repeat_effects:
            for result in self._batches.results(batch, ("cancelled",), False):
                if result.run.id != run_id(name, result.number):  # A command that was cut off may have made this one.
                    earlier = ids_before(result.run.id)[-1]
                    runs.append(earlier if self.config or os.path.exists(run_folder(earlier)) else result.run.id)
                elif (code or env) and result.run.own_epochs:  # A resume would go on with the old code.
                    runs.append(result.run.id)
        for result in self._batches.results(batch, FAILURES, False):
            has_run = result.run.turn or result.run.epoch  # Resuming the batch starts or resumes the others.
            if has_run and result.run.state != "interrupted":
                runs.append(result.run.id)
        # No retry starts before the batch's next turn, so none of these is one that a twin of this request has made.
        if (now := self.batch(name)).turn != batch.turn or now.ticket != batch.ticket:
            raise Conflict(f"batch {name} has been resumed or retried meanwhile: look at it before you retry it")
        for run in runs:
            self._prepare_retry(run, code, env, repeat_effects, waits=True)
        return self.resume_batch(name)

    def delete_batch(self, name: str, force: bool = False) -> None:
        """Delete a batch with its rows and its runs. One that could be resumed needs `force`."""
        batch = self.batch(name)
        if batch.is_active:
            raise Conflict(f"batch {name} is running: stop it with `lookahead cancel --batch`, then delete it")
        left = batch.count("failed", "parked", "interrupted", "cancelled")
        if not force and batch.count("errored"):  # Those that passed a limit can go on too.
            left += sum(kept_as(row.run) != "finished" for row in self._batches.results(batch, ("errored",), False))
        if left and not force and batch.state != "deleting":
            raise Conflict(f"{left:,} rows of batch {name} could be resumed: to delete it anyway, add --force")
        from lookahead.record.bequest import ids_before
        from lookahead.store.batches import OUTCOMES, run_id

        for result in self._batches.results(batch, OUTCOMES, False) if batch.state != "incomplete" else ():
            for earlier in ids_before(result.run.id) if result.run.id != run_id(name, result.number) else ():
                with suppress(UnknownRun):
                    self.delete(earlier, force=True)
        self._batches.delete(batch)


def _cluster_at(cluster: Path | Cluster | None, token: str | None) -> Cluster | None:
    if login.is_url(cluster):
        return login.login(str(cluster), token)
    if cluster is None and (url := os.environ.get(login.URL_VARIABLE)):
        return login.login(url, token)
    if token is not None:
        raise UsageError(f"a token goes with the cluster's address: give that too, or set ${login.URL_VARIABLE}")
    return cluster if cluster is None or isinstance(cluster, Cluster) else config.load(cluster)


def client_for(cluster: str | None) -> Client:
    """Return a command's client: that of --cluster, `$LOOKAHEAD_URL` or `$LOOKAHEAD_CLUSTER`, or else a local one."""
    if not (cluster or os.environ.get(login.URL_VARIABLE)):
        cluster = os.environ.get("LOOKAHEAD_CLUSTER")
    return Client(cluster or None)


def _if_whole(batch: BatchStatus) -> BatchStatus:
    if batch.state in ("incomplete", "deleting"):
        remedy = "submit the same again, or delete it" if batch.state == "incomplete" else "delete it again"
        raise Conflict(f"batch {batch.name} is {batch.state}, so it starts no runs: {remedy}")
    return batch


def _job(
    shipment: Shipment,
    args: Iterable[str],
    *,
    stdin: bytes = b"",
    sequential: bool = False,
    prefetch: Iterable[str] = (),
    volatile_headers: Iterable[str] = (),
    telemetry: Iterable[str] = (),
    idempotent: Iterable[str] = (),
    max_waste: float | str | None = None,
    time_limit: float | None = None,
    memory_limit: int | None = None,
    line_buffered: bool = True,
    priority: int = 0,
    submitter: str | None = None,
    callback: tuple[str, str] | None = None,
) -> job.Job:
    chosen = settings_for(
        shipment.path,
        prefetch=_texts(prefetch),
        volatile_headers=_texts(volatile_headers),
        telemetry=_texts(telemetry),
        idempotent=_texts(idempotent),
        max_waste=max_waste,
    )
    return job.Job(
        shipment.hash,
        shipment.script,
        _texts(args),
        sequential=sequential,
        routes=chosen.routes,
        volatile_headers=chosen.volatile_headers,
        max_waste=chosen.max_waste,
        time_limit=chosen.time_limit if time_limit is None else time_limit,
        memory_limit=chosen.memory_limit if memory_limit is None else memory_limit,
        stdin=stdin,
        line_buffered=line_buffered,
        code=shipment.code,
        submitter=default_submitter() if submitter is None else submitter,
        priority=priority,
        project=shipment.project,
        search_path=shipment.search_path,
        left_out=shipment.left_out,
        callback=_texts(callback or ()),
    )


def default_submitter() -> str:
    for variable in ("LOOKAHEAD_SUBMITTER", "LOGNAME", "USER", "USERNAME"):
        if name := os.environ.get(variable):
            return name
    import getpass

    try:
        return getpass.getuser()
    except (KeyError, OSError):  # A container's user may have no name.
        return f"uid {os.getuid()}"


def _unknown_call(run: Run) -> str | None:
    return run.ending.park.key if run.ending and run.ending.park else None


def _texts(values: Iterable[str]) -> tuple[str, ...]:
    return (values,) if isinstance(values, str) else tuple(values)

"""A batch of `lookahead run --each`: one SQLite file with its plan and its rows, encrypted as a run's record is.

The runs' own folders are the truth. A row's outcome here spares reading them, and is written by the batch's driver,
which holds the folder's lock for as long as it lives.
"""

from __future__ import annotations

import fcntl
import os
import re
import shutil
import sqlite3
import time
from collections.abc import Collection, Iterator, Sequence
from contextlib import closing, suppress
from typing import Any, NamedTuple

from lookahead.core import vault
from lookahead.core.errors import UsageError
from lookahead.core.identity import digest
from lookahead.core.settings import Settings, run_folder, state_folder
from lookahead.core.wire import fit, pack, unpack
from lookahead.store import batches
from lookahead.store.batches import Input

VERSION = 1
UNSETTLED = ("running", "interrupted", "parked", "cancelled")  # The runs of these rows can change with no word here.
_FILE, _PAGE = "batch.db", 200
_TABLES = f"""
    PRAGMA user_version = {VERSION};
    CREATE TABLE batch (plan BLOB, state TEXT, reason TEXT, forgiven INT, submitted REAL, ended REAL);
    CREATE TABLE rows (number INTEGER PRIMARY KEY, outcome TEXT, data BLOB, error BLOB, run TEXT);
    CREATE INDEX by_outcome ON rows (outcome, number);
"""


class Plan(NamedTuple):
    """What all the runs of a batch have in common."""

    name: str
    script: str
    args: tuple[str, ...]
    folder: str  # The working folder.
    digest: str  # Of its rows.
    size: int
    settings: Settings
    max_live: int | None
    max_failures: int | None


class State(NamedTuple):
    state: str  # running, finished, stopped or cancelled
    reason: str
    forgiven: int  # The failures that it had when it was last resumed.
    submitted: float
    ended: float | None


class StoredRow(NamedTuple):
    number: int
    outcome: str  # One of `batches.OUTCOMES`, or "waiting" in place of "queued".
    input: Input
    error: str | None  # Why its script could not be started.
    run: str  # The id of its present run.
    has_begun: bool  # If so, a run with no folder has been deleted.


def folder_of(name: str) -> str:
    return os.path.join(state_folder(), "batches", digest(name.encode(errors="surrogatepass")))


def folders() -> list[str]:
    """Those of all batches, and of any that are being made or removed."""
    with suppress(FileNotFoundError), os.scandir(os.path.join(state_folder(), "batches")) as entries:
        return [entry.path for entry in entries if re.fullmatch(r"[0-9a-f]{32}(\.[0-9a-f]{16})?", entry.name)]
    return []


def create(plan: Plan, rows: Sequence[Input]) -> None:
    """Make a batch whole or not at all. One that is there already is left as it is."""
    folder, seal = folder_of(plan.name), vault.current().close
    if os.path.exists(folder):
        return
    for number in range(1, plan.size + 1):
        if os.path.exists(run_folder(run := batches.run_id(plan.name, number))) and not os.path.exists(folder):
            raise batches.id_is_taken(plan.name, run)
    partial = f"{folder}.{os.urandom(8).hex()}"
    for level in state_folder(), os.path.dirname(folder), partial:
        os.makedirs(level, 0o700, exist_ok=True)
    try:
        os.close(os.open(path := os.path.join(partial, _FILE), os.O_CREAT | os.O_WRONLY, 0o600))
        with closing(sqlite3.connect(path)) as db:
            db.executescript(_TABLES)
            db.execute(
                "INSERT INTO batch VALUES (?, 'running', '', 0, ?, NULL)", (seal(pack(tuple(plan))), time.time())
            )
            datas = ((seal(pack(tuple(row))),) for row in rows)
            db.executemany("INSERT INTO rows (outcome, data) VALUES ('waiting', ?)", datas)
            db.commit()
            db.execute("PRAGMA journal_mode = WAL")
        os.rename(partial, folder)
    except OSError:
        if not os.path.exists(folder):  # Or another process has made it meanwhile.
            raise
    finally:
        shutil.rmtree(partial, ignore_errors=True)


def expire(seconds: float) -> None:
    """Remove the batches that finished this long ago, unless a run of theirs is still kept or could be resumed."""
    for folder in folders():
        with suppress(OSError, sqlite3.Error, UsageError):
            if time.time() - os.stat(os.path.join(folder, _FILE)).st_mtime < seconds:
                continue
            if "." in os.path.basename(folder):
                shutil.rmtree(folder)
                continue
            with closing(BatchFile(folder)) as batch:
                runs = (row.run for row in batch.rows())
                if batch.state().state == "finished" and not any(os.path.exists(run_folder(run)) for run in runs):
                    batch.remove()


class BatchFile:
    def __init__(self, folder: str) -> None:
        self.folder, self._vault = folder, vault.current()
        path = f"file:%{os.fsencode(os.path.join(folder, _FILE)).hex('%')}?mode=rw"
        self._db = sqlite3.connect(path, timeout=60, isolation_level=None, uri=True, check_same_thread=False)
        if self._db.execute("PRAGMA user_version").fetchone()[0] > VERSION:
            raise UsageError(f"{folder} was written by a newer version of lookahead: upgrade, or use another name")
        self._db.execute("PRAGMA synchronous = NORMAL")
        self.plan = self.read_plan()

    def close(self) -> None:
        self._db.close()

    def read_plan(self) -> Plan:
        return fit(Plan, self._open(self._db.execute("SELECT plan FROM batch").fetchone()[0]))

    def replace_plan(self, plan: Plan) -> None:
        self._db.execute("UPDATE batch SET plan = ?", (self._vault.close(pack(tuple(plan))),))
        self.plan = plan

    def state(self) -> State:
        return State(*self._db.execute("SELECT state, reason, forgiven, submitted, ended FROM batch").fetchone())

    def count(self, *outcomes: str) -> int:
        return int(self._db.execute(f"SELECT count(*) FROM rows WHERE {_among(outcomes)}", outcomes).fetchone()[0])

    def counts(self) -> dict[str, int]:
        return dict(self._db.execute("SELECT outcome, count(*) FROM rows GROUP BY outcome"))

    def rows(self, outcomes: Collection[str] | None = None) -> Iterator[StoredRow]:
        """In order, a few at a time, so that rows may be changed meanwhile."""
        number, wanted = 0, "true" if outcomes is None else _among(outcomes)
        query = f"SELECT * FROM rows WHERE number > ? AND {wanted} ORDER BY number LIMIT {_PAGE}"
        while page := self._db.execute(query, (number, *(outcomes or ()))).fetchall():
            for number, outcome, data, error, begun in page:
                run, error = begun or batches.run_id(self.plan.name, number), error and self._open(error)
                yield StoredRow(number, outcome, Input(*self._open(data)), error, run, bool(begun))

    def runs(self, outcomes: Collection[str]) -> list[tuple[str, str]]:
        """The run and the outcome of each row that has one of these."""
        found = self._db.execute(f"SELECT number, run, outcome FROM rows WHERE {_among(outcomes)}", (*outcomes,))
        return [(retry or batches.run_id(self.plan.name, number), outcome) for number, retry, outcome in found]

    def replace_run(self, number: int, earlier: Collection[str], run: str, outcome: str) -> None:
        """Give a row a retry as its run, if its present run is among those that the retry follows."""
        present = self._db.execute("SELECT run FROM rows WHERE number = ?", (number,)).fetchone()[0]
        if present is None or present in earlier:
            self._db.execute(
                "UPDATE rows SET outcome = ?, error = NULL, run = ? WHERE number = ? AND run IS ?",
                (outcome, run, number, present),
            )

    def set_outcome(self, number: int, outcome: str, error: str | None = None) -> None:
        sealed = error and self._vault.close(pack(error))
        self._db.execute(
            "UPDATE rows SET outcome = ?, error = ?, run = coalesce(run, ?) WHERE number = ?",
            (outcome, sealed, batches.run_id(self.plan.name, number), number),
        )

    def outcome(self, number: int, run: str) -> str | None:
        """That of a row that has begun, if this is its present run."""
        found = self._db.execute("SELECT outcome FROM rows WHERE number = ? AND run = ?", (number, run)).fetchone()
        return str(found[0]) if found else None

    def end_wait(self, number: int, run: str, outcome: str) -> bool:
        """Give a row this outcome if it is still waiting, and tell whether it was."""
        statement = "UPDATE rows SET outcome = ?, run = ? WHERE number = ? AND outcome = 'waiting'"
        return bool(self._db.execute(f"{statement} AND coalesce(run = ?, 1)", (outcome, run, number, run)).rowcount)

    def end(self, state: str, reason: str = "") -> None:
        """Leave a running batch `finished` or `stopped`, or any batch `cancelled`."""
        self._db.execute(
            "UPDATE batch SET state = :state, reason = :reason, ended = :now "
            "WHERE state = 'running' OR :state = 'cancelled'",
            {"state": state, "reason": reason, "now": time.time()},
        )

    def reopen(self) -> None:
        """Let the rows that were cancelled or killed, or could not start, wait for their turn again."""
        self._db.executescript("""
            BEGIN IMMEDIATE;
            UPDATE rows SET outcome = 'waiting', error = NULL WHERE outcome IN ('cancelled', 'failed', 'interrupted');
            UPDATE batch SET state = 'running', reason = '', ended = NULL,
                forgiven = (SELECT count(*) FROM rows WHERE outcome IN ('errored', 'parked'));
            COMMIT;
        """)

    def let_go_on(self, number: int) -> None:
        """Have a row that has ended wait for its turn again."""
        self._db.executescript(f"""
            BEGIN IMMEDIATE;
            UPDATE rows SET outcome = 'waiting', error = NULL WHERE number = {number:d};
            UPDATE batch SET state = 'running', ended = NULL WHERE state = 'finished';
            COMMIT;
        """)

    def lock(self, shared: bool = False) -> int | None:
        """A descriptor that holds the driver's lock, or None if that is taken."""
        fd = os.open(self.folder, os.O_RDONLY)
        try:
            fcntl.flock(fd, (fcntl.LOCK_SH if shared else fcntl.LOCK_EX) | fcntl.LOCK_NB)
        except BlockingIOError:
            os.close(fd)
            return None
        return fd

    def has_driver(self) -> bool:
        if (fd := self.lock(shared=True)) is not None:
            os.close(fd)
        return fd is None

    def remove(self) -> None:
        os.rename(self.folder, trash := f"{self.folder}.{os.urandom(8).hex()}")
        shutil.rmtree(trash, ignore_errors=True)

    def _open(self, sealed: bytes) -> Any:
        return unpack(self._vault.open(sealed))


def _among(outcomes: Collection[str]) -> str:
    return f"outcome IN ({', '.join('?' * len(outcomes))})"

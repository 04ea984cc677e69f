"""The store of `lookahead run`: one SQLite file in each run's folder, so runs never wait for each other."""

from __future__ import annotations

import contextlib
import fcntl
import os
import sqlite3
import time
from collections.abc import Callable, Collection, Iterator, Sequence
from typing import TYPE_CHECKING

from lookahead.core import unrecorded, vault
from lookahead.core.errors import STOPPED, SUDDEN, UsageError
from lookahead.core.messages import Exit, Made
from lookahead.core.settings import Settings, absolute, run_folder, state_folder
from lookahead.core.wire import pack, unpack
from lookahead.process import proc
from lookahead.store import migrations, witness
from lookahead.store.base import UNFENCED, Batch, Ending, Kind, Row, Run
from lookahead.store.record import Record, span_of, timeline_row

if TYPE_CHECKING:
    from asyncio import TimerHandle

KEEP_SECONDS = 14 * 24 * 3600
"""For how long a finished run is kept."""

# How long a reader waits for the sidecar of a script that has ended, and for one that a side effect may keep alive.
_CLOSING_SECONDS, _BUSY_SECONDS = 30.0, 2.0
_FILE = "record.db"
# SQLite would move its log into the database in the middle of a commit, for which the script is waiting. So once
# results are large, that waits for a lull, unless the log grows to this many pages.
_LARGE_BYTES, _LULL_SECONDS, _LONGEST_LOG = 2 << 20, 0.05, 8192
_DONE = "done"  # An empty file in the folder of a run that has exited, which spares opening its record.
_DELETED = "lookahead-deleted-"  # The state folder may be one that other programs use too.
_STEPS = migrations.steps("local")


def _version(db: sqlite3.Connection, folder: str) -> int:
    """How many of `_STEPS` the record has had."""
    version: int = db.execute("PRAGMA user_version").fetchone()[0]
    if version > len(_STEPS):
        raise UsageError(f"{folder} was written by a newer version of lookahead: upgrade, or use another run id")
    return version


def _upgrade(db: sqlite3.Connection, version: int) -> None:
    """Only whoever holds the run's lock may do this to its file. A failure leaves the record as it was."""
    if version < len(_STEPS):
        steps = "\n;".join(_STEPS[version:])
        try:
            db.executescript(f"BEGIN IMMEDIATE; {steps}\n; PRAGMA user_version = {len(_STEPS)}; COMMIT;")
        finally:
            db.rollback()


def _run(db: sqlite3.Connection) -> Run | None:
    found = db.execute("SELECT info FROM run").fetchone()
    run: Run | None = unpack(vault.current().open(found[0])) if found else None
    return run


def _rows(db: sqlite3.Connection, kinds: Collection[Kind]) -> list[Row]:
    query = f"SELECT kind, key, number, data FROM rows WHERE kind IN ({','.join('?' * len(kinds))})"
    found, open_ = db.execute(query, tuple(kinds)), vault.current().open
    return [Row(kind, key, number, open_(data)) for kind, key, number, data in found]


class SqliteStore:
    """One run's store. A commit survives the death of any process. One with an intent survives a power cut too."""

    def __init__(self, run_id: str, folder: str = "") -> None:
        """`folder` is where a run's folder is being made, to be moved into place."""
        self._folder = folder or run_folder(run_id)
        self._id, self._vault = run_id, vault.current()
        path = os.path.join(self._folder, _FILE)
        os.makedirs(self._folder, 0o700, exist_ok=True)
        os.close(os.open(path, os.O_CREAT | os.O_WRONLY, 0o600))  # SQLite gives its other files the same mode.
        self._db = db = sqlite3.connect(path, timeout=10, isolation_level=None)
        self._trail: int | None = None
        self._intents: set[tuple[str, int]] = set()
        self._unmoved = 0
        self._move: TimerHandle | None = None
        try:
            version = _version(db, self._folder)
        except sqlite3.OperationalError:
            raise
        except sqlite3.DatabaseError as error:
            raise witness.Incomplete(self._folder, f"a part of its {_FILE} ({error})") from None
        if not version:
            db.execute("PRAGMA synchronous = OFF")  # There is nothing to lose yet, and the script is waiting.
        db.execute("PRAGMA journal_mode = WAL")
        _upgrade(db, version)
        db.execute("PRAGMA synchronous = NORMAL")

    def _check(self) -> None:
        """Raises `Incomplete` unless all of the record can be read. A session would wait for that for ever."""
        try:
            if self._db.execute("PRAGMA integrity_check(1)").fetchall() != [("ok",)]:
                raise ValueError("its tables do not agree")
            _run(self._db)
            for kind in Kind:
                Record(_rows(self._db, [kind]))
        except (MemoryError, sqlite3.OperationalError):
            raise
        except Exception as error:
            raise witness.Incomplete(self._folder, f"a part of its {_FILE} ({error})") from None

    def begin(self, script: str, args: Sequence[str]) -> int:
        """Start an attempt, and return its epoch. Raises `Incomplete` if the record is damaged or has lost intents."""
        self._check()
        self._intents = set(self._db.execute("SELECT key, number FROM rows WHERE kind = ?", (Kind.INTENT,)))
        if len(self._intents) < witness.count(self._folder):
            raise witness.Incomplete(self._folder, f"a part of its {_FILE}, or its {_FILE}-wal")
        with contextlib.suppress(FileNotFoundError):
            os.unlink(os.path.join(self._folder, _DONE))
        with self._transaction():
            old = _run(self._db)
            epoch, submitted = (old.epoch + 1, old.submitted) if old else (1, launched(self._id))
            self._describe(Run(self._id, script, tuple(args), "running", epoch, submitted))
        return epoch

    async def write(self, batches: Sequence[Batch]) -> Collection[tuple[str, int]]:
        """A commit takes less time than handing it to a thread would, so it is made on the event loop."""
        self._unmoved += sum(len(row.data) for batch in batches for row in batch.rows)
        if self._unmoved > _LARGE_BYTES:
            from asyncio import get_running_loop  # Readers of a record need not import it.

            self._move.cancel() if self._move else self._db.execute(f"PRAGMA wal_autocheckpoint = {_LONGEST_LOG}")
            self._move = get_running_loop().call_later(_LULL_SECONDS, self._move_log)
        return self.commit(batches, time.time())

    def commit(self, batches: Sequence[Batch], now: float) -> Collection[tuple[str, int]]:
        fenced = []
        durable = any(row.kind == Kind.INTENT for batch in batches for row in batch.rows)
        if durable and self._trail is None:
            self._sync_folder()
        if any(batch.ending for batch in batches):
            self._sync_logs()
        with self._transaction(durable):
            run = _run(self._db)
            assert run, "an attempt writes only after `begin`"
            for batch in batches:
                rows = batch.rows
                if batch.epoch != run.epoch:
                    fenced.append((batch.run, batch.epoch))
                    rows = [row for row in rows if row.kind in UNFENCED]
                else:
                    for key in batch.forget:
                        self._db.execute("DELETE FROM rows WHERE kind = ? AND key = ?", (Kind.RESULT, key))
                    if batch.ending:
                        state = "parked" if batch.ending.park else "finished"
                        self._describe(run._replace(state=state, ended=now, ending=batch.ending))
                self._db.executemany("INSERT OR IGNORE INTO rows VALUES (?, ?, ?, ?)", map(self._sealed, rows))
        if durable and self._trail is not None:
            getattr(os, "fdatasync", os.fsync)(self._trail)  # The script has been at it meanwhile, so it is quick.
            owned = (row for batch in batches if batch.epoch == run.epoch for row in batch.rows)
            self._intents.update((row.key, row.number) for row in owned if row.kind == Kind.INTENT)
            witness.note(self._folder, len(self._intents))
        if not fenced and any(batch.ending and not _may_go_on(batch.ending) for batch in batches):
            with contextlib.suppress(OSError):
                os.close(os.open(os.path.join(self._folder, _DONE), os.O_CREAT | os.O_WRONLY, 0o600))
        return fenced

    async def rows(self, run: str, kinds: Collection[Kind] = tuple(Kind)) -> Sequence[Row]:
        return _rows(self._db, kinds)

    def close(self) -> None:
        if self._move:
            self._move.cancel()
        self._db.close()
        if self._trail is not None:
            os.close(self._trail)
            self._trail = None

    def _sync_logs(self) -> None:
        """A run that has finished is not replayed, so its end must not reach the disk before its output does."""
        with contextlib.suppress(OSError):
            for name in filter(lambda name: name.endswith(".log"), os.listdir(self._folder)):
                with open(os.path.join(self._folder, name), "rb", buffering=0) as log:
                    os.fsync(log.fileno())

    def _describe(self, run: Run) -> None:
        self._db.execute("INSERT OR REPLACE INTO run (rowid, info) VALUES (1, ?)", (self._vault.close(pack(run)),))

    def _sealed(self, row: Row) -> Row:
        return row._replace(data=self._vault.close(row.data))

    def _move_log(self) -> None:
        self._unmoved = 0
        with contextlib.suppress(sqlite3.Error):  # The next commit will tell what is wrong.
            self._db.execute("PRAGMA wal_checkpoint")

    def _sync_folder(self) -> None:
        """Put on the disk what the first intent follows: the record so far, and the names of the run's files."""
        # Closing a descriptor of the database would drop SQLite's locks on it, so a checkpoint syncs that.
        self._db.execute("PRAGMA wal_checkpoint")
        trail = os.path.join(self._folder, "trail")
        launch = [*filter(os.path.exists, [os.path.join(self._folder, "launch")])]
        for path in trail, *launch, self._folder, os.path.dirname(self._folder):
            fd = os.open(path, os.O_RDONLY | (os.O_CREAT if path == trail else 0), 0o600)
            try:
                os.fsync(fd)
            finally:
                os.close(fd)
        self._trail = os.open(trail, os.O_RDONLY)

    @contextlib.contextmanager
    def _transaction(self, durable: bool = False) -> Iterator[None]:
        if durable:
            self._db.execute("PRAGMA synchronous = FULL")
        try:
            self._db.execute("BEGIN IMMEDIATE")
            with self._db:
                yield
        finally:
            if durable:
                self._db.execute("PRAGMA synchronous = NORMAL")


@contextlib.contextmanager
def _reading(folder: str, idle: bool = False) -> Iterator[sqlite3.Connection | None]:
    """`idle` says that no attempt can start meanwhile. A closed record is then read without making a log for it."""
    path = os.path.join(folder, _FILE)
    if not os.path.exists(path):
        yield None
        return
    closed = idle and not os.path.exists(path + "-wal")
    name = f"file:%{os.fsencode(path).hex('%')}?immutable=1" if closed else path
    try:
        with contextlib.closing(sqlite3.connect(name, timeout=10, uri=closed)) as db:
            version = _version(db, folder)
            if version in (0, len(_STEPS)):
                yield db if version else None
            else:  # A reader changes nothing: an older release may be running this run, or be installed again.
                with contextlib.closing(sqlite3.connect(":memory:")) as copy:
                    db.backup(copy)
                    _upgrade(copy, _version(copy, folder))
                    yield copy
    except sqlite3.DatabaseError as error:
        raise UsageError(f"cannot read {path} ({error}): restore it, or delete its folder to forget the run") from None


@contextlib.contextmanager
def unless_running(folder: str) -> Iterator[bool]:
    """Hold a run's lock if it is free, and say whether it was."""
    try:
        lock = os.open(os.path.join(folder, "lock"), os.O_RDONLY)
    except FileNotFoundError:
        yield True
        return
    try:
        try:
            fcntl.flock(lock, fcntl.LOCK_SH | fcntl.LOCK_NB)
        except BlockingIOError:
            yield False
        else:
            yield True
    finally:
        os.close(lock)


def script_pid(folder: str) -> int | None:
    """The process that took the run's lock last, unless that is out of this one's sight."""
    try:
        with open(os.path.join(folder, "lock"), "rb") as lock:
            pid, *table = lock.read().split()
        return int(pid) if table in ([], [proc.table()]) else None
    except (OSError, ValueError):
        return None


def launched(run_id: str) -> float:
    """When the latest attempt took the run's lock. Its sidecar may start much later."""
    try:
        return os.stat(os.path.join(run_folder(run_id), "lock")).st_mtime
    except OSError:
        return time.time()


def _await_sidecar(folder: str) -> None:
    """A script does not wait for its record to be closed, so a command that follows it at once has to."""
    began = time.monotonic()
    while (waited := time.monotonic() - began) < _CLOSING_SECONDS:
        if waited > _BUSY_SECONDS and _awaits_outcome(folder):
            return
        with unless_running(folder) as free:
            pid = script_pid(folder)
            if free or pid is None:
                return
        with contextlib.suppress(ProcessLookupError, PermissionError):
            os.kill(pid, 0)
            return
        time.sleep(0.01)


def _awaits_outcome(folder: str) -> bool:
    with _reading(folder) as db:
        record = Record(_rows(db, (Kind.INTENT, *UNFENCED)) if db else ())
    return not all(map(record.whole, record.intents))


def _run_in(folder: str, idle: bool = False) -> Run | None:
    with _reading(folder, idle) as db:
        return _run(db) if db else None


def adopt(folder: str) -> None:
    """Enter in the record an attempt that has ended with no sidecar. The caller holds the run's lock."""
    with contextlib.suppress(FileNotFoundError), open(unrecorded.path_in(folder), "rb") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        if not os.fstat(file.fileno()).st_nlink:
            return
        if found := unrecorded.parse(file.read()):
            run, script, args, messages = found
            spans = [span_of(message) for message in messages if type(message) is Made]
            ending = next((Ending(end.code, None, end.notes) for end in messages if type(end) is Exit), None)
            with contextlib.closing(SqliteStore(run)) as store:
                epoch = store.begin(script, args)
                rows = [timeline_row(epoch, 0, spans)] if spans else []
                store.commit([Batch(run, epoch, rows, ending=ending)], os.fstat(file.fileno()).st_mtime)
        os.unlink(file.name)


def read_launch(folder: str) -> tuple[str, tuple[str, ...], str, Settings]:
    """How a run was last started: its script as it was named, arguments, working folder and settings."""
    with open(os.path.join(folder, "launch"), "rb") as file:
        version, script, args, cwd, settings = unpack(vault.current().open(file.read()))
    if version != 1:
        raise UsageError(f"the run in {folder} was started by a newer version of lookahead: upgrade")
    return script, args, cwd, settings


def _unrecorded_run(folder: str) -> Run | None:
    """A first attempt that is running, and whose sidecar has not begun the record."""
    try:
        script, args, cwd, settings = read_launch(folder)
    except OSError:  # It has not been written yet.
        return None
    return Run(settings.run_id, absolute(script, cwd), args, "running", 1, launched(settings.run_id))


def _read_run(folder: str) -> Run | None:
    for is_last in False, True:
        with unless_running(folder) as free:
            if free:
                adopt(folder)
            if free or is_last:
                run = _run_in(folder, idle=free) or (None if free else _unrecorded_run(folder))
                break
        _await_sidecar(folder)
    return run._replace(state="interrupted") if run and run.state == "running" and free else run


def read_run(run_id: str) -> Run | None:
    return _read_run(run_folder(run_id))


def read_record(run_id: str, kinds: Collection[Kind] = tuple(Kind)) -> Record:
    """A local run's record, without its trail, which the script keeps in a file of its own."""
    read_run(run_id)  # For its waiting and adopting.
    with _reading(run_folder(run_id)) as db:
        return Record(_rows(db, kinds) if db else ())


def _folders() -> list[tuple[float, str]]:
    """Each run's folder with the time of its last use, newest first."""
    found = []
    with contextlib.suppress(FileNotFoundError), os.scandir(os.path.join(state_folder(), "runs")) as entries:
        for entry in entries:
            for path in f"{entry.path}/{_FILE}", entry.path:  # A reader's passing files change the folder's own time.
                try:
                    found.append((os.stat(path).st_mtime, entry.path))
                    break
                except OSError:
                    continue
    return sorted(found, reverse=True)


def list_runs(limit: int | None = None, skip_exited: bool = False) -> list[Run]:
    """The runs that were used last, newest first. A record that cannot be read is left out."""
    runs: list[Run] = []
    for _, folder in _folders():
        if len(runs) == limit:
            break
        if skip_exited and os.path.exists(os.path.join(folder, _DONE)):
            continue
        with contextlib.suppress(sqlite3.Error, UsageError):
            runs += filter(None, [_read_run(folder)])
    return sorted(runs, key=lambda run: -run.submitted)


def expire(seconds: float = 0.2) -> None:
    """Spend at most about this long on deleting old finished runs. Those that can be resumed are kept."""
    stamp, now = os.path.join(state_folder(), "expired"), time.time()
    with contextlib.suppress(FileNotFoundError):
        if 0 <= now - os.stat(stamp).st_mtime < 3600:
            return
    old = [folder for used, folder in reversed(_folders()) if now - used >= KEEP_SECONDS]
    # However many runs are kept, they must not use up the time before the finished ones are reached.
    for folder in sorted(old, key=lambda folder: not os.path.exists(os.path.join(folder, _DONE))):
        if time.time() - now > seconds:
            return
        with contextlib.suppress(OSError, sqlite3.Error, UsageError):
            delete(folder, _has_exited)
    if os.path.exists(os.path.join(state_folder(), "batches")):
        from lookahead.store import local_batches

        local_batches.expire(KEEP_SECONDS)
    os.close(os.open(stamp, os.O_CREAT | os.O_WRONLY | os.O_TRUNC, 0o600))


def _may_go_on(ending: Ending) -> bool:
    """A script that a limit, `os._exit` or a signal ended, such as Ctrl-C's, can be resumed."""
    is_cut_short = STOPPED in ending.notes or SUDDEN in ending.notes
    return bool(ending.park) or ending.code < 0 or ending.has_passed_limit or is_cut_short


def _has_exited(folder: str) -> bool:
    adopt(folder)
    if (run := _run_in(folder, idle=True)) is None:
        return _was_launched(folder)
    return run.state == "finished" and not (run.ending and _may_go_on(run.ending))


def _was_launched(folder: str) -> bool:
    """Tell a run's folder that has no record from another program's folder."""
    try:
        return run_folder(read_launch(folder)[3].run_id) == folder
    except Exception:  # Whatever a stranger's file of that name holds.
        return False


def delete(folder: str, is_due: Callable[[str], bool] = lambda folder: True) -> bool:
    """Delete a run's folder unless the run is going. `is_due` is asked while no attempt can start."""
    from pathlib import Path

    from lookahead.core import disk  # Its shutil loads every compression library, which no other path here needs.

    with unless_running(folder) as free:
        if not (free and is_due(folder)):
            return False
        # If this is cut short, half a record must not be left under the run's id for a later run to resume.
        trash = os.path.join(state_folder(), "deleted")
        os.makedirs(trash, 0o700, exist_ok=True)
        with contextlib.suppress(FileNotFoundError):
            os.rename(folder, os.path.join(trash, _DELETED + os.urandom(8).hex()))
    disk.clear_leftovers(Path(trash), _DELETED)
    return True

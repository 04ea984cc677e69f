"""The local store."""

import contextlib
import fcntl
import os
import sqlite3
import time
from pathlib import Path
from types import SimpleNamespace

import pytest

from lookahead.core.errors import UsageError
from lookahead.core.messages import Head, Park, Part
from lookahead.core.settings import run_folder
from lookahead.store import sqlite
from lookahead.store.base import Batch, Ending, Kind, Row
from lookahead.store.record import part_row

pytestmark = pytest.mark.quick


@pytest.fixture(autouse=True)
def state(tmp_path, monkeypatch):
    monkeypatch.setenv("LOOKAHEAD_STATE", str(tmp_path))


@contextlib.contextmanager
def begun(run):
    with contextlib.closing(sqlite.SqliteStore(run)) as store:
        store.begin("script.py", ["x"])
        yield store


def part(key, data):
    return Part(key, 0, data, True, Head(200, "OK", (("a", "b"),)))


async def test_a_row_is_written_once_and_only_an_outcome_passes_the_fence():
    with begun("r") as store:
        assert not await store.write([Batch("r", 1, [part_row(part("a", b"first" * 1000), False)])])
        assert not await store.write([Batch("r", 1, [part_row(part("a", b"second"), False)])])
        assert store.begin("script.py", []) == 2
        late = [part_row(part("b", b"late"), False), part_row(part("effect.1.0", b"done"), True)]
        assert await store.write([Batch("r", 1, late, ["a"], Ending(0, None, {}))]) == [("r", 1)]
        assert {path.stat().st_mode & 0o777 for path in Path(run_folder("r")).iterdir()} == {0o600}
    assert sqlite.read_record("r").parts == {
        "a": [part("a", b"first" * 1000)],
        "effect.1.0": [part("effect.1.0", b"done")],
    }
    assert sqlite.read_run("r").state == "interrupted"


async def test_only_old_finished_runs_expire():
    endings = {"old": Ending(0, None, {}), "new": Ending(1, None, {}), "parked": Ending(75, Park("why", ""), {})}
    for run in (*endings, "killed"):
        with begun(run) as store:
            await store.write([Batch(run, 1, [], ending=endings.get(run))])
        if run != "new":
            os.utime(Path(run_folder(run), "record.db"), (0, time.time() - sqlite.KEEP_SECONDS - 1))
    sqlite.expire(60)
    assert {run.id: run.state for run in sqlite.list_runs()} == {
        "new": "finished",
        "parked": "parked",
        "killed": "interrupted",
    }
    assert sqlite.read_run("old") is None and not sqlite.read_record("old").parts


async def test_reading_a_run_does_not_keep_it_from_expiring():
    with begun("r") as store:
        await store.write([Batch("r", 1, [], ending=Ending(0, None, {}))])
    for path in (*Path(run_folder("r")).iterdir(), run_folder("r")):
        os.utime(path, (0, time.time() - sqlite.KEEP_SECONDS - 1))
    assert sqlite.list_runs()
    sqlite.expire(60)
    assert not sqlite.list_runs()


def test_a_newer_format_is_refused():
    with begun("r"), contextlib.closing(sqlite3.connect(Path(run_folder("r"), "record.db"))) as db:
        db.execute("PRAGMA user_version = 99")
    with pytest.raises(UsageError, match="newer version"):
        sqlite.SqliteStore("r")


async def test_a_run_that_has_exited_is_skipped_only_until_it_starts_again():
    store = sqlite.SqliteStore("run")
    await store.write([Batch("run", store.begin("script.py", ()), (), ending=Ending(0, None, {}))])
    assert sqlite.list_runs(skip_exited=True) == []
    store.begin("script.py", ())
    store.close()
    assert [run.state for run in sqlite.list_runs(skip_exited=True)] == ["interrupted"]


def test_a_closed_record_is_read_wherever_it_lies(tmp_path, monkeypatch):
    monkeypatch.setenv("LOOKAHEAD_STATE", str(tmp_path / "é ?#%41\udcff"))
    store = sqlite.SqliteStore("run")
    store.begin("script.py", ())
    store.close()
    assert [(run.id, run.state) for run in sqlite.list_runs()] == [("run", "interrupted")]


@pytest.mark.parametrize(("is_answered", "shown"), [(True, "finished"), (False, "running")])
def test_a_reader_waits_for_a_slow_sidecar_but_not_for_a_side_effect(monkeypatch, is_answered, shown):
    def sleep(_):
        """The sidecar closes the record 10 s after its script has ended."""
        clock.now += 1
        if clock.now == 10:
            store.commit([Batch("r", 1, (), ending=Ending(0, None, {}))], 0)
            lock.close()

    clock = SimpleNamespace(now=0, monotonic=lambda: clock.now, sleep=sleep, time=time.time)
    monkeypatch.setattr(sqlite, "time", clock)
    with begun("r") as store, open(Path(run_folder("r"), "lock"), "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        print(2**31 - 1, file=lock, flush=True)  # No process has this number.
        rows = [Row(Kind.INTENT, "effect.1.0", 1, b""), *[part_row(part("effect.1.0", b""), True)] * is_answered]
        store.commit([Batch("r", 1, rows)], 0)
        assert sqlite.read_run("r").state == shown

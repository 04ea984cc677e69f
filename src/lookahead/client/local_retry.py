"""Makes the folder of a local retry. It then looks like a run that was interrupted before its first step."""

from __future__ import annotations

import os
import shutil
import sqlite3
import time
from contextlib import closing, suppress
from pathlib import Path

from lookahead.client.local import Local, locked
from lookahead.core import vault
from lookahead.core.api import Conflict
from lookahead.core.errors import UsageError
from lookahead.core.identity import digest
from lookahead.core.settings import MODULE, absolute, run_folder, state_folder
from lookahead.core.wire import pack
from lookahead.record import bequest, complete, lineage, spool, trail
from lookahead.store import sqlite
from lookahead.store.base import Batch, Kind


def prepare(run: str, script: str | None, may_repeat: bool) -> str:
    """Return the id of the run's retry with this code, which is made unless it is there."""
    runs = Local()
    for earlier in bequest.ids_before(run) if bequest.heading_of(_trail(run)) else ():
        lineage.refuse_stale(earlier, _trail(earlier), _trail(run))
    while True:
        found, new = runs.run(run), bequest.next_id(run)
        given, args, cwd, settings = sqlite.read_launch(run_folder(run))
        if script is not None:
            if given == MODULE:
                raise UsageError(f"run {run} runs a module: edit that where it is, and leave out --script")
            given = script
        request = digest(_code_of(absolute(given, cwd)), bytes([may_repeat]))
        lineage.refuse_stale(run, _trail(run), _trail(new) or _trail(bequest.next_id(new)))
        if not os.path.exists(run_folder(new)):
            bequest.refuse_active(found)
            complete.check(run_folder(run))
            _begin_trail(run, cwd)
            left = bequest.make(found, runs.record(run, tuple(Kind)), request, may_repeat)
            if runs.run(run).epoch != found.epoch:
                raise Conflict(f"run {run} has been started again meanwhile: see `lookahead show`")
            launch = 1, given, args, cwd, settings._replace(run_id=new, in_batch=False)
            try:
                _make(run, new, left, launch)
            except (OSError, sqlite3.Error) as error:
                raise UsageError(f"cannot keep the retry's state ({error}): make room in {state_folder()}") from None
        heading = bequest.heading_after(run, _trail(run), _trail(new))
        if (warning := lineage.warning(found, _trail(run))) and found.state != "running":
            _warn(run, warning)
        if found.state == "parked":
            runs.cancel(run, spares_commands=True)
        if heading.request == request:
            return new
        run = new


def _trail(run: str) -> list[bytes]:
    return spool.read(spool.trail_of(run))


def _begin_trail(run: str, cwd: str) -> None:
    """A run whose script never started needs a seed to share with its retry, and a trail for the warning."""
    with locked(Path(run_folder(run), "lock")):
        if not _trail(run):
            spool.append(run, trail.encode(trail.Start(trail.VERSION, os.urandom(32), "0", cwd)))


def _warn(run: str, warning: bytes) -> None:
    with locked(Path(run_folder(run), "lock")):
        if warning not in (entries := _trail(run)) or lineage.has_gone_on(entries):
            spool.append(run, warning)


def _code_of(path: str) -> bytes:
    if path == MODULE or os.path.isdir(path):
        return os.fsencode(path)
    try:
        return os.fsencode(path) + Path(path).read_bytes()
    except OSError as error:
        raise UsageError(f"cannot open the script {path} ({error.strerror}): give one with --script") from None


def _make(run: str, new: str, left: bequest.Bequest, launch: tuple[int, str, tuple[str, ...], str, object]) -> None:
    """Make the folder whole or not at all. If another process has made it meanwhile, that one stays."""
    _, script, args, cwd, _ = launch
    folder = Path(state_folder(), "partial", os.urandom(8).hex())
    for level in folder.parent, folder:
        level.mkdir(0o700, exist_ok=True)
    try:
        start = trail.decode(left.entries[0])
        start = trail.encode(start._replace(folder=cwd, hash_seed=start.hash_seed or "0"))
        with closing(spool.Spool(str(folder / "trail"))) as entries:
            entries.write([start, *left.entries[1:]])
        with closing(sqlite.SqliteStore(new, str(folder))) as store:
            store.commit([Batch(new, store.begin(absolute(script, cwd), args), left.rows)], time.time())
        (folder / "launch").touch(0o600)
        (folder / "launch").write_bytes(vault.current().close(pack(launch)))
        with suppress(FileNotFoundError):
            shutil.copy(os.path.join(run_folder(run), "stdin"), folder)
        for path in folder.iterdir():
            with path.open("rb") as file:
                os.fsync(file.fileno())
        folder.rename(run_folder(new))
    except OSError:
        if not os.path.exists(run_folder(new)):
            raise
    finally:
        shutil.rmtree(folder, ignore_errors=True)

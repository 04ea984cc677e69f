"""Makes the folder of a local retry. It then looks like a run that was interrupted before its first step."""

from __future__ import annotations

import os
import shutil
import sqlite3
import time
from contextlib import closing, suppress
from pathlib import Path

from lookahead.client.local import Local
from lookahead.core import vault
from lookahead.core.errors import UsageError
from lookahead.core.identity import digest
from lookahead.core.settings import MODULE, absolute, run_folder, state_folder
from lookahead.core.wire import pack
from lookahead.record import bequest, complete, lineage, spool, trail
from lookahead.store import sqlite
from lookahead.store.base import Batch, Kind, Run


def prepare(run: str, script: str | None, may_repeat: bool) -> str:
    """Return the id of the run's retry with this code, which is made unless it is there."""
    runs = Local()
    for earlier in bequest.ids_before(run) if bequest.heading_of(_trail(run)) else ():
        lineage.refuse_stale(earlier, _trail(earlier), _trail(run))
    while True:
        found, new = runs.run(run), _next_in_line(run)
        given, args, cwd, settings = sqlite.read_launch(run_folder(run))
        if script is not None:
            if given == MODULE:
                raise UsageError(f"run {run} runs a module: edit that where it is, and leave out --script")
            given = script
        request = digest(_code_of(absolute(given, cwd)), bytes([may_repeat]))
        lineage.refuse_stale(run, _trail(run), _trail(new))
        if not os.path.exists(run_folder(new)):
            launch = 1, given, args, cwd, settings._replace(run_id=new, in_batch=False)
            try:
                with runs.kept_stopped(run) as found:
                    _make(found, new, request, may_repeat, launch)
            except (OSError, sqlite3.Error) as error:
                raise UsageError(f"cannot keep the retry's state ({error}): make room in {state_folder()}") from None
        heading = bequest.heading_after(run, _trail(run), new, _trail(new))
        if found.state == "parked":
            runs.cancel(run, spares_commands=True)
        if heading.request == request:
            return new
        run = new


def _next_in_line(run: str) -> str:
    """The id of its retry, or if that has been deleted, of a later one that is there. A new retry has to follow it."""
    line, new = lineage.Line(run, _trail(run)), bequest.next_id(run)
    return new if os.path.exists(run_folder(new)) else next((it for it in line.later() if line.has(_trail(it))), new)


def _trail(run: str) -> list[bytes]:
    return spool.read(spool.trail_of(run))


def _warn(run: Run) -> None:
    warning = lineage.warning(run, entries := _trail(run.id))
    if warning and (warning not in entries or lineage.has_gone_on(entries)):
        spool.append(run.id, warning)


def _code_of(path: str) -> bytes:
    if path == MODULE or os.path.isdir(path):
        return os.fsencode(path)
    try:
        return os.fsencode(path) + Path(path).read_bytes()
    except OSError as error:
        raise UsageError(f"cannot open the script {path} ({error.strerror}): give one with --script") from None


def _make(
    earlier: Run, new: str, request: str, may_repeat: bool, launch: tuple[int, str, tuple[str, ...], str, object]
) -> None:
    """Make the folder whole or not at all. If another process has made it meanwhile, that one stays."""
    if os.path.exists(run_folder(new)):
        return
    run, (_, script, args, cwd, _) = earlier.id, launch
    bequest.refuse_active(earlier)
    complete.check(run_folder(run))
    if not _trail(
        run
    ):  # Its script never started. It needs a seed to share with its retry, and a trail for the warning.
        spool.append(run, trail.encode(trail.Start(trail.VERSION, os.urandom(32), "0", cwd)))
    left = bequest.make(earlier, Local().record(run, tuple(Kind)), request, may_repeat)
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
        _warn(earlier)  # First, so that no crash leaves two runs that could both go on.
        folder.rename(run_folder(new))
    except OSError:
        if not os.path.exists(run_folder(new)):
            raise
    finally:
        shutil.rmtree(folder, ignore_errors=True)

"""Restores the store to the end of its archive, and repairs it from there.

A chain of the archive is replayed in a scratch server, which is then dumped and loaded as any backup is. Runs that a
backup has and the archive's end lacks were deleted since, and are added to the scratch server first.

No commit waits for the archive, so by itself it cannot tell a store that died from one that went on without it. Only
the gateways know. So the archive counts as whole only if it has seen every gateway leave, and none of their disks has
a later mark. Otherwise each unfinished run has to be settled.
"""

from __future__ import annotations

import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from io import FileIO
from pathlib import Path
from typing import Any

import psycopg

from lookahead.cluster import backup, programs, repair
from lookahead.cluster.chains import Chain, Chains, chains_in
from lookahead.cluster.control import Report, is_here
from lookahead.cluster.run_copies import copy_runs
from lookahead.cluster.scratch import Scratch, replayed
from lookahead.core.config import Config
from lookahead.core.errors import UsageError
from lookahead.core.parking import moment
from lookahead.store import memory
from lookahead.store.base import Kind
from lookahead.store.schema import Schema

_LINEAGE = "SELECT to_jsonb(v) ->> 'lineage' FROM lookahead.version v"
_LAST_MARK = "SELECT coalesce(max(at), 0) FROM marks"
_PROGRESS = """
    SELECT id, epoch, coalesce(rows, 0) + coalesce(sealed_rows, 0), state = 'finished'
    FROM runs LEFT JOIN sizes ON run = id
"""
_DEEDS = f"""
    SELECT id, base, state = 'finished', (SELECT count(*) FROM records WHERE run = id AND kind = {Kind.INTENT:d})
    FROM runs WHERE id = ANY (%s)
"""
_BACKUP = "backup"  # The scratch server's second database.
_SETTLE = "Unfinished runs are parked until you settle them, and unfinished batches are stopped."


def restore(config: Config, file: Path | None, replace: bool, source: Path | None, report: Report) -> None:
    """Restore from the archive, a backup, or both. `source` is a chain to use in place of the archive's newest."""
    lineage = backup.check(config, file) if file else None
    backup.check_target(config, replace)
    chains = [_chain_at(source)] if source else _chains_here(config)
    if file and not lineage and not source:
        if chains:
            report(f"{file} is from an earlier release, so the archive is not used. Leave it out to use the archive.")
        chains = []
    for chain in chains:
        with _replayed_store(chain, None if source else lineage) as scratch:
            if scratch is None:
                continue
            with scratch.connect() as past:
                past.execute(Schema().program.encode())
            if file:
                _load_beside(file, scratch)
                if _backup_is_later(scratch):
                    break
                if behind := _runs_set_back(scratch):
                    raise UsageError(
                        f"an earlier restore has set back {', '.join(behind[:10])} in the archive, and {file} has "
                        "more, so nothing was changed: add --backup-only for the file, or leave it out for the archive"
                    )
                backup.restore_objects(config, file)
            return _restore_from(config, chain, scratch, file is not None, replace, report)
    if file is None:
        raise UsageError("the archive has no store with runs, so nothing was changed: give a backup's file alone")
    backup.restore(config, file, replace)
    report(f"Restored {file}. No archive has what came after it. {_SETTLE}")


def restore_backup_only(config: Config, file: Path, replace: bool, report: Report) -> None:
    backup.restore(config, file, replace)
    report(f"Restored {file}, and nothing that came after it. {_SETTLE}")


def repair_store(config: Config) -> tuple[list[str], list[str]]:
    """Return the runs that were repaired, and those that are still damaged."""
    if not (chains := _chains_here(config)):
        raise UsageError("there is no archive to repair the store from: restore a backup, or delete the damaged runs")
    try:
        with psycopg.connect(config.conninfo(), autocommit=True, target_session_attrs="primary") as store:
            [(lineage,)] = store.execute(_LINEAGE)
            return repair.repair(store, [chain for chain in chains if chain.about().lineage == lineage])
    except psycopg.Error as error:
        raise UsageError(f"the store failed during the repair, so try again: {error}") from None


def _chains_here(config: Config) -> list[Chain]:
    """List the chains on this machine, starting with the one that was last written to."""
    nodes = config.of_role("archive")
    if nodes:
        programs.forget_outside_settings()
    chains = max((Chains(node).newest_first() for node in nodes), key=_last_write, default=[])
    if nodes and not chains and not any(map(is_here, nodes)):
        raise UsageError(
            f"the archive is on {nodes[0].host}: run this there. If it is lost, restore a backup with --backup-only"
        )
    return chains


def _last_write(chains: list[Chain]) -> float:
    return max((segment.stat().st_mtime for chain in chains[:1] for segment in chain.segments()[-1:]), default=0)


def _chain_at(folder: Path) -> Chain:
    if not ((chain := Chain(folder.resolve())).base.is_file() and chain.log.is_dir()):
        raise UsageError(f"{folder} is no chain of an archive: name one of the numbered folders in its `chains`")
    return chain


@contextmanager
def _replayed_store(chain: Chain, lineage: str | None) -> Iterator[Scratch | None]:
    """Give the chain's end if that is a store of this lineage, or with no lineage, if it is a store with runs."""
    with ExitStack() as serving:
        try:
            scratch = serving.enter_context(replayed(chain, name="restore"))
        except UsageError as error:
            raise UsageError(
                f"{error}\nNothing was changed. If that disk is full, copy the chain to another and give the copy as "
                "--chain. If the chain is damaged, give an older one, or restore a backup with --backup-only"
            ) from None
        with scratch.connect() as past:
            fits = bool(past.execute("SELECT 1 WHERE to_regclass('lookahead.runs') IS NOT NULL").fetchall())
            if fits and lineage:
                fits = past.execute(_LINEAGE).fetchall() == [(lineage,)]
            elif fits:
                fits = bool(past.execute("SELECT 1 FROM lookahead.runs LIMIT 1").fetchall())
        yield scratch if fits else None


def _load_beside(file: Path, scratch: Scratch) -> None:
    """Load a backup into a second database of the scratch server."""
    with scratch.connect() as past:
        past.execute(f"CREATE DATABASE {_BACKUP} TEMPLATE template0")
    backup.load_aside(file, backup.Login.of(scratch.conninfo(_BACKUP)))


def _backup_is_later(scratch: Scratch) -> bool:
    """Tell whether the backup was taken after the archive's end, as it is if the archive node was down by then."""
    with scratch.connect() as past, scratch.connect(_BACKUP) as saved:
        archived, backed_up = (store.execute(_LAST_MARK).fetchall() for store in (past, saved))
        if archived != backed_up:
            return backed_up > archived
        reached = {run: progress for run, *progress in past.execute(_PROGRESS)}  # Marks are half a second apart.
        return any(progress > reached.get(run, progress) for run, *progress in saved.execute(_PROGRESS))


def _runs_set_back(scratch: Scratch) -> list[str]:
    """List the runs that have gone further in the backup than at the archive's end, though that is the later one.

    That is so if the archive has followed the store through the restore of an older backup.
    """
    with scratch.connect() as past, scratch.connect(_BACKUP) as saved:
        runs = [run for (run,) in past.execute("SELECT id FROM runs WHERE lost_record IS NOT NULL")]
        reached = {run: deeds for run, *deeds in past.execute(_DEEDS, [runs])}
        return sorted(run for run, *deeds in saved.execute(_DEEDS, [runs]) if deeds > reached[run])


def _restore_from(
    config: Config, chain: Chain, scratch: Scratch, has_backup: bool, replace: bool, report: Report
) -> None:
    with scratch.connect() as past:
        [(ended,)] = past.execute("SELECT extract(epoch FROM pg_last_xact_replay_timestamp())::float8")
        is_whole = _is_whole(config, past)
        beside, lineage = chains_in(chain.folder.parent), chain.about().lineage
        older = [other for other in beside if other < chain and other.about().lineage == lineage]
        if damaged := repair.repair(past, [chain, *older])[1]:
            raise UsageError(
                f"the archive has lost a part of {', '.join(damaged[:10])}, so nothing was changed: "
                "restore a backup with --backup-only"
            )
        if has_backup:
            _add_deleted_runs(scratch, past)
    with tempfile.TemporaryFile(dir=chain.folder.parent, buffering=0) as dumped:
        assert isinstance(dumped, FileIO)
        backup.dump(backup.Login.of(scratch.conninfo()), dumped)
        backup.load(config, dumped, replace, is_whole, "a backup and the archive" if has_backup else "the archive")
    end = f", at {moment(ended)}" if ended else ""
    report(f"Restored to the end of {chain.folder}{end}. {'Nothing is missing.' if is_whole else _SETTLE}")


def _is_whole(config: Config, past: psycopg.Connection[Any]) -> bool:
    """Tell whether no gateway can have saved anything after the archive's end."""
    if past.execute("SELECT 1 FROM gateways WHERE state <> 'dead'").fetchall():
        return False
    archived = dict(past.execute("SELECT gateway, at FROM marks").fetchall())
    on_disk = {node.name: memory.last_mark(node.data) if is_here(node) else 0 for node in config.of_role("gateway")}
    return all(0 < mark <= archived.get(name, 0) for name, mark in on_disk.items())


def _add_deleted_runs(scratch: Scratch, past: psycopg.Connection[Any]) -> None:
    with scratch.connect(_BACKUP) as older, past.transaction():
        older.execute("UPDATE runs SET batch = NULL, batch_row = NULL WHERE batch IS NOT NULL")  # Their rows are gone.
        present = {run for (run,) in past.execute("SELECT id FROM runs")}
        copy_runs(older, past, [run for (run,) in older.execute("SELECT id FROM runs") if run not in present])

"""Restores the store to the end of its archive, and repairs it from there.

A chain of the archive, which `sources` chooses, is replayed in a scratch server. `merging` adds what only a backup has,
and that server is then dumped and loaded as any backup is. The store that this replaces is saved to a file first. That
file stays unless the restored store has all of it, and a later restore refuses to pass it over.

No commit waits for the archive, so by itself it cannot tell a store that died from one that went on without it. Only
the gateways know. So the archive counts as whole only if it has seen every gateway leave, and none of their disks has
a later mark. Otherwise each unfinished run has to be settled.
"""

from __future__ import annotations

import math
import os
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from io import FileIO
from pathlib import Path
from typing import Any

import psycopg

from lookahead.cluster import backup, backup_objects, layout, merging, repair, sources
from lookahead.cluster.chains import chains_in
from lookahead.cluster.control import Report, is_here
from lookahead.cluster.holdings import Holdings, runs_that_need, some
from lookahead.cluster.scratch import Scratch
from lookahead.core.config import Config
from lookahead.core.errors import UsageError
from lookahead.core.parking import moment
from lookahead.store import memory, rollback
from lookahead.store.base import Kind

_LINEAGE = "SELECT to_jsonb(v) ->> 'lineage' FROM lookahead.version v"
_DEEDS = f"""
    SELECT id, base, state = 'finished', (SELECT count(*) FROM records WHERE run = id AND kind = {Kind.INTENT:d})
    FROM runs WHERE id = ANY (%s)
"""
_BACKUP = "backup"  # The scratch server's second database.
_REPLACED = "lookahead-replaced-{}.backup"
_SETTLE = (
    "Unfinished runs are parked until you settle them, and unfinished batches are stopped. "
    "Tokens that the replaced store did not have are revoked."
)


class Restore:
    """One use of `cluster restore`."""

    def __init__(self, config: Config, replace: bool, report: Report, workplace: Path | None = None) -> None:
        """`workplace` gets the replaced store, and copies of the archive while they are looked at."""
        self._config, self._replace, self._report = config, replace, report
        archives = (node.data for node in config.of_role("archive") if is_here(node) and os.path.isdir(node.data))
        self._workplace = workplace or Path(next(archives, Path(config.folder, "data")))

    def from_file_alone(self, file: Path) -> None:
        with self._turn():
            backup.check(self._config, file)
            backup.check_target(self._config, self._replace)
            self._load_file(file, f"Restored {file}, and nothing that came after it.")

    def from_all_sources(self, file: Path | None, chain: Path | None) -> None:
        """Restore from the archive, a backup, or both. A `chain` is used in place of the archive's fullest."""
        config = self._config
        lineage = backup.check(config, file) if file else None
        backup.check_target(config, self._replace)
        choice = sources.named(config, chain, lineage) if chain else sources.fullest(config, lineage, self._workplace)
        with self._turn(), choice as served:
            if served and file and not (lineage or chain):
                raise UsageError(
                    f"{file} is from an earlier release, and {served.source.name} has runs, so nothing was changed: "
                    "add --backup-only for the file, leave it out for the archive, or add that --chain for both"
                )
            if served:
                takes_chain = file is None or self._goes_past(served, file, chain is not None)
                if chain is None:
                    self._check_replaced_stores(served, file)
                if takes_chain:
                    return self._load_chain(served, file)
            if file is None:
                raise UsageError("the archive has no store with runs, so nothing was changed: give a backup's file")
            self._load_file(file, f"Restored {file}. No archive has what came after it.")

    @contextmanager
    def _turn(self) -> Iterator[None]:
        with ExitStack() as turn:
            try:
                self._workplace.mkdir(0o700, exist_ok=True)
                turn.enter_context(layout.locked(self._workplace / ".lookahead-turn.lock"))
            except OSError as error:
                raise UsageError(f"cannot write in {self._workplace} ({error.strerror}): give a --work-dir") from None
            yield

    def _goes_past(self, served: sources.Served, file: Path, is_named: bool) -> bool:
        """Load a backup beside a chain's end, and tell whether to take the latter. Refuse if each has more."""
        _load_beside(file, served.scratch, _BACKUP)
        with served.scratch.connect(_BACKUP) as saved:
            archived, backed_up = served.holdings, Holdings.of(saved)
        only_in_file, only_in_chain = archived.lacks(backed_up), backed_up.lacks(archived)
        if (backed_up.last_mark, bool(only_in_file)) > (archived.last_mark, False):  # Marks are half a second apart.
            if not only_in_chain or not (is_named or served.source.chain.about().fate == "lost"):
                return False  # The archive node was down by the time of the backup.
        elif behind := _runs_set_back(served.scratch):
            raise UsageError(
                f"an earlier restore has set back {some(behind)} in the archive, and {file} has "
                "more, so nothing was changed: add --backup-only for the file, or leave it out for the archive"
            )
        # A run's rows may become fewer, so only its attempts and its end count here.
        if further := [
            run for run in only_in_file if backed_up.runs[run][:3] > archived.runs.get(run, (math.inf,))[:3]
        ]:
            raise UsageError(
                f"{file} has more of {some(further)} than {served.source.name}, so nothing was changed: "
                "add --backup-only for the file, or leave it out for the archive"
            )
        return True

    def _check_replaced_stores(self, served: sources.Served, file: Path | None) -> None:
        """Refuse if the store has more than the archive and the file, or one that was replaced before had more."""
        offers = [served.holdings]
        if file:
            with served.scratch.connect(_BACKUP) as saved:
                offers.append(Holdings.of(saved))

        def only_in(other: Holdings) -> set[str]:
            wanted = other.unexpired(self._config.keep_runs_seconds)
            return set(wanted.runs).intersection(*(offer.lacks(wanted) for offer in offers))

        if (live := self._live()) and live.lineage == served.holdings.lineage and (runs := only_in(live)):
            raise UsageError(
                f"the store has more of {some(runs)} than the archive, so nothing was changed: start the archive node "
                f"and let it catch up. To do without, give {served.source.name} as --chain, or use --backup-only"
            )
        fuller: dict[Path, Holdings] = {}
        for number, replaced in enumerate(sorted(self._workplace.glob(_REPLACED.format("*")), reverse=True)):
            if file and replaced.samefile(file):
                continue
            _load_beside(replaced, served.scratch, database := f"replaced{number}")
            with served.scratch.connect(database) as earlier:
                fuller |= {replaced: had} if only_in(had := Holdings.of(earlier)) else {}
        if fuller:
            others = [other.unexpired(self._config.keep_runs_seconds) for other in (*fuller.values(), *offers)]
            lacking = {path: {run for other in others for run in had.lacks(other)} for path, had in fuller.items()}
            best = min(lacking, key=lambda path: len(lacking[path]))
            raise UsageError(
                f"an earlier restore replaced a store that had more of {some(only_in(fuller[best]))}, so nothing was "
                f"changed: restore {best} with --backup-only to get that store back, or move that file away"
                + f". It lacks all or part of {some(lacking[best])}, which other sources have"
                * bool(lacking[best])
            )

    def _live(self) -> Holdings | None:
        with suppress(psycopg.Error), backup.connect(self._config) as store:  # It may be damaged, or of an old release.
            return Holdings.of(store)
        return None

    def _load_file(self, file: Path, outcome: str) -> None:
        with self._keeping_what_is_replaced(outcome, is_whole=False):
            backup.load_checked(self._config, file, self._replace)

    def _load_chain(self, served: sources.Served, file: Path | None) -> None:
        config, scratch, chain = self._config, served.scratch, served.source.chain
        with scratch.connect() as past:
            [(ended,)] = past.execute("SELECT extract(epoch FROM pg_last_xact_replay_timestamp())::float8")
            is_whole = _is_whole(config, past)
            beside, lineage = chains_in(chain.folder.parent), chain.about().lineage
            older = [other for other in beside if other < chain and other.about().lineage == lineage]
            if damaged := repair.repair(past, [chain, *older])[1]:
                raise UsageError(
                    f"the archive has lost a part of {some(damaged)}, so nothing was changed: "
                    "restore a backup with --backup-only"
                )
            if file:
                backup.restore_objects(config, file)
                with scratch.connect(_BACKUP) as saved:
                    merging.replace_lost_objects(saved, past, backup_objects.survey(config, past).lacking)
                    merging.add_deleted_runs(saved, past)
        outcome = f"Restored to the end of {served.source.name}{f', at {moment(ended)}' if ended else ''}."
        with tempfile.TemporaryFile(dir=chain.folder.parent, buffering=0) as dumped:
            assert isinstance(dumped, FileIO)
            backup.dump(backup.Login.of(scratch.conninfo()), dumped)
            with self._keeping_what_is_replaced(outcome, is_whole):
                backup.load(config, dumped, self._replace, is_whole, "a backup and " * bool(file) + "the archive")

    @contextmanager
    def _keeping_what_is_replaced(self, outcome: str, is_whole: bool) -> Iterator[None]:
        """Save the store before it is replaced, and afterwards report all that the restored one lacks."""
        path = self._workplace / _REPLACED.format(f"{time.strftime('%Y%m%d-%H%M%S')}-{os.urandom(2).hex()}")
        before, is_saved = self._live(), False
        try:
            is_saved = backup.save_replaced(self._config, path)
        except backup.Damaged as error:
            self._report(f"The store that is replaced is too damaged to be saved: {error}")
        try:
            yield
        except backup.Untouched:
            path.unlink(missing_ok=True)
            raise
        try:
            with backup.connect(self._config) as store:
                objects = backup_objects.survey(self._config, store)
                unreadable = runs_that_need(store, objects.lacking)
                dropped = Holdings.of(store).without(unreadable).lacks(before) if before else []
        except psycopg.OperationalError as error:
            raise UsageError(f"the store failed before the restore could be checked, so try again: {error}") from None
        is_complete = is_whole and not (unreadable or dropped)
        self._report(" ".join([outcome, *["Nothing is missing."] * is_complete, *[_SETTLE] * (not is_whole)]))
        if unreadable:
            self._report(f"All or part of {some(unreadable)} cannot be read, since {objects.trouble}.")
        if lost := set(dropped).difference(unreadable):
            self._report(f"The replaced store had more of {some(lost)}.")
        if is_complete and before:
            path.unlink(missing_ok=True)
        elif is_saved:
            self._report(f"To undo this, restore {path} with --backup-only. Otherwise delete that file.")


def repair_store(config: Config) -> tuple[list[str], list[str]]:
    """Return the runs that were repaired, and those that are still damaged."""
    if not (chains := sources.chains_here(config)):
        raise UsageError("there is no archive to repair the store from: restore a backup, or delete the damaged runs")
    try:
        with backup.connect(config) as store:
            [(lineage,)] = store.execute(_LINEAGE)
            return repair.repair(store, [chain for chain in chains[0] if chain.about().lineage == lineage])
    except psycopg.Error as error:
        raise UsageError(f"the store failed during the repair, so try again: {error}") from None


def _load_beside(file: Path, scratch: Scratch, database: str) -> None:
    """Load a backup into another database of the scratch server."""
    with scratch.connect() as past:
        past.execute(f"CREATE DATABASE {database} TEMPLATE template0".encode())
    backup.load_aside(file, backup.Login.of(scratch.conninfo(database)))


def _runs_set_back(scratch: Scratch) -> list[str]:
    """List the runs that have gone further in the backup than at the archive's end, though that is the later one.

    That is so if the archive has followed the store through the restore of an older backup.
    """
    with scratch.connect() as past, scratch.connect(_BACKUP) as saved:
        doubted = f"SELECT id FROM runs WHERE lost_record IS NOT NULL AND {rollback.MAY_GO_ON}"
        runs = [run for (run,) in past.execute(doubted.encode())]
        reached = {run: deeds for run, *deeds in past.execute(_DEEDS, [runs])}
        return sorted(run for run, *deeds in saved.execute(_DEEDS, [runs]) if deeds > reached[run])


def _is_whole(config: Config, past: psycopg.Connection[Any]) -> bool:
    """Tell whether no gateway can have saved anything after the archive's end."""
    if past.execute("SELECT 1 FROM gateways WHERE state <> 'dead'").fetchall():
        return False
    archived = dict(past.execute("SELECT gateway, at FROM marks").fetchall())
    on_disk = {node.name: memory.last_mark(node.data) if is_here(node) else 0 for node in config.of_role("gateway")}
    return all(0 < mark <= archived.get(name, 0) for name, mark in on_disk.items())

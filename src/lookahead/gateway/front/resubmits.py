"""Refuses a repeated submit whose data or variables have changed, since the first run's result would pass for its own.

A folder also changes between two tries at one submit: a log grows, or the run's own files are fetched into it.
"""

from __future__ import annotations

import asyncio
import os
import re
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable, Mapping
from functools import partial

from lookahead.core import bundle
from lookahead.core.api import Conflict, NoBundle
from lookahead.core.bundle import Entry
from lookahead.core.job import Job
from lookahead.core.kept import DELETED, File, read_index
from lookahead.gateway.front.bundles import Bundles
from lookahead.record import private
from lookahead.store.cluster_batches import ClusterBatches
from lookahead.store.endings import tally_of
from lookahead.store.postgres import PostgresStore

Request = tuple[Job, Mapping[str, str]]

_MOST_ROWS = 100_000  # Of a batch, that are looked at for the files that they name,
_MOST_FETCHED = 200  # and for those that their runs have made.


async def check(store: PostgresStore, bundles: Bundles, run: str, first: Request, again: Request) -> None:
    if changed := await _changes(bundles, first, again, partial(_made_by, store, bundles, run)):
        raise Conflict(
            f"run {run} was submitted before with another {changed[0]}: choose another --run-id for a new run, "
            f"or see the earlier one with `lookahead logs {run}`"
        )


async def check_batch(
    store: PostgresStore, bundles: Bundles, batches: ClusterBatches, name: str, first: Request, again: Request
) -> None:
    job, env = again
    rows = await batches.first_rows(name, _MOST_ROWS) if first[0].bundle != job.bundle else []
    job = job._replace(args=(*job.args, *(word for row, _ in rows for word in row.fill(job.args))))

    async def made() -> list[File]:
        return [file for _, run in rows[:_MOST_FETCHED] if run for file in await _made_by(store, bundles, run)]

    if changed := await _changes(bundles, first, (job, env), made):
        raise Conflict(
            f"batch {name} was submitted before with another {changed[0]}: choose another --batch for new runs, "
            f"or see the earlier ones with `lookahead results {name}`"
        )


async def _changes(
    bundles: Bundles, first: Request, again: Request, made: Callable[[], Awaitable[list[File]]]
) -> list[str]:
    (before, old), (job, new) = first, again
    changed = [f"${name}" for name in sorted({*old, *new}) if _is_other_variable(name, old.get(name), new.get(name))]
    if not changed and before.bundle != job.bundle:
        if (shipped := await bundles.get(job.bundle)) is None:
            raise NoBundle(f"the store has no folder with hash {job.bundle}: upload it, then submit again")
        earlier = await bundles.get(before.bundle)
        folders = [(earlier, before.bundle), (shipped, job.bundle)]
        was, now = [await asyncio.to_thread(bundle.read, data, name) if data else [] for data, name in folders]
        changed = await asyncio.to_thread(other_data, was, now, await made(), job)
    return changed


def _is_other_variable(name: str, old: str | None, new: str | None) -> bool:
    return old != new and not (old and new and private.is_declared(name))


async def _made_by(store: PostgresStore, bundles: Bundles, run: str) -> list[File]:
    tally = (found := await store.run(run)) and tally_of(found)
    if not (tally and tally.attempt):
        return []
    return list(read_index(*[piece async for piece in bundles.pieces(run, tally.attempt, range(1))]))


def other_data(first: Iterable[Entry], again: Iterable[Entry], made: Iterable[File], job: Job) -> list[str]:
    """The paths that differ, but for those that are as the run `made` them, and for logs.

    A file that has only grown is a log unless a relative path in the code or the arguments may lead to it. A new one
    is data only if a pattern or its folder does: the run may have made one that it names, by an absolute path.
    """
    was, now = ({entry.path: entry for entry in entries if entry.data is not None} for entries in (first, again))
    outputs = defaultdict[bytes, list[File]](list)
    for file in made:
        outputs[os.fsencode(file.path)].append(file)
    code = (entry.data or b"" for path, entry in now.items() if path.endswith((b".py", os.fsencode(job.script))))
    words = _names_in(b"\n".join(code), job.args)
    found = []
    for path in sorted({*was, *now}):
        old, new = was.get(path), now.get(path)
        if _content(old) == _content(new) or any(_is_as_made(new, file) for file in outputs[path]):
            continue
        if new and not (old or new.data or new.is_in_parts):  # As a shell makes one for this command's own output.
            continue
        has_grown = new and (not old or (not new.is_in_parts and (new.data or b"").startswith(old.data or b"")))
        *folders, name = path.split(b"/")
        ways = {*folders, b"*" + os.path.splitext(name)[1], *([name] if old else [])}
        if not has_grown or not words.isdisjoint(ways - {b"*"}):
            found.append(os.fsdecode(path))
    return found


def _names_in(code: bytes, args: Iterable[str]) -> set[bytes]:
    """The steps of whatever may be a relative path. One with a wildcard or a placeholder gives `*` and its suffix."""
    texts = [*re.findall(rb"""(?<=['"])[^'"\n]*(?=['"])""", code), *map(os.fsencode, args)]
    paths = (text.rpartition(b"=")[2] for text in texts)
    steps = {step for path in paths if not path.startswith(b"/") for step in path.split(b"/")}
    return steps | {b"*." + step.rpartition(b".")[2] for step in steps if re.search(rb"[*?}%].*\.", step)}


def _content(entry: Entry | None) -> object:
    """A file that is too large to be in its entry goes by its time."""
    return entry and (entry.data, entry.is_link, entry.is_in_parts and entry.modified)


def _is_as_made(entry: Entry | None, file: File) -> bool:
    if entry is None:
        return file.fate == DELETED
    return entry.data == os.fsencode(file.link) if file.link else entry.modified == file.modified

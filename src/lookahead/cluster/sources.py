"""Chooses the chain that a restore takes, among those on this machine and their copies in the bucket.

The newest need not be the fullest, since the archive also follows a store that has lost its disks or gone back in time.
So every chain that no other is known to continue is replayed, and one is taken only if it has all that the others have.
"""

from __future__ import annotations

import asyncio
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import NamedTuple

from lookahead.cluster import archive_copy, programs
from lookahead.cluster.chains import Chain, Chains
from lookahead.cluster.control import is_here
from lookahead.cluster.holdings import Holdings, some
from lookahead.cluster.scratch import Scratch, replayed
from lookahead.core import disk
from lookahead.core.config import Config
from lookahead.core.errors import UsageError
from lookahead.store.cipher import Cipher
from lookahead.store.objects import Unavailable
from lookahead.store.schema import Schema

_FETCHED = ".lookahead-fetched-"


class Source(NamedTuple):
    chain: Chain
    name: str  # For people.


class Served(NamedTuple):
    """The end of a chain, with this release's tables."""

    source: Source
    scratch: Scratch
    holdings: Holdings


def chains_here(config: Config) -> list[list[Chain]]:
    """List each archive node's chains on this machine, starting with the one that was last written to."""
    nodes = config.of_role("archive")
    if nodes:
        programs.forget_outside_settings()
    chains = sorted(filter(None, (Chains(node).newest_first() for node in nodes)), key=_last_write, reverse=True)
    if nodes and not chains and not any(map(is_here, nodes)):
        raise UsageError(
            f"the archive is on {nodes[0].host}: run this there. If it is lost, restore a backup with --backup-only"
        )
    return chains


def _last_write(chains: list[Chain]) -> float:
    return max((segment.stat().st_mtime for segment in chains[0].segments()[-1:]), default=0)


@contextmanager
def named(config: Config, folder: Path, lineage: str | None) -> Iterator[Served]:
    """Serve the chain that the operator has named. `lineage` is that of the backup which goes with it."""
    if not ((chain := Chain(folder.resolve())).base.is_file() and chain.log.is_dir()):
        raise UsageError(f"{folder} is no chain of an archive: name one of the numbered folders in its `chains`")
    with _served(config, Source(chain, str(chain.folder)), lineage) as served:
        if served is None:
            fault = "is of another store than the backup" if lineage else "has no runs"
            raise UsageError(f"{folder} {fault}, so nothing was changed: give another chain, or only one source")
        yield served


@contextmanager
def fullest(config: Config, lineage: str | None, workplace: Path) -> Iterator[Served | None]:
    """Serve the fullest chain of this lineage, or with none, of any. The caller has `workplace` to itself."""
    chains = [chain for of_node in chains_here(config) for chain in of_node]
    sources = [Source(chain, str(chain.folder)) for chain in chains if chain.about().may_have_more(lineage)]
    disk.clear_leftovers(workplace, _FETCHED)
    with ExitStack() as stack:
        for name in _copies_elsewhere(config, chains, lineage):
            folder = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix=_FETCHED, dir=workplace)), "chain")
            asyncio.run(archive_copy.fetch(config, folder, name))
            sources.append(Source(Chain(folder), f"the bucket's copy {name}"))
        chosen = _choose(config, sources, lineage) if sources[1:] else next(iter(sources), None)
        yield chosen and stack.enter_context(_served(config, chosen, lineage))


def _copies_elsewhere(config: Config, chains: list[Chain], lineage: str | None) -> list[str]:
    if not (config.object_store and config.postgres is None):
        return []
    try:
        return asyncio.run(archive_copy.beyond(config, chains, lineage))
    except Unavailable as error:
        raise UsageError(f"{error}. To do without its copy of the archive, give --chain or --backup-only") from None


def _choose(config: Config, sources: list[Source], lineage: str | None) -> Source | None:
    found: dict[Source, Holdings] = {}
    for source in sources:
        with _served(config, source, lineage) as served:
            found |= {source: served.holdings} if served else {}
    wanted = [holdings.unexpired(config.keep_runs_seconds) for holdings in found.values()]
    lacking = {source: {run for other in wanted for run in own.lacks(other)} for source, own in found.items()}
    if found and all(lacking.values()):
        raise UsageError(
            "no chain has all that the others have, so nothing was changed:\n"
            + "".join(f"  {source.name} lacks all or part of {some(runs)}\n" for source, runs in lacking.items())
            + "Choose one with --chain. `lookahead cluster fetch-archive FOLDER --copy NAME` gets one from the bucket"
        )
    return next((source for source, runs in lacking.items() if not runs), None)


@contextmanager
def _served(config: Config, source: Source, lineage: str | None) -> Iterator[Served | None]:
    """Give the chain's end if that is a store of this lineage, or with no lineage, if it is a store with runs."""
    with ExitStack() as serving:
        try:
            scratch = serving.enter_context(replayed(source.chain, name="restore"))
        except UsageError as error:
            raise UsageError(
                f"{error}\nNothing was changed. If that disk is full, copy the chain to another and give the copy as "
                "--chain. If the chain is damaged, give an older one or the bucket's copy, or restore a backup with "
                "--backup-only"
            ) from None
        holdings = _holdings(config, source, scratch, lineage)
        yield holdings and Served(source, scratch, holdings)


def _holdings(config: Config, source: Source, scratch: Scratch, lineage: str | None) -> Holdings | None:
    with scratch.connect() as past:
        if not past.execute("SELECT 1 WHERE to_regclass('lookahead.runs') IS NOT NULL").fetchall():
            return None
        past.execute(Schema().program.encode())
        holdings = Holdings.of(past)
        if not (holdings.lineage == lineage if lineage else holdings.runs):
            return None
        for run, title in past.execute("SELECT id, title FROM runs ORDER BY submitted DESC LIMIT 1"):
            if Cipher(*config.data_keys("records")).unpack(run, title) is None:
                raise UsageError(
                    f"{source.name} was written under another secret, so nothing was changed: "
                    "use the cluster.toml that belongs to it, or give another --chain"
                )
        return holdings

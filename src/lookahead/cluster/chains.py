"""The archive's folder. It holds chains: a chain is a copy of the store's disk, and all of its log from then on.

    chains/000007/base.tar      The copy.
    chains/000007/log/          The log's files, as `pg_receivewal` writes them. The newest ends in `.partial`.
    chains/000007/about.json    An `About`.

A chain is made under another name and then renamed, so each that is listed can be replayed. Its files never change,
except for `about.json` and the end of the log. The newest chain is the one that grows.
"""

from __future__ import annotations

import hashlib
import os
import shutil
import tarfile
from pathlib import Path
from typing import Literal, NamedTuple

import msgspec

from lookahead.cluster.log_files import PARTIAL, place_of, segments
from lookahead.core import disk
from lookahead.core.config import Node

_VERSION = 1
_OWN_CHAINS = 2  # With the one before the newest, the log reaches back past damage that the newest copy has.
_OTHER_CHAINS = 2


class About(msgspec.Struct, frozen=True):
    version: int = _VERSION
    needs: str = ""  # The copy is not usable without the log up to this file.
    lineage: str = ""  # As in the store's table `version`.
    has_runs: bool = False
    confirmed: tuple[str, int] | None = None  # A file of its log and a length, up to which a standby had it too.
    fate: Literal["", "continued", "lost"] = ""  # Whether the store still had that when the next chain began.
    digest: str = ""  # Of its copy.

    def may_have_more(self, lineage: str | None) -> bool:
        """Tell whether a restore of this lineage, or of any, should look at it. A growing chain's label may lag."""
        return self.fate == "" or (self.fate == "lost" and (not lineage or self.lineage in ("", lineage)))


class Chain(NamedTuple):
    folder: Path

    @property
    def base(self) -> Path:
        return self.folder / "base.tar"

    @property
    def log(self) -> Path:
        return self.folder / "log"

    def about(self) -> About:
        try:
            return msgspec.json.decode((self.folder / "about.json").read_bytes(), type=About)
        except (FileNotFoundError, msgspec.DecodeError):
            return About()

    def describe(self, about: About) -> None:
        fresh = self.folder / "about.new"
        fresh.write_bytes(msgspec.json.encode(about))
        disk.sync(fresh)
        fresh.replace(self.folder / "about.json")

    def segments(self) -> list[Path]:
        """List the files of the log, oldest first."""
        return segments(self.log)

    def digest(self) -> str:
        with self.base.open("rb") as file:
            return hashlib.file_digest(file, "sha256").hexdigest()

    def log_bytes(self) -> int:
        files = self.segments()
        return len(files) * files[0].stat().st_size if files else 0


def chains_in(folder: Path) -> list[Chain]:
    """List the chains in a folder, newest first."""
    found = [Chain(path) for path in sorted(folder.glob("[0-9]*"), reverse=True) if path.name.isdigit()]
    return [chain for chain in found if chain.base.exists() and chain.log.exists()]


class Chains:
    def __init__(self, node: Node) -> None:
        self.folder = Path(node.data, "chains")
        self.draft = Chain(self.folder / "new")

    def newest_first(self) -> list[Chain]:
        return chains_in(self.folder)

    def begin_draft(self) -> Path:
        """Return an empty folder, for `pg_basebackup` to write its tar files into."""
        self.discard_draft()
        self.draft.folder.mkdir(parents=True)
        return self.draft.folder

    def discard_draft(self) -> None:
        shutil.rmtree(self.draft.folder, ignore_errors=True)

    def adopt_draft(self) -> Chain:
        """Make a chain of what `pg_basebackup` has written."""
        draft, packed = self.draft, self.draft.folder / "pg_wal.tar"
        draft.log.mkdir()
        with tarfile.open(packed) as files:
            for member in files:
                if "/" not in member.name and (source := files.extractfile(member)):
                    (draft.log / member.name).write_bytes(source.read())
                    disk.sync(draft.log / member.name)
        packed.unlink()
        last = draft.segments()[-1]
        last.rename(last.with_suffix(PARTIAL))  # The server may have added to it since.
        return self._publish(About(needs=last.name, digest=draft.digest()))

    def fork(self, chain: Chain, last: Path) -> Chain:
        """Make a chain that shares the files of another up to `last`, where the store's log has taken another way."""
        self.begin_draft()
        self.draft.log.mkdir()
        os.link(chain.base, self.draft.base)
        histories = [path for path in chain.log.glob("*.history") if int(path.stem, 16) <= place_of(last)[1]]
        for path in [*histories, *(path for path in chain.segments() if place_of(path) <= place_of(last))]:
            os.link(path, self.draft.log / path.name)
        return self._publish(msgspec.structs.replace(chain.about(), confirmed=None, fate=""))

    def prune(self) -> None:
        """Delete the chains that are not needed.

        A store that has lost its disks starts again under a new lineage, and one that gets old disks back under the
        same. The chain of the lost store is then all that is left of it, so the newest such chains stay too, and first
        those that had runs.
        """
        abouts = {chain: chain.about() for chain in self.newest_first()}
        lineage = next(iter(abouts.values())).lineage
        own = [chain for chain, about in abouts.items() if about.lineage == lineage]
        latest = {about.lineage: chain for chain, about in reversed(abouts.items()) if about.lineage != lineage}
        lost = {*latest.values(), *(chain for chain, about in abouts.items() if about.fate == "lost")}
        others = sorted(lost, key=lambda chain: (abouts[chain].has_runs, chain.folder), reverse=True)
        for chain in abouts.keys() - {*own[:_OWN_CHAINS], *others[:_OTHER_CHAINS]}:
            self.discard_draft()
            chain.folder.rename(self.draft.folder)  # First, so that half a chain is never taken for one.
            self.discard_draft()

    def _publish(self, about: About) -> Chain:
        self.draft.describe(about)
        for path in self.draft.base, self.draft.log, self.draft.folder:
            disk.sync(path)
        number = max((int(path.name) for path in self.folder.iterdir() if path.name.isdigit()), default=0) + 1
        chain = Chain(self.draft.folder.rename(self.folder / f"{number:06}"))
        disk.sync(self.folder)
        return chain

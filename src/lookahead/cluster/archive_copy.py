"""Keeps a copy of the archive's newest chain in the bucket, so that it outlasts the loss of every machine.

    archive/DISK-CHAIN/DIGEST   A piece of one of the chain's files, compressed and encrypted.
    archive/heads/DISK-CHAIN    A `Head`. It is written after the pieces that it lists, so it is always whole.

DISK is a random name for an archive node's folder. A node deletes its own copies along with their chains. Those of
another disk, which may have been lost, stay until they are as old as an expired run. No copy ever shrinks: a node whose
folder lacks a part of one has been given an old disk, and takes a new name.
"""

from __future__ import annotations

import asyncio
import hashlib
import os
import time
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

import msgspec
import zstandard

from lookahead.cluster.chains import About, Chain, Chains
from lookahead.cluster.log_files import PARTIAL
from lookahead.cluster.peers import log
from lookahead.core.config import Config
from lookahead.core.errors import UsageError
from lookahead.core.parking import moment
from lookahead.core.sealing import Seal
from lookahead.store.bucket import Bucket
from lookahead.store.objects import Unavailable

FOLDER = "archive/"
_HEADS = f"{FOLDER}heads/"
_PIECE_BYTES, _PIECES_AT_ONCE = 1 << 20, 16
_PAUSE_SECONDS = 10.0
_SPARE_SECONDS = 86400.0
_MOST_COPIES = 1000


class Head(msgspec.Struct):
    time: float  # The copy has all that the chain had by then.
    has_runs: bool
    files: dict[str, list[str]]  # The digests of each one's pieces, by its path in the chain. The newest is last.
    version: int = 1
    about: About = About()  # Of its chain.


class _Copies:
    def __init__(self, config: Config) -> None:
        if config.object_store is None:
            raise UsageError(f"only a bucket has a copy of the archive: add the [object_store] to {config.path}")
        self.bucket, self._seal = Bucket(config.object_store), Seal(*config.data_keys("archive"))

    def encode(self, objects: dict[str, bytes]) -> dict[str, bytes]:
        return {name: self._seal.close(name, zstandard.compress(data, 1)) for name, data in objects.items()}

    async def read(self, names: Sequence[str]) -> dict[str, bytes]:
        """Return those of these objects that are whole, and were encrypted under this cluster's secret."""
        opened = {name: self._seal.open(name, stored) for name, stored in (await self.bucket.get(names)).items()}
        return {name: zstandard.decompress(data) for name, data in opened.items() if data}

    async def heads(self) -> dict[str, Head]:
        """Return the head of each copy, by the copy's name."""
        found = await self.read(await self.bucket.names(_HEADS, _MOST_COPIES))
        return {name.removeprefix(_HEADS): msgspec.msgpack.decode(data, type=Head) for name, data in found.items()}

    async def is_within(self, name: str, head: Head, chain: Chain) -> bool:
        """Tell whether a chain has a copy's last bytes, and so all of it. A copy that has lost those is no loss."""
        for short, digests in reversed(head.files.items()):
            found = await self.read(names := [f"{FOLDER}{name}/{digest}" for digest in digests])
            if end := b"".join(found.get(each, b"") for each in names).rstrip(b"\0"):
                for path in chain.folder / short, chain.folder / short.removesuffix(PARTIAL):
                    with suppress(FileNotFoundError):
                        return path.read_bytes().startswith(end)
                return False
        return True


class Uploader:
    def __init__(self, config: Config, chains: Chains) -> None:
        self._copies, self._chains, self._keep_seconds = _Copies(config), chains, config.keep_runs_seconds
        self._name = ""  # Of the copy that is being added to.
        self._files: dict[str, list[str]] = {}  # As in its head.
        self._pieces: set[str] = set()  # The digests of those that it has.
        self._own: dict[str, Head] = {}  # The heads that this disk is known to have all of.

    async def keep_up(self) -> None:
        """Work until cancelled. The archive itself never waits for this."""
        while True:
            await asyncio.sleep(_PAUSE_SECONDS)
            try:
                await self.upload()
            except FileNotFoundError:  # A file of the log has just been completed, and so renamed.
                pass
            except (Unavailable, OSError) as error:
                log.warning("the archive's copy in the bucket is falling behind: %s", error)

    async def upload(self) -> None:
        """Bring the copy of the newest chain up to date, and delete the copies that are no longer needed."""
        if not (chains := self._chains.newest_first()):
            return
        chain, began, bucket = chains[0], time.time(), self._copies.bucket
        heads = await self._copies.heads()
        disk = await self._disk(chains, heads)
        if (name := f"{disk}-{chain.folder.name}") != self._name or name not in heads:
            if name not in heads:  # So that a copy which is never finished is found, and deleted.
                await self._put_head(name, heads.setdefault(name, Head(began, False, {})))
            self._name, self._files = name, dict(heads[name].files)
            self._pieces = set[str]().union(*self._files.values())
        about, abouts = chain.about(), {f"{disk}-{each.folder.name}": each.about() for each in chains[1:]}
        paths = [chain.base, *chain.log.glob("*.history"), *chain.segments()]
        files = {str(path.relative_to(chain.folder)): await self._add(chain, path) for path in paths}
        await self._put_head(name, Head(began, about.has_runs, dict(files), about=about))
        replaced = self._pieces.difference(*files.values())
        self._files, self._pieces = files, self._pieces - replaced
        await bucket.remove([f"{FOLDER}{name}/{digest}" for digest in replaced])
        for other in heads.keys() & abouts.keys():
            if heads[other].about.fate != abouts[other].fate:
                await self._put_head(other, msgspec.structs.replace(heads[other], about=abouts[other]))
        for other in heads.keys() - {name, *abouts}:
            if other.startswith(disk) or began - heads[other].time > self._keep_seconds + _SPARE_SECONDS:
                await bucket.delete([f"{FOLDER}{other}/"])
                await bucket.remove([_HEADS + other])

    async def _disk(self, chains: list[Chain], heads: dict[str, Head]) -> str:
        """Return the random name of this node's folder, which is made on first use and when the disk has gone back."""
        for named in self._chains.folder.parent.glob("disk-" + "[0-9a-f]" * 16):
            if await self._has_all(disk := named.name.removeprefix("disk-"), chains, heads):
                return disk
            log.warning("this disk lacks a part of its copy in the bucket, so that is kept, and another begun")
            named.unlink()
        self._chains.folder.with_name(f"disk-{(disk := os.urandom(8).hex())}").touch()
        return disk

    async def _has_all(self, disk: str, chains: list[Chain], heads: dict[str, Head]) -> bool:
        own = {f"{disk}-{chain.folder.name}": chain for chain in chains}
        for name, head in heads.items():
            if name.startswith(disk) and head != self._own.get(name):
                if name > max(own) or (name in own and not await self._copies.is_within(name, head, own[name])):
                    return False
                self._own[name] = head
        return True

    async def _put_head(self, name: str, head: Head) -> None:
        await self._copies.bucket.put(self._copies.encode({_HEADS + name: msgspec.msgpack.encode(head)}))
        self._own[name] = head

    async def _add(self, chain: Chain, path: Path) -> list[str]:
        """Upload the pieces of a file that the copy lacks, and return the digests of all of them."""
        if (short := str(path.relative_to(chain.folder))) in self._files and path.suffix != PARTIAL:
            return self._files[short]
        digests: list[str] = []
        with open(path if path.exists() else path.with_suffix(""), "rb") as file:  # It may be complete by now.

            def read_some() -> list[tuple[str, bytes]]:
                pieces = filter(None, (file.read(_PIECE_BYTES) for _ in range(_PIECES_AT_ONCE)))
                return [(hashlib.sha256(piece).hexdigest()[:32], piece) for piece in pieces]

            while pieces := await asyncio.to_thread(read_some):
                new = {f"{FOLDER}{self._name}/{digest}": data for digest, data in pieces if digest not in self._pieces}
                await self._copies.bucket.put(await asyncio.to_thread(self._copies.encode, new))
                digests += (digest for digest, _ in pieces)
                self._pieces.update(digest for digest, _ in pieces)
        self._files[short] = digests
        return digests


async def beyond(config: Config, chains: Sequence[Chain], lineage: str | None) -> list[str]:
    """Name the copies, newest first, that may have runs of this lineage, or of any, which these chains lack."""
    copies = _Copies(config)
    return [
        name
        for name, head in _with_more(await copies.heads(), lineage).items()
        if not any([await copies.is_within(name, head, chain) for chain in chains if name.endswith(chain.folder.name)])
    ]


def _with_more(heads: dict[str, Head], lineage: str | None) -> dict[str, Head]:
    newest_first = sorted(heads.items(), key=lambda item: -item[1].time)
    return {name: head for name, head in newest_first if head.has_runs and head.about.may_have_more(lineage)}


async def fetch(config: Config, folder: Path, name: str | None = None) -> float:
    """Make a chain in a new folder from a copy, by default the only one with runs. Return the time at which it ends."""
    copies = _Copies(config)
    choices = _with_more(heads := await copies.heads(), None)
    if name is None and len(choices) == 1:
        [name] = choices
    if name is None or name not in heads or not heads[name].files:
        if not choices:
            raise UsageError("the bucket has no archive of a store with runs under this secret: restore a backup")
        raise UsageError(
            "the bucket has these copies, and the latest need not be the fullest:\n"
            + "".join(f"  {choice}, up to {moment(head.time)}\n" for choice, head in choices.items())
            + "Choose one with --copy, or let `lookahead cluster restore` compare them"
        )
    head = heads[name]
    try:
        folder.mkdir(0o700)
        Chain(folder).log.mkdir()
        for short, digests in reversed(head.files.items()):  # Without its base, half a chain is not taken for one.
            with open(unfinished := folder / "unfinished", "wb") as file:
                for start in range(0, len(digests), _PIECES_AT_ONCE):
                    names = [f"{FOLDER}{name}/{digest}" for digest in digests[start : start + _PIECES_AT_ONCE]]
                    found = await copies.read([*set(names)])
                    file.writelines(found[each] for each in names)
            unfinished.rename(folder / short)
    except KeyError as error:
        raise UsageError(f"the bucket has lost or replaced the object {error}: try again, or use a backup") from None
    except OSError as error:
        raise UsageError(f"cannot write {folder} ({error.strerror}): name a new folder on a disk with room") from None
    return head.time

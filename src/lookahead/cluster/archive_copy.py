"""Keeps a copy of the archive's newest chain in the bucket, so that it outlasts the loss of every machine.

    archive/DISK-CHAIN/DIGEST   A piece of one of the chain's files, compressed and encrypted.
    archive/heads/DISK-CHAIN    A `Head`. It is written after the pieces that it lists, so it is always whole.

DISK is a random name for an archive node's folder. A node deletes its own copies along with their chains. Those of
another disk, which may have been lost, stay until they are as old as an expired run.
"""

from __future__ import annotations

import asyncio
import hashlib
import os
import time
from collections.abc import Sequence
from pathlib import Path

import msgspec
import zstandard

from lookahead.cluster.chains import Chain, Chains
from lookahead.cluster.log_files import PARTIAL
from lookahead.cluster.peers import log
from lookahead.core.config import Config
from lookahead.core.errors import UsageError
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


class Uploader:
    def __init__(self, config: Config, chains: Chains) -> None:
        self._copies, self._chains, self._keep_seconds = _Copies(config), chains, config.keep_runs_seconds
        self._name = ""  # Of the copy that is being added to.
        self._files: dict[str, list[str]] = {}  # As in its head.
        self._pieces: set[str] = set()  # The digests of those that it has.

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
        chain, began, bucket, disk = chains[0], time.time(), self._copies.bucket, self._disk()
        heads = await self._copies.heads()
        if (name := f"{disk}-{chain.folder.name}") != self._name or name not in heads:
            if name not in heads:  # So that a copy which is never finished is found, and deleted.
                await self._put_head(name, heads.setdefault(name, Head(began, False, {})))
            self._name, self._files = name, heads[name].files
            self._pieces = set[str]().union(*self._files.values())
        has_runs = chain.about().has_runs
        paths = [chain.base, *chain.log.glob("*.history"), *chain.segments()]
        files = {str(path.relative_to(chain.folder)): await self._add(chain, path) for path in paths}
        await self._put_head(name, Head(began, has_runs, files))
        replaced = self._pieces.difference(*files.values())
        self._files, self._pieces = files, self._pieces - replaced
        await bucket.remove([f"{FOLDER}{name}/{digest}" for digest in replaced])
        for other in heads.keys() - {f"{disk}-{each.folder.name}" for each in chains}:
            if other.startswith(disk) or began - heads[other].time > self._keep_seconds + _SPARE_SECONDS:
                await bucket.delete([f"{FOLDER}{other}/"])
                await bucket.remove([_HEADS + other])

    def _disk(self) -> str:
        """Return the random name of this node's folder, which is made on first use."""
        if not (named := next(self._chains.folder.parent.glob("disk-*"), None)):
            (named := self._chains.folder.with_name(f"disk-{os.urandom(8).hex()}")).touch()
        return named.name.removeprefix("disk-")

    async def _put_head(self, name: str, head: Head) -> None:
        await self._copies.bucket.put(self._copies.encode({_HEADS + name: msgspec.msgpack.encode(head)}))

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


async def fetch(config: Config, folder: Path) -> float:
    """Make a chain in a new folder from the newest copy of a store with runs. Return the time at which it ends."""
    copies = _Copies(config)
    if not (heads := [(name, head) for name, head in (await copies.heads()).items() if head.has_runs]):
        raise UsageError("the bucket has no archive of a store with runs under this secret: restore a backup")
    name, head = max(heads, key=lambda item: item[1].time)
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

"""Saves the content of a cluster run's files as chunks, and reads it back, with little of it in memory at once.

A snapshot is saved in two parts: its new chunks, and its *manifest*, which lists its changes and the chunks of each new
pack. The run's record gets only the keys of the manifest's packs, once the store has confirmed every pack.
"""

from __future__ import annotations

from _blake2 import blake2b
from _signal import ITIMER_REAL, setitimer
from collections import deque
from contextlib import contextmanager
from itertools import chain, tee

from lookahead.core import wire
from lookahead.core.packs import MAX_RUN_BYTES, MOST_IN_FLIGHT, PACK_BYTES, FetchPack, SavePack

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable, Iterable, Iterator, Sequence
    from typing import Any, Protocol

    from lookahead.core.messages import Part

    class Link(Protocol):
        """The script's connection to its runner."""

        inboxes: dict[str, deque[Any]]

        def send(self, message: object) -> None: ...
        def wait(self, ready: Callable[[], object]) -> None: ...

    class Trail(Protocol):
        """The chunks that are in the run's record."""

        digests: set[bytes]

        def store(self, pieces: Iterable[bytes]) -> object: ...
        def load(self, digests: Sequence[bytes]) -> Iterator[bytes]: ...


_SMALL_SNAPSHOT = 256 << 10  # Up to this many bytes go into the record, which is saved at a command's end anyway.
_RECORD_BYTES = 8 << 20  # For all such snapshots of one attempt.
_READ_AHEAD = 16 << 20
_FINEST = 4 << 10


class Unavailable(Exception):
    """The store does not have a pack, or does not take one."""


def digest_of(data: bytes) -> bytes:
    return blake2b(data, digest_size=16).digest()


def with_fine_tail(pieces: Iterable[bytes]) -> Iterator[bytes]:
    """Cut a file's last piece by the binary digits of its length, so that an append has little to save again."""
    for piece in pieces:
        while len(piece) > _FINEST and (size := 1 << len(piece).bit_length() - 1) < len(piece):
            yield piece[:size]
            piece = piece[size:]
        yield piece


@contextmanager
def timer_stopped() -> Iterator[None]:
    """Keep the script's `signal.alarm` from counting the time that a large folder takes to save or to fetch."""
    left, interval = setitimer(ITIMER_REAL, 0)
    try:
        yield
    finally:
        if left or interval:
            setitimer(ITIMER_REAL, left or interval, interval)


class _Requests:
    """Sends requests for packs, a few at a time, and takes their answers in order."""

    def __init__(self, link: Link) -> None:
        self._link = link
        self._is_save: dict[str, bool] = {}  # By key, oldest first: the requests whose answers have not been taken.

    def save(self, key: str, data: bytes) -> None:
        """Begin to save a pack. `finish` waits for it."""
        while self._is_full(key):
            self._take()
        self._send(SavePack(key, data))

    def finish(self) -> None:
        while self._is_save:
            self._take()

    def fetch(self, keys: Iterable[str]) -> Iterator[Part]:
        self.finish()  # Earlier work may have been cut short.
        for key in keys:
            while self._is_full(key):
                yield self._take()
            self._send(FetchPack(key))
        while self._is_save:
            yield self._take()

    def _is_full(self, key: str) -> bool:
        return len(self._is_save) >= MOST_IN_FLIGHT or key in self._is_save

    def _send(self, request: SavePack | FetchPack) -> None:
        self._link.inboxes[request.key] = deque()
        self._link.send(request)
        self._is_save[request.key] = isinstance(request, SavePack)

    def _take(self) -> Part:
        """Wait for the oldest answer. Raises `Unavailable` if it refuses a save."""
        inbox: deque[Part] = self._link.inboxes[key := next(iter(self._is_save))]
        self._link.wait(lambda: inbox)
        is_save = self._is_save.pop(key)
        del self._link.inboxes[key]
        if is_save:
            _data_of(inbox[0])
        return inbox[0]


def _data_of(answer: Part) -> bytes:
    if answer.failure:
        raise Unavailable(answer.failure.message)
    return answer.data


class Chunks:
    """The chunks of one run. Only one thread may use it at a time."""

    def __init__(self, link: Link, trail: Trail) -> None:
        self._requests, self._trail = _Requests(link), trail
        self.room = MAX_RUN_BYTES
        self._room_in_record = _RECORD_BYTES
        self._places: dict[bytes, tuple[str, int, int]] = {}  # By digest: the pack, and the start and end in it.
        self._unpacked: dict[bytes, bytes] = {}  # By digest: the chunks of the next pack.
        self._unpacked_bytes = 0
        self._new_packs: list[tuple[str, list[bytes], list[int]]] = []  # Each one's key, digests and sizes.

    def add(self, pieces: Iterable[bytes]) -> tuple[bytes, ...]:
        """Add chunks to the snapshot that is being taken, and return their digests."""
        digests = []
        for data in pieces:
            digests.append(digest := digest_of(data))
            if not (digest in self._places or digest in self._unpacked or digest in self._trail.digests):
                if self._unpacked_bytes + len(data) > PACK_BYTES:
                    self._pack()
                self._unpacked[digest] = data
                self._unpacked_bytes += len(data)
        return tuple(digests)

    def commit(self, changes: Sequence[Any]) -> tuple[str, ...]:
        """Save the chunks that have been added, and return the keys of a manifest with these changes.

        A small snapshot gets no manifest. Its chunks are put in the record, where the caller has to put its changes.
        """
        size = self._unpacked_bytes + len(wire.pack(changes))
        if not self._new_packs and size <= min(_SMALL_SNAPSHOT, self._room_in_record):
            self._room_in_record -= size
            self._trail.store(self._unpacked.values())
            self._unpacked, self._unpacked_bytes = {}, 0
            return ()
        if self._unpacked:
            self._pack()
        manifest, keys = wire.pack((self._new_packs, changes)), []
        for start in range(0, len(manifest), PACK_BYTES):
            data = manifest[start : start + PACK_BYTES]
            keys.append(key := digest_of(b"manifest" + data).hex())
            self._requests.save(key, data)
        self._requests.finish()
        self._new_packs = []
        return tuple(keys)

    def read_manifest(self, keys: Sequence[str]) -> Sequence[Any]:
        """Learn where the chunks of an earlier attempt's snapshot are, and return its changes."""
        packs, changes = wire.unpack(b"".join(map(_data_of, self._requests.fetch(keys))))
        for pack in packs:
            self._place(*pack)
        return tuple(changes)

    def reader(self, digests: Iterable[bytes]) -> Callable[[bytes], bytes]:
        """Return a function that gives these chunks by digest. Ask for them in this order, leaving out any."""
        stretches, ahead = tee(self._stretches(digests))
        answers = self._requests.fetch(chain.from_iterable(ahead))
        held: dict[bytes, Part] = {}  # By digest: the answer for its pack, with only that chunk as data.

        def read(digest: bytes) -> bytes:
            if digest not in self._places:
                return b"".join(self._trail.load([digest]))
            while digest not in held:
                held.clear()
                for its_digests, answer in zip(next(stretches).values(), answers, strict=False):
                    for one in its_digests:
                        _, start, end = self._places[one]
                        held[one] = answer._replace(data=answer.data[start:end])
            return _data_of(held[digest])

        return read

    def _stretches(self, digests: Iterable[bytes]) -> Iterator[dict[str, set[bytes]]]:
        """Yield the digests by pack, as many at a time as may be in memory. Scattered chunks thus share a fetch."""
        wanted, size = dict[str, set[bytes]](), 0
        for digest in filter(self._places.__contains__, digests):
            key, start, end = self._places[digest]
            if digest not in wanted.setdefault(key, set()):
                wanted[key].add(digest)
                size += end - start
            if size >= _READ_AHEAD:
                yield wanted
                wanted, size = {}, 0
        yield wanted

    def _pack(self) -> None:
        digests, sizes = list(self._unpacked), list(map(len, self._unpacked.values()))
        key = digest_of(b"".join(digests)).hex()
        self._requests.save(key, b"".join(self._unpacked.values()))
        self._new_packs.append((key, digests, sizes))
        self._place(key, digests, sizes)
        self._unpacked, self._unpacked_bytes = {}, 0

    def _place(self, key: str, digests: Sequence[bytes], sizes: Sequence[int]) -> None:
        start = 0
        for digest, size in zip(digests, sizes, strict=True):
            self._places[digest] = key, start, start + size
            start += size
        self.room -= start

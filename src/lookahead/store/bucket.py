"""The object store that keeps its objects in a bucket of an S3-compatible server.

A slow link only makes it slow. A download fails once nothing has come for a while. An upload shows no progress, so when
several run out of time together, the rest go one at a time, each with the time that its size takes on a very slow link.
"""

from __future__ import annotations

import asyncio
import os
from collections.abc import Awaitable, Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from datetime import timedelta

from obstore.exceptions import BaseError
from obstore.store import S3Store

from lookahead.core.config import ObjectStore
from lookahead.store.objects import Unavailable

_REQUESTS_AT_ONCE = 16
_RETRIES = 3
_SILENT_SECONDS = 30.0
_LEAST_BYTES_A_SECOND = 16 << 10
_FOR_EVER = timedelta(days=7)


class Bucket:
    """See `objects.Objects` for its methods."""

    place = "bucket"

    def __init__(self, settings: ObjectStore) -> None:
        self._name = settings.bucket
        self._client = _client_for(settings, timedelta(seconds=_SILENT_SECONDS))
        self._uploader = _client_for(settings, _FOR_EVER)  # To the client, an upload under way is silence.
        self._is_slow = False  # Uploads side by side would run out of time.

    async def put(self, objects: Mapping[str, bytes]) -> None:
        left, loop = dict(objects), asyncio.get_running_loop()

        async def put_one(name: str, seconds: float) -> None:
            with suppress(TimeoutError):
                async with asyncio.timeout(seconds):
                    await self._uploader.put_async(name, objects[name], use_multipart=False)
                    del left[name]

        async def put_beside_others(name: str) -> None:
            if not self._is_slow:
                await put_one(name, _SILENT_SECONDS)
                self._is_slow |= name in left

        async def put_alone(name: str) -> None:
            await put_one(name, seconds := _SILENT_SECONDS + len(objects[name]) / _LEAST_BYTES_A_SECOND)
            if name in left:
                raise TimeoutError(f"it has not taken {len(objects[name]):,} bytes in {seconds:.0f} s")

        if len(objects) > 1:
            await self._for_each(objects, put_beside_others)
        if left:
            began = loop.time()
            await self._for_each(list(left), put_alone, at_once=1)
            self._is_slow &= loop.time() - began > _SILENT_SECONDS / 2

    async def get(self, names: Sequence[str]) -> dict[str, bytes]:
        found = {}

        async def get_one(name: str) -> None:
            with _unless_no_such_key():
                found[name] = bytes(await (await self._client.get_async(name)).bytes_async())

        await self._for_each(names, get_one)
        return found

    async def delete(self, prefixes: Sequence[str]) -> None:
        async def delete_below(prefix: str) -> None:
            async for page in self._client.list(prefix, chunk_size=1000):
                await self.remove([each["path"] for each in page])

        await self._for_each(prefixes, delete_below)

    async def remove(self, names: Sequence[str]) -> None:
        """Delete single objects."""

        async def remove_one(name: str) -> None:
            with _unless_no_such_key():
                await self._client.delete_async(name)

        await self._for_each(names, remove_one)

    async def names(self, prefix: str, most: int) -> list[str]:
        """List the first objects below a prefix."""
        found: list[str] = []

        async def look(_: str) -> None:
            async for page in self._client.list(prefix, chunk_size=most):
                found.extend(each["path"] for each in page)
                break

        await self._for_each([prefix], look)
        return found

    async def volumes(self) -> list[str]:
        """List the volumes. Some servers go on listing one that has been emptied."""
        found: list[str] = []

        async def look(_: str) -> None:
            found.extend((await self._client.list_with_delimiter_async())["common_prefixes"])

        await self._for_each([self.place], look)
        return [folder.removesuffix("/") for folder in found if folder.startswith(f"{self.place}_")]

    async def has_objects(self) -> bool:
        """Tell whether any volume has an object."""
        return any([await self.names(volume, 1) for volume in await self.volumes()])

    async def _for_each(
        self, names: Iterable[str], request: Callable[[str], Awaitable[object]], at_once: int = _REQUESTS_AT_ONCE
    ) -> None:
        """Make a request for each name, several at once. None is still under way when this returns or raises."""
        waiting = iter(names)

        async def work() -> None:
            for name in waiting:
                await request(name)

        for error in await asyncio.gather(*(work() for _ in range(at_once)), return_exceptions=True):
            if isinstance(error, BaseError | OSError):
                reason = str(error).partition("\n")[0]
                raise Unavailable(
                    f"the bucket {self._name}, which has the sealed runs, cannot be used ({reason}): "
                    "see to its server or to [object_store] in cluster.toml, and try again"
                ) from None
            if error:
                raise error


def _client_for(settings: ObjectStore, silence: timedelta) -> S3Store:
    """Make a client whose requests fail after this long with no byte of their answer, and have no other limit."""
    is_plain = settings.endpoint.startswith("http://")
    with _without_aws_variables():
        return S3Store(
            settings.bucket,
            prefix=settings.prefix or None,
            endpoint=settings.endpoint,
            region=settings.region,
            access_key_id=settings.access_key_id,
            secret_access_key=settings.secret_access_key,
            disable_bulk_delete=True,  # Not every server has that call.
            client_options={"allow_http": is_plain, "timeout": _FOR_EVER, "read_timeout": silence},
            retry_config={"max_retries": _RETRIES, "retry_timeout": timedelta(seconds=20)},
        )


@contextmanager
def _without_aws_variables() -> Iterator[None]:
    """The client reads them all as it is made, and some outrank its arguments, even for the endpoint."""
    hidden = {name: os.environ.pop(name) for name in list(os.environ) if name.startswith("AWS_")}
    try:
        yield
    finally:
        os.environ.update(hidden)


@contextmanager
def _unless_no_such_key() -> Iterator[None]:
    """Any other 404, as for a missing bucket or from a proxy with no route, is an outage."""
    try:
        yield
    except FileNotFoundError as error:
        if "<Code>NoSuchKey</Code>" not in str(error):
            raise

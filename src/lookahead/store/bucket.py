"""The object store that keeps its objects in a bucket of an S3-compatible server."""

from __future__ import annotations

import asyncio
import os
from collections.abc import Awaitable, Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from datetime import timedelta

from obstore.exceptions import BaseError
from obstore.store import S3Store

from lookahead.core.config import ObjectStore
from lookahead.store.objects import Unavailable

_REQUESTS_AT_ONCE = 16
_RETRIES = 3


class Bucket:
    """See `objects.Objects` for its methods."""

    place = "bucket"

    def __init__(self, settings: ObjectStore) -> None:
        self._name = settings.bucket
        with _without_aws_variables():
            self._client = S3Store(
                settings.bucket,
                prefix=settings.prefix or None,
                endpoint=settings.endpoint,
                region=settings.region,
                access_key_id=settings.access_key_id,
                secret_access_key=settings.secret_access_key,
                disable_bulk_delete=True,  # Not every server has that call.
                client_options={"allow_http": settings.endpoint.startswith("http://")},
                retry_config={"max_retries": _RETRIES, "retry_timeout": timedelta(seconds=20)},
            )

    async def put(self, objects: Mapping[str, bytes]) -> None:
        await self._for_each(objects, lambda name: self._client.put_async(name, objects[name], use_multipart=False))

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

    async def _for_each(self, names: Iterable[str], request: Callable[[str], Awaitable[object]]) -> None:
        """Make a request for each name, several at once. None is still under way when this returns or raises."""
        waiting = iter(names)

        async def work() -> None:
            for name in waiting:
                await request(name)

        for error in await asyncio.gather(*(work() for _ in range(_REQUESTS_AT_ONCE)), return_exceptions=True):
            if isinstance(error, BaseError | OSError):
                reason = str(error).partition("\n")[0]
                raise Unavailable(
                    f"the bucket {self._name}, which has the sealed runs, cannot be used ({reason}): "
                    "see to its server or to [object_store] in cluster.toml, and try again"
                ) from None
            if error:
                raise error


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

"""Keeps two stores that share a bucket's prefix from deleting each other's objects, as a restored copy could.

Each store has one small object there, its *hold*, which lists the volumes that it uses. No store deletes from a volume
that another holds, so the last to let go of one deletes it. A hold that is not renewed for as long as its store keeps
runs has run out: that store is gone, or all that it had sealed has expired. It *lasts* all the same for the volumes
of unfinished runs and batches, which never expire.
"""

from __future__ import annotations

import json
import logging
import time
from collections.abc import Sequence

from lookahead.store.bucket import Bucket
from lookahead.store.objects import Unavailable
from lookahead.store.primary import Lane

log = logging.getLogger(__name__)

FOLDER = "holds/"
IDENTITY = """
    SELECT system_identifier || '-' || oid FROM pg_control_system(), pg_database WHERE datname = current_database()
"""
"""Names a store. Its replicas share the name, and a restore into it keeps it. A copy anywhere else has another."""

_VERSION = 1
_RENEW_SECONDS = 60.0
_SPARE_SECONDS = 86400.0
_MOST_STORES = 1000
_VOLUMES = f"SELECT ({IDENTITY}), ARRAY(SELECT id FROM volumes WHERE starts_with(id, '{Bucket.place}') ORDER BY id)"
_LASTING = f"""
    SELECT id FROM volumes WHERE starts_with(id, '{Bucket.place}') AND (
        id IN (SELECT stashes.volume FROM runs JOIN stashes ON run = runs.id WHERE object IS NULL)
        OR until >= (SELECT min(submitted) FROM batches WHERE state = 'running')
    )
"""


async def declare(
    bucket: Bucket, store: str, volumes: Sequence[str], lasting: Sequence[str], keep_seconds: float
) -> None:
    """Write the hold of the store with this identity."""
    until = time.time() + min(keep_seconds, 1e10) + _SPARE_SECONDS
    hold = {"version": _VERSION, "until": until, "volumes": volumes, "lasting": lasting}
    await bucket.put({FOLDER + store: json.dumps(hold).encode()})


class Holds:
    def __init__(self, bucket: Bucket, lane: Lane, keep_seconds: float) -> None:
        self._bucket, self._lane, self._keep_seconds = bucket, lane, keep_seconds
        self._declared: list[str] | None = None
        self._due = 0.0
        self._silent: set[str] = set()

    async def renew(self) -> None:
        """Write this store's hold, if its volumes have changed or a minute has passed."""
        [(store, volumes)] = await self._lane.run(_VOLUMES, barrier=False)
        if volumes != self._declared or time.monotonic() > self._due:
            [(store, volumes)] = await self._lane.run(_VOLUMES)
            lasting = [volume for (volume,) in await self._lane.run(_LASTING, barrier=False)]
            await declare(self._bucket, store, volumes, lasting, self._keep_seconds)
            self._declared, self._due = volumes, time.monotonic() + _RENEW_SECONDS

    async def of_others(self) -> set[str]:
        """Return the volumes that other stores hold."""
        [(store,)] = await self._lane.run(IDENTITY, barrier=False)
        names = [name for name in await self._bucket.names(FOLDER, _MOST_STORES) if name != FOLDER + store]
        held = set[str]()
        for name, data in (await self._bucket.get(names)).items():
            try:
                hold = json.loads(data)
                if hold["until"] > time.time():
                    held.update(hold["volumes"])
                elif lasting := hold.get("lasting"):
                    held.update(lasting)
                    if name not in self._silent:
                        log.warning("a silent store still holds objects: if it is gone, delete the bucket's %s", name)
                    self._silent.add(name)
            except (ValueError, LookupError, TypeError):
                raise Unavailable(f"the bucket's object {name} is damaged: delete it") from None
        return held

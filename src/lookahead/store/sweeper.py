"""Deletes the objects that no run names. The table `loose_objects` lists them, until they are known to be gone.

Those of a run that an operator deleted go at once, as do those of a sealing that was cut short. Those of a run that
expired wait for the rest of their volume, which goes as a whole. Nothing goes that `store.holds` protects.
"""

from __future__ import annotations

from collections.abc import Sequence

from lookahead.store.bucket import Bucket
from lookahead.store.holds import Holds
from lookahead.store.objects import Objects, TableObjects
from lookahead.store.postgres import PostgresStore
from lookahead.store.primary import Lane
from lookahead.store.sealer import volume_seconds

_PAGE = 200
_EXPIRED = "now() - make_interval(secs => %(keep)s)"
_IS_DUE = f"""
    SELECT EXISTS (SELECT FROM loose_objects WHERE due <= now())
        OR EXISTS (SELECT FROM volumes WHERE until < {_EXPIRED})
"""
_GIVE_UP = "UPDATE loose_objects SET volume = NULL WHERE due <= now() AND volume IS NOT NULL"
_AWAIT_VOLUME = f"""
    UPDATE loose_objects SET ended = NULL, has_expired = ended < {_EXPIRED},
        due = CASE WHEN ended < {_EXPIRED} THEN now() + 2 * make_interval(secs => %(period)s) ELSE due END
    WHERE prefix = ANY (ARRAY(SELECT prefix FROM loose_objects WHERE due <= now() AND ended IS NOT NULL LIMIT 10000))
        AND ended IS NOT NULL  -- Another gateway may have come first.
"""
# Only the entry goes if the objects went with their volume, or if a restore has brought their run or volume back.
_DUE = f"""
    SELECT prefix, due, CASE WHEN run IS NULL THEN EXISTS (SELECT FROM volumes WHERE id || '/' = prefix)
        WHEN has_expired AND NOT EXISTS (SELECT FROM volumes WHERE id = split_part(prefix, '/', 1)) THEN true
        ELSE (SELECT object FROM runs WHERE id = run) IS NOT DISTINCT FROM prefix
            OR EXISTS (SELECT FROM stashes WHERE stashes.prefix = loose_objects.prefix OFFSET 0)
            OR (SELECT object FROM bundles WHERE hash = run COLLATE "default") IS NOT DISTINCT FROM prefix END
    FROM loose_objects WHERE due <= now() AND volume IS NULL AND ended IS NULL AND starts_with(prefix, %s)
        AND (SELECT may_discard())
    ORDER BY due LIMIT {_PAGE}
"""
_PUT_OFF = "UPDATE loose_objects SET due = now() + interval '1 hour' WHERE prefix = ANY (%b::text[])"
# An entry that has been renewed meanwhile is of a late writer, whose objects the delete may have missed.
_FORGET = """
    DELETE FROM loose_objects WHERE prefix = ANY (%(prefixes)b::text[])
        AND due = (%(dues)b::timestamptz[])[array_position(%(prefixes)b::text[], prefix)]
"""


class Sweeper:
    def __init__(self, store: PostgresStore, lane: Lane, keep_seconds: float) -> None:
        self._lane = lane
        self.stores: Sequence[Objects] = [TableObjects(lane), *filter(None, [store.bucket])]
        self._holds = Holds(store.bucket, lane, keep_seconds) if isinstance(store.bucket, Bucket) else None
        self._times = {"keep": min(keep_seconds, 1e10), "period": volume_seconds(keep_seconds)}

    async def sweep(self) -> None:
        """Delete all that is due. It may stop anywhere, or run at two gateways at once."""
        if await self._lane.run(_IS_DUE, self._times, barrier=False) == [(True,)]:
            await self._delete_due()
        if self._holds:
            await self._holds.renew()

    async def _delete_due(self) -> None:
        for statement in _GIVE_UP, _AWAIT_VOLUME, f"SELECT discard_volumes({_EXPIRED})":
            await self._lane.run(statement, self._times, barrier=False)
        for objects in self.stores:
            while found := await self._lane.run(_DUE, [objects.place]):
                held = await self._holds.of_others() if self._holds and isinstance(objects, Bucket) else set()
                if shared := [prefix for prefix, *_ in found if prefix.partition("/")[0] in held]:
                    await self._lane.run(_PUT_OFF, [shared], barrier=False)
                free = [row for row in found if row[0] not in shared]
                await objects.delete([prefix for prefix, _, is_stale in free if not is_stale])
                entries = {"prefixes": [row[0] for row in free], "dues": [row[1] for row in free]}
                await self._lane.run(_FORGET, entries, barrier=False)
                if len(found) < _PAGE:
                    break

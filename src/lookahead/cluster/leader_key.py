"""Patroni's keys in etcd, through etcd's JSON API."""

from __future__ import annotations

import asyncio
import base64
import json
from collections.abc import Sequence
from typing import Any

import aiohttp

from lookahead.cluster.peers import UNREACHABLE
from lookahead.core.config import Node

SCOPE = "lookahead"
TTL = 20  # Patroni's least.


def encode(text: str) -> str:
    return base64.b64encode(text.encode()).decode()


def _key(name: str) -> str:
    return encode(f"/service/{SCOPE}/{name}")


async def call_etcd(session: aiohttp.ClientSession, members: Sequence[Node], method: str, **body: Any) -> Any:
    """The first answer of any member. Asking all at once means that a frozen one costs no time."""

    async def call(member: Node) -> Any:
        try:
            async with session.post(f"https://{member.address('client')}/v3/{method}", json=body) as response:
                return await response.json()
        except UNREACHABLE:
            return None

    calls = [asyncio.create_task(call(member)) for member in members]
    try:
        for finished in asyncio.as_completed(calls):
            if (reply := await finished) is not None:
                return reply
        raise ConnectionError("etcd has no quorum")
    finally:
        for pending in calls:
            pending.cancel()


class LeaderKey:
    """Every write is conditional, so one that is repeated or arrives late does nothing new."""

    def __init__(self, session: aiohttp.ClientSession, members: Sequence[Node]) -> None:
        self._session, self._members = session, members

    async def founding(self) -> str:
        """Name this etcd. One that is founded anew has another name, and knows of no earlier election."""
        reply = await call_etcd(self._session, self._members, "kv/range", key=_key("newest"))
        return str(reply["header"]["cluster_id"])

    async def confirms(self, name: str, timeline: int) -> bool:
        """Whether this primary holds the key, in an etcd that would have heard of any later election."""
        if (await self._read("leader"))[0] != name:
            return False
        return (await self._read("newest"))[0] == f"{timeline} {await self.founding()}"

    async def vouch(self, timeline: int, founding: str) -> None:
        """Record that `rules.certain_timeline` gave this timeline, at some time after `founding` was read."""
        while True:
            said, revision = await self._read("newest")
            if said == (value := f"{timeline} {founding}") or (said and int(said.split()[0]) > timeline):
                return
            await self._write_if("newest", revision, key=_key("newest"), value=encode(value))

    async def claim(self, name: str) -> None:
        """Hand the key to a replica. Its Patroni then asks to promote, and the others' follow it."""
        holder, revision = await self._read("leader")
        if holder != name:
            lease = await call_etcd(self._session, self._members, "lease/grant", TTL=TTL)
            await self._write_if("leader", revision, key=_key("leader"), value=encode(name), lease=lease["ID"])

    async def keep_apart(self, zone: str) -> None:
        """Move etcd's own leader out of the primary's zone, or a failover would have to wait for etcd's election."""
        others = [member for member in self._members if member.zone != zone]
        for member in (member for member in self._members if others and member.zone == zone):
            status = await call_etcd(self._session, [member], "maintenance/status")
            if status.get("leader") == status["header"]["member_id"]:
                heir = (await call_etcd(self._session, others, "maintenance/status"))["header"]["member_id"]
                await call_etcd(self._session, [member], "maintenance/transfer-leadership", targetID=heir)

    async def announce_database(self, system: int) -> None:
        """Patroni adopts a running replica only if etcd already names its database.

        The gate has found this one to be the cluster's, so another name is of a database whose disks are all gone.
        """
        named, revision = await self._read("initialize")
        if named != str(system):
            if named is not None:  # Its timelines say nothing of this one's.
                await self._write_if("initialize", revision, key=_key("newest"), value=encode("0"))
            await self._write_if("initialize", revision, key=_key("initialize"), value=encode(str(system)))

    async def announce_settings(self, settings: dict[str, Any]) -> None:
        """Patroni stores its shared settings only once, so add those that an earlier release did not have."""
        text, revision = await self._read("config")
        if text and settings.keys() - (stored := json.loads(text)).keys():
            await self._write_if("config", revision, key=_key("config"), value=encode(json.dumps(settings | stored)))

    async def announce_timeline(self, timeline: int) -> None:
        """Patroni does not let a primary take the key back once the history has passed its timeline."""
        _, revision = await self._read("history")
        history = json.dumps([[timeline - 1, 0, "elected"]])
        await self._write_if("history", revision, key=_key("history"), value=encode(history))

    async def _read(self, name: str) -> tuple[str | None, str]:
        found = (await call_etcd(self._session, self._members, "kv/range", key=_key(name))).get("kvs")
        return (base64.b64decode(found[0]["value"]).decode(), found[0]["mod_revision"]) if found else (None, "0")

    async def _write_if(self, name: str, revision: str, **put: str) -> None:
        unchanged = {"key": _key(name), "target": "MOD", "mod_revision": revision}
        await call_etcd(self._session, self._members, "kv/txn", compare=[unchanged], success=[{"request_put": put}])

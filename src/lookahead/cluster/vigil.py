"""A standby's watch for the primary's absence, as `core.presence` means it.

A needless failover costs the old primary a rewind, which takes minutes in a large store. So the primary gets more time
than other nodes do, unless its zone's etcd member has gone with it.
"""

from __future__ import annotations

import asyncio

import aiohttp

from lookahead.cluster.etcd import Member
from lookahead.cluster.peers import SILENCE, ask
from lookahead.core.config import Config, Node
from lookahead.core.machine import Process
from lookahead.core.presence import Door

_LOOKS_ALONE = 6  # TCP gets over a break of up to 1.4 s sooner than a failover would.


async def until_gone(
    session: aiohttp.ClientSession, config: Config, me: Node, primary: Node, process: Process | None
) -> None:
    witnesses: list[Door] = []

    async def call_witness(node: Node) -> None:
        while not (member := await ask(session, node, "status", Member)):
            await asyncio.sleep(SILENCE)
        witnesses.append(await _find_door(node, member.process))

    calls = [asyncio.create_task(call_witness(node)) for node in config.of_role("etcd") if _can_tell(node, me, primary)]
    try:
        await (await _find_door(primary, process)).until_absent(_LOOKS_ALONE, witnesses)
    finally:
        for call in calls:
            call.cancel()


def _can_tell(node: Node, me: Node, primary: Node) -> bool:
    """Tell whether a node's absence says more than the primary's. Seen from afar, a machine's nodes go as one."""
    return bool(primary.zone) and node.zone == primary.zone and (node.host != primary.host or node.host == me.host)


async def _find_door(node: Node, process: Process | None) -> Door:
    while not (door := await Door.find(node.host, node.ports["gate"], process)):
        await asyncio.sleep(SILENCE)
    return door

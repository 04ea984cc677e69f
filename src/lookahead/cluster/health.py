"""Asks the nodes of a cluster, on any machine, how they are."""

from __future__ import annotations

import asyncio
from collections.abc import Sequence

import aiohttp
import msgspec

from lookahead.cluster.peers import UNREACHABLE, ask
from lookahead.core.config import Config, Node


class Health(msgspec.Struct, frozen=True):
    state: str
    ready: bool = False
    primary: bool = False
    promised: int = 0


class Readiness(msgspec.Struct, frozen=True, omit_defaults=True):
    """The body of a gateway's /readyz."""

    ready: bool
    runners: dict[str, str]  # The state of each runner that is connected to it,
    relays: dict[str, str] = {}  # and of each relay.


CALLERS = "runner", "relay"
"""The roles that call the gateways, which then speak for them."""
SILENT = Health("not answering")


async def survey(session: aiohttp.ClientSession, config: Config, nodes: Sequence[Node]) -> dict[str, Health]:
    """A runner or a relay is ready when every ready gateway among `nodes` has heard from it."""
    servers = [node for node in nodes if "gate" in node.ports]
    gateways = [node for node in nodes if node.role == "gateway"]
    wants_callers = any(node.role in CALLERS for node in nodes)
    gates, reports = await asyncio.gather(
        asyncio.gather(*(ask(session, node, "status", Health) for node in servers)),
        asyncio.gather(*(_readiness(session, config, node, wants_callers) for node in gateways)),
    )
    found = {node.name: health or SILENT for node, health in zip(servers, gates, strict=True)}
    newest = max((health.promised for health in found.values()), default=0)
    for name, health in found.items():
        if health.primary and health.promised < newest:  # It has just woken, and has not heard yet.
            found[name] = Health("deposed")
    for node, report in zip(gateways, reports, strict=True):
        found[node.name] = Health("serving" if report.ready else "not ready", report.ready) if report else SILENT
    serving = [report.runners | report.relays for report in reports if report and report.ready]
    for node in nodes:
        if node.role in CALLERS:
            absent = (None, "silent") if node.role == "relay" else (None,)
            joined = bool(serving) and all(runners.get(node.name) not in absent for runners in serving)
            found[node.name] = Health(serving[0][node.name], True) if joined else Health("connecting")
    return found


async def _readiness(
    session: aiohttp.ClientSession, config: Config, gateway: Node, wants_callers: bool
) -> Readiness | None:
    headers = {"Authorization": f"Bearer {config.secret}"} if wants_callers else {}
    try:
        async with session.get(f"{config.api_url(gateway)}/readyz", headers=headers, raise_for_status=False) as reply:
            return msgspec.json.decode(await reply.read(), type=Readiness)
    except (*UNREACHABLE, msgspec.DecodeError):
        return None

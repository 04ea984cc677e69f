"""Runs that change gateways while their scripts live: taking in strays, and shedding runs when it is full or slow."""

from __future__ import annotations

import asyncio
import logging
from collections.abc import Sequence
from itertools import islice

from lookahead.core.handover import Strays
from lookahead.core.nodes import Revoke
from lookahead.gateway.members.fleet import Runner
from lookahead.gateway.members.peers import Peers
from lookahead.gateway.runs.attempt import Attempt
from lookahead.gateway.runs.host import Host
from lookahead.gateway.runs.permits import LEAST
from lookahead.store.base import Kind
from lookahead.store.members import Report
from lookahead.store.postgres import PostgresStore
from lookahead.store.primary import Lane

log = logging.getLogger(__name__)

_GATHER_SECONDS = 0.02  # A dead gateway's strays are reported by many runners at once.
_SHED_SECONDS = 0.25
_WHEREABOUTS = f"""
    SELECT id, state, epoch, owners[epoch],
        (SELECT max(number) FROM records WHERE run = id AND kind = {Kind.PLACE:d} AND key = '')
    FROM runs WHERE id = ANY (%b)
"""


def room_at_ease(others: Sequence[Report]) -> int:
    """Return how many runs of a slow gateway these others have ample room for.

    That is none if most of them are slow or full too: the cause is then the load, to which moves would only add.
    """
    rooms = [other.room for other in others if not other.lag and 2 * other.room >= max(LEAST, other.running)]
    return sum(rooms) if 2 * len(rooms) >= len(others) else 0


class Moves:
    def __init__(self, store: PostgresStore, host: Host, peers: Peers) -> None:
        self._lane, self._host, self._peers = Lane(store.primary), host, peers
        self._strays: dict[tuple[str, int, int], Runner] = {}
        self._heard = asyncio.Event()

    def hear(self, runner: Runner, strays: Strays) -> None:
        self._strays.update(dict.fromkeys(strays.scripts, runner))
        self._heard.set()

    async def take_in(self) -> None:
        """Claim the runs of strays, which need no room on a runner, and end the strays that no run has a use for."""
        while True:
            await self._heard.wait()
            await asyncio.sleep(_GATHER_SECONDS)
            self._heard.clear()
            strays, self._strays = self._strays, {}
            found = {run: rest for run, *rest in await self._lane.run(_WHEREABOUTS, [[run for run, _, _ in strays]])}
            orphans, shed = list[str](), list[str]()
            shedders = {self._peers.boot, *(other.boot for other in self._peers.takers())}
            for (run, epoch, born), runner in strays.items():
                state, latest_epoch, owner, latest_born = found.get(run, ("deleted", 0, "", 0))
                if state not in ("queued", "running") or (latest_epoch > epoch and latest_born != born):
                    runner.channel.send(Revoke(run, epoch))
                elif state == "queued":
                    (shed if owner in shedders else orphans).append(run)
                elif latest_epoch == epoch:
                    self._peers.doubt(owner, runner.name)
            await self._host.claim(orphans, shed)

    async def shed(self) -> None:
        """While this gateway is too full to keep time, hand a few runs at a time to gateways that are not.

        While it is slow, hand over all that they have room for.
        """
        leaving: list[Attempt] = []
        while True:
            await asyncio.sleep(_SHED_SECONDS)
            leaving = [attempt for attempt in leaving if not attempt.is_stopped]
            runs = len(self._host.owned)
            takers = [other.report for other in self._peers.takers() if not other.report.lag]
            if self._peers.lag.seconds:
                room = room_at_ease([other.report for other in self._peers.takers()])
            else:
                room = sum(min(other.room, (runs - other.running) // 2) for other in takers if other.running < runs)
            self._host.strain.is_slow = bool(self._peers.lag.seconds and room)
            if (count := min(self._host.strain.excess(runs), room) - len(leaving)) > 0:
                hosted = (owned.attempt for owned in self._host.owned.values())
                staying = (each for each in hosted if each and each.is_placed and each not in leaving)
                leaving += islice(staying, count)
                self._host.strain.relieved()
                state = "slow" if self._host.strain.is_slow else "full"
                log.info("this gateway is %s, and hands %d runs to others", state, count)
            for attempt in leaving:
                attempt.hand_over(alone=False, must=False)

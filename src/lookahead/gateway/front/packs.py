"""Answers runners' requests for packs. See `core.packs`."""

from __future__ import annotations

import asyncio
import logging

from lookahead.core.api import Refused
from lookahead.core.channel import Channel
from lookahead.core.nodes import TRYOUT
from lookahead.core.packs import MOST_IN_FLIGHT, PACK_BYTES, PackAnswer, PackRequest
from lookahead.store.objects import Unavailable
from lookahead.store.packs import NoRoom, Packs

log = logging.getLogger(__name__)

MOST_HELD = 64  # Requests past these get no answer, so their runners send them again. This bounds the memory.


class PackServer:
    def __init__(self, packs: Packs) -> None:
        self._packs = packs
        self._held: set[tuple[Channel, PackAnswer]] = set()
        self._reading = asyncio.Semaphore(2 * MOST_IN_FLIGHT)

    async def answer(self, channel: Channel, request: PackRequest) -> None:
        """Fetches are counted apart from saves, since they wait for a bucket that is down, and saves do not."""
        run, attempt, key, data = request
        answer = PackAnswer(run, attempt, key, data is None)
        is_busy = sum(other.is_fetch == answer.is_fetch for _, other in self._held) >= MOST_HELD
        if is_busy or (channel, answer) in self._held or channel.backlog > 2 * MOST_IN_FLIGHT * PACK_BYTES:
            return
        self._held.add((channel, answer))
        try:
            if data is None:
                async with self._reading:
                    data = await self._packs.get(run, key, None if attempt == TRYOUT else attempt)
                    channel.send(answer._replace(data=data))
            else:
                if attempt != TRYOUT:
                    await self._packs.put(run, attempt, key, data)
                channel.send(answer)
        except NoRoom:
            pass  # With no answer, the runner sends it again.
        except Unavailable as error:
            log.warning("run %s waits for a part of its folder: %s", run, error)
        except Refused as error:
            channel.send(answer._replace(error=str(error)))
        finally:
            self._held.discard((channel, answer))

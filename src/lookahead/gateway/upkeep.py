"""A gateway's work on finished runs: sealing them, emptying their shelves, and deleting the objects of deleted ones."""

from __future__ import annotations

import asyncio
import logging
from collections.abc import Awaitable, Callable
from functools import partial

from lookahead.core.config import Config
from lookahead.core.sealing import Seal
from lookahead.store import compactor, folders, shelves, spares
from lookahead.store.objects import Unavailable
from lookahead.store.postgres import PostgresStore
from lookahead.store.primary import Lane, new_pool
from lookahead.store.sealer import Sealer
from lookahead.store.sweeper import Sweeper

log = logging.getLogger(__name__)

_PAUSE_SECONDS, _LONGEST_PAUSE_SECONDS = 1.0, 16.0


async def keep_up(store: PostgresStore, config: Config, leads: Callable[[], bool]) -> None:
    """Work until cancelled. Every gateway seals runs and mends lost rows, and the one that `leads` does the rest."""
    lane = Lane(store.primary, pool=new_pool(1))
    sealer = Sealer(store, lane, config.seal_after_seconds, config.keep_runs_seconds)
    sweeper = Sweeper(store, lane, config.keep_runs_seconds)
    seal = Seal(*config.data_keys("folders"))
    move_folders = partial(folders.move_idle, store, lane, seal, config.seal_after_seconds, config.keep_runs_seconds)
    await asyncio.gather(
        _repeat(sealer.seal_due, lambda: True, min(max(sealer.pause, _PAUSE_SECONDS), _LONGEST_PAUSE_SECONDS)),
        _repeat(partial(shelves.renew_plans, lane), leads),
        _repeat(sweeper.sweep, leads),
        _repeat(partial(spares.mend, lane), lambda: True),
        _repeat(partial(compactor.compact, store.primary, lane), leads),
        _repeat(partial(shelves.tend, lane, config.seal_after_seconds), leads),
        _repeat(move_folders, leads),
    )


async def _repeat(
    work: Callable[[], Awaitable[None]], is_due: Callable[[], bool], usual: float = _PAUSE_SECONDS
) -> None:
    """No live run depends on this work, so a failure only puts it off."""
    pause = usual
    while True:
        await asyncio.sleep(pause)
        pause = min(2 * pause, _LONGEST_PAUSE_SECONDS)
        try:
            if is_due():
                await work()
            pause = usual
        except Unavailable as error:
            log.warning("the upkeep of finished runs is put off: %s", error)
        except Exception:
            log.exception("the upkeep of finished runs has failed, and will be tried again")

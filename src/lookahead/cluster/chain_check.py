"""Finds damage in a chain while the store can still give another, and not only when a restore needs it."""

from __future__ import annotations

import asyncio
from itertools import groupby
from pathlib import Path

from lookahead.cluster import programs
from lookahead.cluster.chains import Chain
from lookahead.cluster.log_files import PARTIAL, place_of


async def is_sound(chain: Chain, folder: Path) -> bool:
    """Read its copy and the finished files of its log. `folder` has PostgreSQL's programs."""
    try:
        if chain.about().digest not in ("", await asyncio.to_thread(chain.digest)):
            return False
    except OSError:
        return False
    finished = sorted(segment for segment in chain.segments() if segment.suffix != PARTIAL)
    for _, of_timeline in groupby(finished, lambda segment: place_of(segment)[1]):
        files = list(of_timeline)
        if not await programs.succeeds(folder / "pg_waldump", "--quiet", files[0], files[-1]):
            return False
    return True

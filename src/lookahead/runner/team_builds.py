"""Builds a team's packages inside that team's enclosure."""

from __future__ import annotations

import asyncio
from collections.abc import Callable
from pathlib import Path
from typing import Any

from lookahead.runner.dependencies import Builder, Installer
from lookahead.runner.enclosures import Enclosure, Enclosures, hand_over


class _EnclosedBuilder(Builder):
    def __init__(self, enclosure: Callable[[], Enclosure], cache: Path) -> None:
        self._enclosure, self._cache = enclosure, cache

    def sees(self, path: str) -> bool:
        return self._enclosure().shows(path)

    async def start(self, *command: str, writable: list[str], **options: Any) -> asyncio.subprocess.Process:
        for folder in writable:
            await asyncio.to_thread(hand_over, folder)
        return await self._enclosure().start(*command, writable=[self._cache, *writable], **options)


def installer_for(team: str, opened: str | None, enclosures: Enclosures, runners_env: dict[str, str]) -> Installer:
    """Return an installer that shares neither its results nor uv's cache with any other team."""
    folder = enclosures.folder_of(team)
    if not (cache := folder / "uv").exists():
        cache.mkdir()
        hand_over(cache)
    settings = {name: value for name, value in runners_env.items() if name.startswith("UV_")}
    env = enclosures.env | settings | {"UV_CACHE_DIR": str(cache)}
    return Installer(folder / "packages", env, _EnclosedBuilder(lambda: enclosures.of(team, opened), cache))

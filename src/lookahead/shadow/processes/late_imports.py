"""Libraries import modules as they need them, which a sealed fork cannot. Its worker does so, and tries again."""

from __future__ import annotations

import importlib
import mmap
import posix
import sys
from typing import NoReturn

_MOST_IMPORTS, _LONGEST_NAME = 12, 256


class LateImports:
    def __init__(self) -> None:
        self._wanted = mmap.mmap(-1, _LONGEST_NAME)  # It is shared with the forks.
        self._missing: dict[str, ImportError] = {}
        self._count = 0

    def end_at_first(self) -> None:
        """Call in the fork."""
        sys.meta_path.insert(0, self)

    def find_spec(self, name: str, *_: object, **__: object) -> NoReturn:
        if name in self._missing:
            raise self._missing[name]
        self._wanted[:] = name.encode().ljust(_LONGEST_NAME)[:_LONGEST_NAME]
        posix._exit(1)

    def supply(self) -> bool:
        """Call once the fork has failed. Returns whether another may get further."""
        name, self._wanted[:] = self._wanted[:].strip(b" \0").decode(), bytes(_LONGEST_NAME)
        self._count += 1
        if not name or self._count > _MOST_IMPORTS:
            return False
        try:
            importlib.import_module(name)
        except ImportError as error:
            self._missing[name] = error
        except BaseException:
            return False
        return True

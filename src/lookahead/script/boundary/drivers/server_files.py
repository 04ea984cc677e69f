"""Files that a statement has its server read. Made again after a crash, it would read what they hold by then."""

from __future__ import annotations

import os
import posix
import re
from hashlib import blake2b
from stat import S_ISREG
from typing import Any

from lookahead.script.files import raw

_PATH = re.compile(r"""['"](/[^'"]+)['"]""")
_MOST_FILES = 16


def digest(text: str, arguments: Any) -> bytes | None:
    """Of the files that a statement and its parameters name. None unless this machine has them all."""
    paths, content = sorted(set(_PATH.findall(f"{text} {arguments!r}"))), blake2b(digest_size=16)
    try:
        if not 0 < len(paths) <= _MOST_FILES or not all(S_ISREG(posix.stat(path).st_mode) for path in paths):
            return None
        for path in paths:
            for block in raw.read_file(path):
                content.update(block)
            content.update(os.fsencode(path))
    except (OSError, ValueError):
        return None
    return content.digest()

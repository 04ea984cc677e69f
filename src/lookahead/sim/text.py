"""Made-up answers. Every word is unique, so a later prompt shows which results it quotes."""

from __future__ import annotations

import json
import re
from collections.abc import Callable
from random import Random

WORD = re.compile(r"w[0-9a-f]{10}", re.IGNORECASE)


def words(rng: Random, count: int) -> str:
    return " ".join(["w" + rng.randbytes(5).hex() for _ in range(count)])


def _phrases(rng: Random, fewest: str, most: str) -> list[str]:
    return [words(rng, 5) for _ in range(rng.randint(int(fewest), int(most)))]


def _pick(rng: Random, *options: str) -> str:
    names, _, weights = zip(*(option.partition("=") for option in options), strict=True)
    return str(rng.choices(names, [float(weight or 1) for weight in weights])[0])


_FIELDS: dict[str, Callable[..., str]] = {
    "words": lambda rng, count: words(rng, int(count)),
    "int": lambda rng, low, high: str(rng.randint(int(low), int(high))),
    "pick": _pick,
    "lines": lambda rng, fewest, most: "\n".join(_phrases(rng, fewest, most)),
    "list": lambda rng, fewest, most: json.dumps(_phrases(rng, fewest, most)),
    "bytes": lambda rng, size: rng.randbytes(int(size) // 2 + 1).hex()[: int(size)],
}
_FIELD = re.compile(rf"<({'|'.join(_FIELDS)}) ([^<>]*)>")


def expand(template: str, rng: Random) -> str:
    """Replace each field of a reply template. Raises ValueError for a malformed one."""

    def replace(field: re.Match[str]) -> str:
        try:
            return _FIELDS[field[1]](rng, *field[2].split())
        except (TypeError, ValueError):
            raise ValueError(f"{field[0]} is not a valid field of a reply template") from None

    return _FIELD.sub(replace, template)


def pieces(text: str, count: int) -> list[str]:
    """`text` in at most `count` pieces of about equal length, and at least one."""
    size = -(-len(text) // count) or 1
    return [text[start : start + size] for start in range(0, len(text) or 1, size)]

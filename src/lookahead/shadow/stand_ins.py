"""In a trial, a result that has not arrived is replaced by one that has, from the same place in the script.

Its prose is made to differ, since a script that meets the same text twice may drop it as a repeat.
"""

from __future__ import annotations

import functools
import re

from lookahead.shadow.state import S

_WORD = re.compile(rb"\w+")
_IN_PROSE_OR_PATH = re.compile(rb"(?<![\\\w])[A-Za-z]\w{4,}(?= [A-Za-z])|(?<=/)[A-Za-z]\w{5,}")


def stand_in(asked: str, place: str) -> str | None:
    """The key of the result to go on with, if there is one."""
    assert S.stand_ins
    like, unlike = S.stand_ins.get(place, ((), ()))
    if not like:
        return None
    key = like[hash(asked) % len(like)]
    ending = asked[:4].encode()
    parts, common = S.facts.results[key], frozenset().union(*map(_words, unlike))

    def alter(word: re.Match[bytes]) -> bytes:
        return word[0] if word[0] in common else word[0][: -len(ending)] + ending

    altered = tuple(part._replace(data=_IN_PROSE_OR_PATH.sub(alter, part.data)) for part in parts)
    if altered != parts:
        key = f"{key}~{asked[:4]}"
        S.facts.results[key] = altered
    return key


@functools.lru_cache(256)
def _words(key: str) -> frozenset[bytes]:
    return frozenset(_WORD.findall(b"".join(part.data for part in S.facts.results[key])))

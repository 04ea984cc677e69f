"""The tokens that an answer states, read only from where its server puts them.

A model writes whatever it is asked to, so a count in a tool's arguments, or anywhere else, is no usage.
"""

from __future__ import annotations

from collections import Counter
from collections.abc import Mapping
from typing import Any

from lookahead.dialects import known, ollama
from lookahead.dialects.dialect import listed, objects

_HOLDERS = "usage", "usageMetadata", "usage_metadata", "amazon-bedrock-invocationMetrics", "meta_info"
_ENVELOPES = "message", "response", "interaction", "delta", "choices", "result", "data", "x_groq"
"""Each may have a holder."""
_PART_OF_INPUT = {"cached_tokens": "read", "cachedContentTokenCount": "read", "cache_write_tokens": "cached"}
_KINDS = {name: kind for each in known() for name, kind in each.usage.items()} | _PART_OF_INPUT
_KINDS |= {"cache_read_input_tokens": "read", "cacheReadInputTokens": "read"}
_STATED_APART = "compaction", "advisor_message"  # Anthropic leaves these iterations out of its other counts.
_MOST = 10**9


class Stated:
    def __init__(self) -> None:
        self._counts: dict[str, int] = {}
        self._apart: Counter[str] = Counter()
        self._is_cache_in_input = False

    def read(self, event: dict[str, Any]) -> None:
        self.note({name: event[name] for name in ollama.OLLAMA.usage if name in event})
        holders = _holders_in(event) or [
            holder
            for name in _ENVELOPES
            for envelope in objects(listed(event.get(name)))
            for holder in _holders_in(envelope)
        ]
        for holder in holders:
            for counts in holder, *objects(list(holder.values())):
                self.note(counts)
            steps = (step for step in objects(holder.get("iterations")) if step.get("type") in _STATED_APART)
            self._apart |= sum((Counter(_by_kind(step)) for step in steps), Counter[str]())

    def note(self, counts: Mapping[str, object]) -> None:
        """A stream states running totals, so the largest of each kind counts."""
        for kind, count in _by_kind(counts).items():
            self._counts[kind] = max(self._counts.get(kind, 0), count)
        self._is_cache_in_input |= any(type(counts.get(name)) is int for name in _PART_OF_INPUT)

    @property
    def cache_read(self) -> int | None:
        return self._counts.get("read")

    @property
    def tokens(self) -> int:
        """What counts against a provider's limits. That leaves out cached input which is stated apart."""
        kinds = ("input", "output", "thought") + ("cached",) * (not self._is_cache_in_input)
        own = self._counts.get("total") or sum(self._counts.get(kind, 0) for kind in kinds)
        return own + sum(self._apart[kind] for kind in kinds)

    @property
    def usage(self) -> tuple[int, ...]:
        """As `Reader.usage`."""
        if "input" not in self._counts:
            return ()
        counts = Counter(self._counts) + self._apart
        read, written, output = counts["read"], counts["cached"], counts["output"] + counts["thought"]
        fresh = max(0, counts["input"] - read - written) if self._is_cache_in_input else counts["input"]
        if output and "thought" not in self._counts:  # Some servers count reasoning only in the total.
            output = max(output, counts["total"] - fresh - read - written)
        return fresh, read, written, output


def _holders_in(fields: dict[str, Any]) -> list[dict[str, Any]]:
    return objects([fields.get(name) for name in _HOLDERS])


def _by_kind(counts: Mapping[str, object]) -> dict[str, int]:
    found = sorted((count, name) for name, count in counts.items() if name in _KINDS and type(count) is int)
    return {_KINDS[name]: count for count, name in found if 0 <= count < _MOST}

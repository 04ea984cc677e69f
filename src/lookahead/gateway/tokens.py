"""How many tokens a model request counts for, as far as its bytes tell."""

from __future__ import annotations

import re

_MOST_OUTPUT = re.compile(rb'"max_(?:completion_|output_)?tokens"\s*:\s*(\d{1,9})')
_USAGE = re.compile(rb'"(total|input|output)_tokens"\s*:\s*(\d{1,9})')
_BYTES_A_TOKEN = 3  # English has about 4. Too high an estimate costs time, and too low a one costs a refusal.
_USUAL_OUTPUT = 256


def estimate(body: bytes) -> int:
    most = _MOST_OUTPUT.search(body)
    return len(body) // _BYTES_A_TOKEN + (int(most[1]) if most else _USUAL_OUTPUT)


def reported(body: bytes) -> int:
    """The usage stated in this piece of a response, or 0."""
    usage = {name: int(number) for name, number in _USAGE.findall(body)}
    return usage.get(b"total") or sum(usage.values())

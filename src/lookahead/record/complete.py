"""Notices that a local run's folder has lost a file of its record. What that held would pass for work not yet done."""

from __future__ import annotations

import os
from collections.abc import Iterable

from lookahead.core import unrecorded
from lookahead.record import spool, trail
from lookahead.store import witness


def check(folder: str) -> None:
    """Call before anything makes these files anew. The sidecar checks that `record.db` has all of its intents."""
    path, has_intents = os.path.join(folder, "trail"), witness.count(folder) > 0
    try:
        is_lost = not os.stat(path).st_size and has_intents
    except FileNotFoundError:
        is_lost = has_intents or os.path.exists(os.path.join(folder, "launch"))  # Each release writes that second.
    if is_lost:
        raise witness.Incomplete(folder, "its trail")
    if os.path.exists(os.path.join(folder, "record.db")) or os.path.exists(unrecorded.path_in(folder)):
        return
    if has_intents or _got_past_a_request(spool.each_entry(path)):
        raise witness.Incomplete(folder, "its record.db")


def _got_past_a_request(entries: Iterable[bytes]) -> bool:
    """Whether the script went on after an HTTP side effect. Only a sidecar that has begun its record sends one."""
    senders = set()
    for step in (trail.decode(entry) for entry in entries if trail.kind_of(entry) is trail.Step):
        if step.ordered and step.strand in senders:
            return True
        if step.ordered and step.kind == trail.HTTP and step.write:
            senders.add(step.strand)
    return False

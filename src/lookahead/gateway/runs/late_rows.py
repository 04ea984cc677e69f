"""Saves what became of a script's calls after its run had gone on without it, or had ended."""

from __future__ import annotations

import logging

from lookahead.calls.hub import Hub
from lookahead.calls.saving import Counts, checked_rows, count
from lookahead.core.forms import is_well_formed
from lookahead.core.nodes import LateRows, receipt_for
from lookahead.gateway.members.fleet import Runner
from lookahead.store.base import UNFENCED

log = logging.getLogger(__name__)


def save_late(hub: Hub, runner: Runner, late: LateRows) -> None:
    """Save these rows, and then tell the runner. Bad ones are dropped, so that it does not send them for ever."""
    receipt = receipt_for(late)
    try:
        if not is_well_formed(late) or late.epoch <= 0:
            raise ValueError("a runner has sent malformed rows")
        rows = checked_rows(late.rows, late.epoch, UNFENCED)
        if type(late.counts) is Counts and is_well_formed(late.counts):
            count(hub, late.run, late.counts)
    except (TypeError, ValueError) as error:
        log.warning("dropping what %s says of run %r: %s", runner.name, late.run, error)
        rows = []
    if not rows:
        return runner.channel.send(receipt)
    draft = hub.saver.draft(late.run, -late.epoch, awaited=False)
    draft.rows += rows
    draft.size += sum(len(row.data) for row in rows)
    draft.waiters.append(lambda _: runner.channel.send(receipt))

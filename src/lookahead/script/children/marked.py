"""A command under a mark. It may have run early, and the script then takes that outcome if it still holds."""

from __future__ import annotations

import os
import pickle
from typing import TYPE_CHECKING, Any

from lookahead.core.messages import Wrote
from lookahead.core.tool_marks import REHEARSE, ToolMarks
from lookahead.script.boundary import errands
from lookahead.script.files import raw
from lookahead.script.threads.waiting import sit_out
from lookahead.shadow.errands import looks, orders
from lookahead.shadow.errands.orders import Errand, Ran

if TYPE_CHECKING:
    from collections.abc import Callable

    from lookahead.script.children.commands import Command, Outcome

_LARGEST_TOLD = 1 << 18


def run(command: Command, errand: Errand, act: Callable[[dict[int, int]], Outcome], is_text: bool) -> Outcome:
    """Do what `Command.run` does, but leave out `act` if an early run has given its outcome."""
    if not command.crossing.is_live:
        return command.run(act, is_text)
    parts, own = command.parts, None
    sit_out((claim := errands.Claim(parts.crossings, errand)).begin())
    try:
        if claim.outcome:
            with parts.steps.quiet:
                holds = _holds(ran := Ran.unpack(claim.outcome), command)
            if holds:
                return command.run(lambda fds: _take(ran, fds))
            sit_out(claim.decline())
        code, stdout, stderr = command.run(act)
        own = None if code is None else Ran(code, stdout, stderr).pack()
        return code, stdout, stderr
    finally:
        claim.end(own)


def tell_shadow(command: Command, marks: ToolMarks, given: Any, options: dict[str, Any], outcome: Outcome) -> None:
    """Say what a command has given, if the shadow may have rehearsed it."""
    liaison, run = command.parts.crossings.liaison, orders.describe_run(given, options)
    if run and run.mark_in(marks, REHEARSE) and errands.are_covered(liaison.steps):
        with liaison.steps.journal.lock:
            count = liaison.effects[run.name] = liaison.effects.get(run.name, 0) + 1
        if liaison.shadowed and outcome[0] is not None and len(value := pickle.dumps(outcome)) <= _LARGEST_TOLD:
            liaison.wrote(Wrote(0, run.name, count - 1, value))


def _holds(ran: Ran, command: Command) -> bool:
    """Tell whether the command would do the same now. To a terminal it may print otherwise."""
    if ran.looks is None or all(ran.printed) or any(os.isatty(fd) for fd in (1, 2) if ran.printed[fd - 1]):
        return False
    if ran.asked_locally and command.parts.writes.may_have_changed_files(since=ran.asked_locally):
        return False
    return looks.are_current(ran.looks)


def _take(ran: Ran, fds: dict[int, int]) -> Outcome:
    for slot, data in enumerate(ran.printed, 1):
        if data:
            raw.write(fds.get(slot, slot), data)
    return ran.code, ran.stdout, ran.stderr

"""What errands do in a shadow."""

from __future__ import annotations

import os
import posix
import sys
from contextlib import closing
from typing import TYPE_CHECKING, NoReturn, cast

import lookahead
from lookahead.core import marks
from lookahead.core.messages import Call
from lookahead.core.tool_marks import COMMAND, REHEARSE, ToolMarks
from lookahead.shadow.errands import desk
from lookahead.shadow.errands.orders import QUICK, Errand, Ran, Run
from lookahead.shadow.occurrences import reach
from lookahead.shadow.state import MADE_UP, S
from lookahead.shadow.tools import ShadowRuntime, unmarked_effect
from lookahead.shadow.values import NEVER, Blocked

if TYPE_CHECKING:
    from lookahead.shadow.lanes.runtime import LaneRuntime

_QUICK_FOR_EACH_CALL = 4
_LISTENER = 3
_SERVE = (
    "import sys; sys.path += sys.argv[2:]; from lookahead.process import bytecode; bytecode.keep_for_this_package(); "
    "from lookahead.shadow.errands import command_desk; "
    f"command_desk.serve({_LISTENER}, int(sys.argv[1]))"
)


def open_command_desk(tool_marks: ToolMarks) -> None:
    """Call in a snapshot, before its sandbox goes up."""
    if not tool_marks.has(COMMAND, REHEARSE):
        return
    ours = os.path.dirname(os.path.dirname(lookahead.__file__))
    line = [sys.executable, "-I", "-S", "-B", "-c", _SERVE, str(posix.getpid()), ours, *sys.path[1:]]
    with closing(desk.listen(COMMAND, REHEARSE)) as listener:
        actions = [(os.POSIX_SPAWN_DUP2, listener.fileno(), _LISTENER)]
        posix.posix_spawn(sys.executable, line, posix.environ, file_actions=actions, setsigmask=())


def applies() -> bool:
    """Tell whether marks cover the call that the shadow has come to. Inside a tool, they do not."""
    return isinstance(marks.runtime, ShadowRuntime) and not (S.body or S.employer or S.natively or S.is_importing)


def outcome_of(errand: Errand) -> bytes:
    """Return it, or raise `Blocked` until it has come. A lane waits for it, and ends if there is none."""
    if lane := _lane():
        return lane.outcome_of(errand) or S.finish(False)
    if waits := S.unwinding or (S.exchanges[-1].deps if S.exchanges and S.exchanges[-1].key is None else 0):
        raise Blocked(waits)  # A retry loop has swallowed the stop.
    if MADE_UP.encode() in (packed := errand.pack()) or S.stand_ins is not None:  # A trial's values are made up too.
        raise Blocked(NEVER)
    call = Call(errand.mark.name, errand.mark.quota, S.line())
    if not (is_worth := _is_worth_starting(call)):  # It gets no recipe, and a later pass has to look at it again.
        S.unrepeatable, S.oldest_change, S.callbacks = S.unrepeatable + 1, -1, S.callbacks + 1
    reached = reach(errand.asked, call, errand.reads, closed=packed if is_worth else None)
    if S.exchanges is not None:
        S.exchanges.append(reached)
    if reached.key is None:
        raise Blocked(reached.deps)
    return S.facts.results[reached.key][0].data


def _lane() -> LaneRuntime | None:
    return cast("LaneRuntime", marks.runtime) if hasattr(marks.runtime, "outcome_of") else None


def _is_worth_starting(call: Call) -> bool:
    """To start an errand early costs more than a quick one takes. That pays only if it leads to other calls."""
    if not S.facts.values.get(f"{QUICK}{call.tool}#0"):
        return True
    alike = sum(reached.call.tool == call.tool for reached in S.trace)
    return alike < _QUICK_FOR_EACH_CALL * (len(S.trace) - alike + S.blocked) + _QUICK_FOR_EACH_CALL


def side_effect(what: str) -> NoReturn:
    raise unmarked_effect(f"{what} is a side effect", "if it only reads, mark it, as in --prefetch 'mcp NAME'")


def command(errand: Errand) -> Ran:
    """The same for a command, unless it has looked at a file that the script will have written by then."""
    if lane := _lane():  # With no outcome, it is taken to succeed, as any command is there.
        if outcome := lane.outcome_of(errand):
            return Ran.unpack(outcome)
        return Ran(0, output := MADE_UP if Run(*errand.order).text else MADE_UP.encode(), output)
    ran = Ran.unpack(outcome_of(errand))
    if S.files and any(os.path.normpath(os.fsdecode(path)) in S.files for path in ran.looks or ()):
        raise Blocked(S.stop("a command that reads what the script has just written runs in order").deps)
    return ran

"""The parts of the runtime that a crossing uses. `crossings` itself is imported only by a script that makes one."""

from __future__ import annotations

from lookahead.core.tuples import NamedTuple

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable

    from lookahead.record.arguments import Describer
    from lookahead.script.calls.last_steps import LastSteps
    from lookahead.script.files.tracker import Files
    from lookahead.script.heir import Heir
    from lookahead.script.liaison import Liaison
    from lookahead.script.ordering.waits import Waits
    from lookahead.script.ordering.writes import Writes
    from lookahead.script.replay.steps import Steps

    pass


class Crossings(NamedTuple):
    steps: Steps
    liaison: Liaison
    describer: Describer
    files: Files
    heir: Heir | None
    last_steps: LastSteps
    waits: Waits
    writes: Writes
    note_secrets: Callable[[], None]

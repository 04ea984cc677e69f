"""Keeps `tempfile`'s trial of its folder out of the record.

Its first use makes that trial, which draws a name and writes a file. On replay the first use may be another thread's,
or follow a skipped tool's. All later names would then differ.
"""

from __future__ import annotations

from lookahead.record import facts
from lookahead.script.files import raw
from lookahead.script.patches import wrap

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

    from lookahead.script.replay.steps import Steps


def keep_apart(steps: Steps, tempfile: Any) -> None:
    steps.strands.keep_originals(tempfile, "_get_default_tempdir")

    @wrap(tempfile, "_get_default_tempdir")
    def _(plain: Any, *args: Any) -> Any:
        if steps.detached:
            return plain(*args)
        saved = steps.facts.all(facts.PROBE_APART)
        is_apart = saved[0] if saved else not steps.is_resuming  # An older record has the trial, and names that follow.
        if not saved:
            steps.facts.note(facts.PROBE_APART, is_apart)
        if not is_apart:
            return plain(*args)
        with steps.unrecorded, raw.permit:
            return plain(*args)

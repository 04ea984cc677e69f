"""Tells whether a process that outlasted its idempotent tool had changed the run's folder.

Such a process is started again in the folder as it is, because a server's files hold the work of calls that replay
leaves out. But a job would then do its work twice. So the run parks if a file has changed and nothing else explains it.
"""

from __future__ import annotations

import os
import stat
import sys
from contextlib import suppress

from lookahead.core.settings import state_folder
from lookahead.record import events
from lookahead.script.files import raw, trees

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Iterator

    from lookahead.script.children.commands import Command
    from lookahead.script.files.folder.checkpoints import Checkpoints
    from lookahead.script.files.recorder import Recorder

_MOST_FILES = 50_000


def changed_file(command: Command, pid: int) -> str | None:
    """Return a file that the earlier process `pid` of this command may have written."""
    files, recorder, saved = command.files, command.files.recorder, command.files.operations.checkpoints
    began = max((event.time for event in command.events.of(events.BEGAN)), default=recorder.earlier.attempts[0].time)
    spans = [span for number, span in command.children.spans if number != command.number]
    given = {recorder.short(one.path) for one in files.handles.writers.values() if one.number in command.wiring.shared}
    with recorder.lock, recorder.quiet:
        try:
            changes = list(_saved(recorder, saved, command.number) if saved else _on_disk(recorder, began, pid))
        except trees.TooMany:
            return f"one of the over {_MOST_FILES:,} files in its folder"
    scripts = recorder.earlier.changed | set(map(recorder.short, files.operations.touched))
    for path, time, size in changes:
        is_others = path in scripts or any(span.began <= time <= span.ended for span in spans)
        if (size if path in given else not is_others) and "__pycache__/" not in path:
            return path
    return None


def _saved(recorder: Recorder, checkpoints: Checkpoints, command: int) -> Iterator[tuple[str, int, int]]:
    """Yield the path, time and size in chunks of each file that a cluster run saved while the command was running."""
    for change in checkpoints.saved_during(command):
        if stat.S_ISREG(change.mode):
            yield recorder.short(change.path), change.time, len(change.detail)


def _on_disk(recorder: Recorder, since: int, pid: int) -> Iterator[tuple[str, int, int]]:
    """Yield the path, time and size of each file in a local run's folder that has changed since then."""
    script = getattr(sys.modules["__main__"], "__file__", "")
    outputs = [found for fd in (1, 2) if (found := raw.status(fd))]
    for path, found in sorted(trees.scan([recorder.root[:-1]], {state_folder(), script}, _MOST_FILES).items()):
        is_new = stat.S_ISREG(found.st_mode) and found.st_ctime_ns >= since
        if is_new and not any(os.path.samestat(found, one) for one in outputs) and not _holds_only(path, found, pid):
            yield recorder.short(path), found.st_ctime_ns, found.st_size


def _holds_only(path: str, found: os.stat_result, pid: int) -> bool:
    """Whether it is the file in which a server keeps its process id."""
    with suppress(OSError):
        return found.st_size < 16 and b"".join(raw.read_file(path)).strip() == b"%d" % pid
    return False

"""Checks for a run that an earlier release began, whose record lacks the sums and doubts that a resume relies on.

The absence of such a note proves nothing there. So replay looks for the proof in the files and in the order of the
notes, and parks if it is not found. C code's appends are checked in the same way.
"""

from __future__ import annotations

import os
import posix
from zlib import crc32

from lookahead.record import facts
from lookahead.record.notes import OPERATION, PATH, STRAND
from lookahead.script.files import pids, raw

TYPE_CHECKING = False
if TYPE_CHECKING:
    from lookahead.script.files.handle import Handle
    from lookahead.script.files.recorder import Recorder


def _refuse(recorder: Recorder, path: str, what: str) -> None:
    """Park until an operator has settled this. No proof can come later, so that holds for later attempts too."""
    noted, fact = recorder.steps.facts, facts.UNPROVED.of(crc32(os.fsencode(recorder.short(path))))
    if not noted.first(fact):
        recorder.refuse(what)
        noted.note(fact, True)


def check_appends(recorder: Recorder, handle: Handle, size: int, are_native: bool) -> None:
    """C code's appends have no sums in any record. Of the others, those that a command may have edited pass."""
    if (are_native or not recorder.earlier.has_commands) and _appends_differ(recorder, handle, size):
        _refuse(recorder, handle.path, f"go on though it now writes something else to {handle.path} than the run did")


def _appends_differ(recorder: Recorder, handle: Handle, size: int) -> bool:
    """Tell whether replay has appended a line since the last mark that the real file lacks.

    At this point the run had made the file `size` bytes long. One that has since been cut or replaced tells nothing.
    """
    found = raw.status(handle.path)
    if not (found and found.st_ino == handle.inode and found.st_size >= size):
        return False
    if recorder.short(handle.path) in recorder.earlier.rewritten:
        return False
    try:
        there = b"".join(raw.read_file(handle.path, handle.size, size))
    except PermissionError:
        return False
    lines = set(b"".join(raw.read(handle.scratch, handle.base)).splitlines()) - set(there.splitlines())
    return not all(line in there or _is_new_in_each_attempt(line) for line in lines)


def _is_new_in_each_attempt(line: bytes) -> bool:
    return pids.is_in(line, [posix.getpid()]) or pids.without_addresses(line) != line


def check_shared_connection(recorder: Recorder, path: str) -> None:
    """Park if one thread began a database's last commit, and another's statement was then left in a transaction.

    If they overlapped, the notes do not show which of that statement's rows were committed.
    """
    subject, answers = ("sql", recorder.short(path)), recorder.earlier.answers.copy()
    keys = [key for key in answers if key[OPERATION : PATH + 1] == subject]
    statements = [(key[STRAND], one) for key in keys for one in list(answers[key])]
    strands: set[int] = set()
    for strand, statement in sorted(statements, key=lambda pair: -pair[1].number):
        if statement.is_change:
            if strands - {strand}:
                _refuse(
                    recorder,
                    path,
                    f"guess which of its latest rows {path} has, since a thread may have used a connection while "
                    "another committed on it, which the release that began this run did not note",
                )
            return
        if statement.transaction:
            strands.add(strand)

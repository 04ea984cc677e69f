"""The notes about files and processes, which `trail.Files` holds. No tag may ever change, and a new field goes last.

A *key* says where the script was and what it did: see `STEP_NUMBER`. A *handle* is the number of an open file. A
*stamp* is a file's inode, size and time, and a *version* is a stamp and then a checksum or -1. Times are in
nanoseconds. A path inside the run's folder is stored relative to it.
"""

from __future__ import annotations

from lookahead.core.tuples import NamedTuple
from lookahead.record.kinds import Kinds

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Sequence
    from typing import Any

    Key = tuple[Any, ...]
    Note = Any  # Its fields depend on its kind.

_kinds = Kinds()
_kind, read = _kinds.define, _kinds.read

# Attempts.
# An attempt begins. `previous_end` is None if it is not known. `process` is its id and birth, which format 2 lacks.
ATTEMPT = _kind(0, "boot host time previous_end *process")
NAMESPACE = _kind(49, "attempt inode")  # That in which the attempt's process id holds.
GONE = _kind(48, "attempt")  # Its script can no longer change a file.
KILLED = _kind(60, "pid time")  # A runner has seen its script die, after passing on all the notes that it had sent.
LIVES = _kind(61)  # Never stored: its script is still running, and this replay is only a tryout on another runner.
STEP = _kind(6, "time begins")  # A step begins or ends.
TIME = _kind(24, "key time")  # When the main thread was there.
WAKE = _kind(91, "key time")  # When a thread ended a wait, or the main thread started another: see `files.progress`.

# What the script has learnt.
SEEN = _kind(1, "key errno value", repeats=0)  # It looked so many more times in a row, and saw the same.
READ = _kind(28, "handle number digests")  # What a read gave of a file that had changed since it was opened.
GOT = _kind(55, "handle use value")  # The same for another use, by scope, strand and count. A seek gives an offset.
KEPT = _kind(7, "version how detail")  # Where its content is: see `DATA`.
CHUNK = _kind(8, "digest pieces")
FULL = _kind(26)  # There is no room for more of what the script learns.
SHOWN = _kind(40)  # What the run has printed or written, which cannot be taken back, may depend on all it had seen.
OUTDATED = _kind(80, "path")  # SQLite is about to make it, so the earlier looks at it cannot be made again.

# What it has changed.
BEGUN = _kind(2, "key before time", file_time=0)  # It is about to. `file_time` is by the clock that stamps files.
MADE = _kind(3, "key errno value")
WINDOW = _kind(9, "time covers_removals")  # Changes may follow whose notes get lost. Time 0 ends that.
DISK = _kind(10, "folder device file_system")
SCAFFOLD = _kind(12, "path stands")  # While it stands, replay has made it again, and has to remove it.
VOID = _kind(29, "key")  # The last change under it no longer counts, as when replay never came to it.
CHORE = _kind(33, "key")  # The change was a library's as it was imported, which a runner may have done in advance.

# Open files.
CLOSED = _kind(4, "handle path inode size time *checksums")  # A file that was written is complete. See `SOLE` too.
MARK = _kind(5, "key updates")  # The fields of an `Update` for each open file that has changed.
# Beside threads, something else has changed its file to this version, after so many of the script's uses of it.
CHANGED = _kind(54, "handle uses version")
STARTS_AT = _kind(56, "handle size")  # Beside threads, its file was shortened before it had appended anything.
RESUMED = _kind(23, handle=None)  # The attempt goes on with a file that an earlier one had opened, and may have closed.
LINKED = _kind(47, "handle path")  # The path by which it was opened has led to this one.
OTHERS = _kind(36, "path inode start end number")  # Others have appended these bytes while the run was down.
QUIET = _kind(42, "handle number")  # Nothing is appended through it past the last mark, until that number's `WAKES`.
WAKES = _kind(43, "number")  # It may be ahead of its `QUIET`.
APPENDED = _kind(50, "handle total")  # The most bytes that the script can have appended through it so far.
# A log has been closed, which had gained `own` bytes past `start` from a script that may have been stopping.
LAST_LINES = _kind(51, "inode size time start own", number=None)  # Handles that are opened later have higher ones.

# How an attempt ends.
# The script has killed itself. `source` is None if that had to follow, and else the line of the kill. It is a file and
# a line where an earlier release has only guessed at a death.
MARKER = _kind(13, "path source")
DIES_AGAIN = _kind(52, "attempt")  # Replay has come to the same kill as that attempt.
HEARD = _kind(46)  # A signal has come to stop the script, so what a thread or task does next may be its last words.
UNWINDING = _kind(14, "why")  # The script may be stopping, as in `script.files.cleanups`. With 0, it no longer is.
# How to take back the change that follows. For a commit, `time` is the number of its transaction.
UNDO = _kind(15, "how path mode time detail", inode=0, size=None)
AFTER = _kind(30, "path state")  # How a clean-up has left a file.
ASIDE = _kind(31)  # The next note is another thread's, and so no part of the main thread's clean-up.
STOPS_WITH = _kind(44, "handle path inode size time *checksums")  # A stop has left it so, or made a thread close it.
UNNOTED = _kind(53, "path stamp")  # It changed as the script stopped, with no other note. With no stamp, it is settled.
STOPPED = _kind(16, "by_signal")  # The attempt has failed.
DEALT = _kind(32, "attempt is_forgotten")  # Its clean-up is forgotten, or else is replayed.
# Never stored: what follows came after the start of a stream that is to be asked again. Its reader wrote to `handles`.
WITHDRAWN = _kind(41, "*handles")
COPY = _kind(37, "path old_inode new_inode")  # A file that a clean-up had removed has been brought back as a copy.

# SQLite.
ROWS = _kind(17, "query data is_last")
ENDED = _kind(18, "transaction is_committed")
DECIDED = _kind(25, "key was_made")  # Of a commit that was cut short.

# Commands.
PROCESS = _kind(21, "number *event")  # See `events`. Number 0 has an environment in place of an event.
# What has changed in a cluster run's private places by this point, or else the keys of the packs that list that. The
# commands were `running` since the last one, and the changes lie in these `temporary` paths: see `script.files.folder`.
CHECKPOINT = _kind(90, "key is_alone running has_saved temporary ties changes *manifest")
BLIND = _kind(92, "checkpoint")  # Beside a command, points with no look came before the checkpoint that has this index.
SNAPSHOT = _kind(11, "running changes *manifest")  # In place of those, before format 5.
BACKUP = _kind(19, "command is_whole changes")  # Of a local run's folder. With None for changes, it is too large.
BACKED_UP = _kind(38, "command")  # It is about to start, and the last backup is for it.
NEIGHBOURS = _kind(70, "processes")  # The other programs that were in the folder as it was backed up.
FINISHED = _kind(22, "command")  # It has ended since a backup was taken.
LEFT = _kind(20, "pid born command")  # A process that a command has left running. With no command, it has ended.
OUTSIDE = _kind(27, "path stands")  # A command's change outside a cluster run's folder.
REMOVED = _kind(34, "*paths")  # The script had written them, and a command has removed them.
EDITED = _kind(45, "path")  # A command has changed a module that the script had imported.
TRUSTED = _kind(35)  # What commands have written so far is taken to be on the disk.

STEP_NUMBER, STRETCH, STRAND, OPERATION, PATH = range(5)
"""The places in a key. Another thread or a task has -1 for its stretch. An operation's details follow its path."""

REMOVALS = "remove", "rmdir", "rename"
"""The operations after which a key's path is gone."""

SOLE, MINGLED = -3, -4
"""In place of a checksum: whether all that was appended since the last mark came through this handle.

The number of bytes that did may follow.
"""

DATA, ELSEWHERE, START, SEALED = range(4)
"""A version is in chunks; is a file at another path; is the file's start, with a checksum; or is an encrypted copy."""


class Opened(NamedTuple):
    """The value of an open of a file or folder. That of a device is None, and that of a named pipe to read is False."""

    handle: int
    inode: int
    size: int  # It is -1 for a folder.
    version: Any  # What could be read through it, or None if replay is to read the real file.
    snapshots: int | None  # Before format 5: how many had been taken, if threads or commands were at work.


class Update(NamedTuple):
    """How an open file is at a mark."""

    handle: int
    size: int
    time: int
    offset: int  # It is -1 unless a child shares the file.
    version: Any  # It is None unless something else has changed the content.
    has_name: bool
    was_flushed: bool = False  # By the runtime.
    rank: int = 0  # It rises in the order in which updates are noted.


class Executed(NamedTuple):
    """What an SQLite statement did. `executed` makes this from the value of its note."""

    # The number under which its rows are noted, or the negated checksum of what it writes, or how often an
    # `executemany` that failed had asked for values.
    number: int
    columns: tuple[str, ...]
    last_row: Any  # The cursor's `lastrowid`.
    row_count: Any  # Its `rowcount`, or None if a crash came before that was known.
    transaction: int  # The number of its transaction, or 0.
    is_open: bool  # A transaction is, afterwards.
    error: Any  # None, or its class's name, its text, its code and the code's name.
    heard: Any = ()  # What the script's listeners heard of it. Only older records have any.
    span: tuple[int, ...] = ()  # Between which milliseconds it wrote.
    tally: Any = ()  # Of the values that have no checksum.
    more_changes: int = 0  # What it added to `total_changes` besides its `rowcount`.
    connections_row: int | None = None  # The connection's last row id, after a write whose cursor does not show that.
    private_rows: Any = b""  # A digest of the connection's temporary tables, if running it again would prove nothing.
    is_partial: bool = False  # It has failed, but had committed a part of its work.


def executed(value: Sequence[Any]) -> Executed:
    """Name the value of a statement's note. There the error comes last, after any of the fields that have defaults."""
    fields = *value[:6], value[-1], *value[6:-1]
    return Executed(*fields)


def is_mains(key: Key) -> bool:
    """Tell whether a key is the main thread's, and not a task's."""
    return bool(key[STRETCH] >= 0 and not key[STRAND])

"""What is noted of a process that the script has started, inside `notes.PROCESS`. No tag may ever change.

A *gate* is how many bytes of input and how many signals the process had been sent, where the end of its input counts
as one. Replay holds an event back until the script has sent as many again. A third number says how many of the script's
waits for its output had run out, if any had. *Pieces* are data, as `private` cuts it.
"""

from lookahead.record.kinds import Kinds

_kinds = Kinds()
_kind, read = _kinds.define, _kinds.read

OUTPUT = _kind(0, "fd gate pieces")  # From the process's descriptor 1 or 2. With no data, that pipe has ended.
PRINTED = _kind(1, "fd size pieces is_late")  # To the script's own stream, which had that size. Late is after the wait.
INPUT = _kind(2, "size checksum")  # Of all input so far.
EXIT = _kind(3, "code gate changes")  # The last is what `Files.command_again` needs.
OVERFLOW = _kind(4)  # There was too much output to keep.
RESTART = _kind(5, "pid born")  # It has begun anew, so the events before this one do not count.
STDIN = _kind(6, "ready size")  # How much was ready on the script's own stdin, and how much of that it consumed.
SESSION = _kind(7, "is_mcp")  # It has been sent a request of JSON-RPC.
CANCELS = _kind(8, "size seconds")  # The input so far, and the time since. The next input only cancels such requests.
REOPENED = _kind(9)  # Another process has taken up its session, so how it ended does not count.
CLOSED = _kind(10)  # The script has ended its session, or has failed and cancelled its requests for that reason.
TAKEN = _kind(11, "size")  # How much of its input it had read, where the script has kept that pipe.
TAKEN_AT_EXIT = _kind(12, "size")  # The same, in case the crash comes before the rest is given back.
BEGAN = _kind(13, "time")  # When a command in an idempotent tool was started, by the clock that stamps files.
SPAN = _kind(14, "began ended")  # If it ran beside such a command.
SHARED = _kind(15, "size")  # How much of its input it had read when another reader began to share that pipe.

Gate = tuple[int, ...]

"""Facts: what a run notes about itself for its later attempts, apart from its steps.

A fact is stored as an `Input` of the script that has no place in the script's order. Its name is that input's kind, so
no name may ever change. The comment beside each name says what its value is.
"""

from __future__ import annotations

from lookahead.record import trail

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable, MutableMapping, Sequence
    from typing import Any

_ANYWHERE = -1  # The stretch of an input that has no place in the order.


class Fact(str):
    """The name of a fact."""

    __slots__ = ()

    def entry(self, value: object = None) -> trail.Input:
        """Make the entry that stores this fact in a trail."""
        return trail.Input(0, _ANYWHERE, self, value)

    def is_in(self, entry: object) -> bool:
        """Tell whether an entry of a trail stores this fact."""
        return type(entry) is trail.Input and entry.kind == self


class Family(str):
    """The start of the names of facts that are noted apart for each subject, such as a step or a thread."""

    __slots__ = ()

    def of(self, subject: object) -> Fact:
        return Fact(f"{self}{subject}")


# Files.
PROBE_APART = Fact("probe apart")  # Whether the record leaves out how `tempfile` tries its folder.

# Secrets.
GIVEN_NAMES = Fact("given names")  # The names of a cluster run's --env variables.
# Which steps are compared by the names of secrets, not by their values: 0 for none, 1 for all but tools, 2 for all.
SECRETS_BY_NAME = Fact("secrets by name")
USED_SECRET = Fact("used secret")  # A variable that is compared so but may hold data, and a short digest of its value.
SECRET = Family("secret.")  # Of a variable that the script has set itself: a short digest of its value.
URL_KEYS = Family("keys ")  # Of a step: the digests of those parameters of its URL that may be credentials or data.

# Requests.
UNREAD = Fact("unread")  # Just before a side effect: the reads of which the script has had no body yet.
HUNG_UP = Family("hung up ")  # Of a key: after how many parts and seconds the script hung up, or None if it went on.
BLAMED_RETRY = Family("retry ")  # Of a key: True, for a request that a stall of ours may have caused.
UNASKED_CODING = Family("unasked coding ")  # Of a key: True, if the server used a coding that was not asked for.
LONGEST_DELAY = Fact("longest delay")  # The most seconds for which a request has waited for a slot or a connection.
USUAL_TARGET = Family("targets of ")  # Of a group of steps: the first one's number, and the name of its target.
TARGET = Family("target ")  # Of a step: the name of its target, where that is not the group's usual one.

# Processes.
MARKED_SERVER = Family("marked server ")  # Of an MCP server's start: True, once a marked tool of it has been called.

# Other clients. The rows that a driver has drawn are noted under a name that `Port.name_next` makes.
ACCEPTED = Fact("accepted")  # The line at which the script accepted a connection.
SENT_NATIVELY = Fact("native")  # The line at which C code sent something.
KEPT_CONNECTION = Fact("kept")  # The line at which a tool left a connection open.
# The source and the moment of a log record that a handler has sent, and a digest of its text unless that is unknown.
LOG_REQUEST = Fact("log request")
STREAM_ENDS = Family("stream ends ")  # Of a Redis call that waits: its streams' last ids, or () if unknown.
DATABASE_BACKEND = Fact("database backend")  # A database session's id on its server, the client's port, and the time.
SERVER_FILES = Family("files ")  # Of a step: a digest of the files that its statement names.
ROW_VERSIONS = Family("row versions ")  # Of a step: the fields of a `row_versions.Mark`.
METADATA = Family("metadata ")  # Of a step: a digest of what its call has in place of headers.
REREAD = Family("reread ")  # Of a step: the outcomes of the queries that were made again before it.

# Threads and tasks.
CANCELLED = Family(f"{trail.CANCELLED}.")  # Of a job: whether an attempt to cancel it succeeded.
GAVE_UP = Family("gave up ")  # Of a wait: the seconds after which its task cancelled it, or None if it no longer does.
GLANCE = Family("glance ")  # Of a queue: how many items had been taken, and how many put, when the script looked.
TAKER = Family("taker.")  # Of a job: the worker that took it.
TICKS = Fact("ticks")  # A series of idle waits, then the first and the last of a run of them.
UNORDERED_STARTS = Fact("unordered starts")  # No value. So many jobs began in a row that not all starts are noted.

# Output.
SUMS = Fact("sums")  # The medium of stdout, the rows of `script.output.sums`, and whether the script may be stopping.
SUMS_START = Fact("sums start")  # The point from which the main thread's writes are summed.
KEPT_WRITES = Fact("kept writes")  # True, if the sums count what goes through `write` methods that were kept.
FORGIVEN = Fact("forgiven")  # The checksum of a settlement whose first try's output is no longer due.
LOGGED = Family("logged@")  # Of a writer: a row of `script.output.logged`.
# The sizes and checksums of a first try's writes to stderr. With "@" and no writer, no settlement takes this back.
WITHDRAWN_LOGS = Fact("withdrawn@")

# Stopping.
STOPPING = Fact("stopping")  # No value. The next crossing changes nothing, and is made as Ctrl-C unwinds the script.
UNWINDS = Fact("unwinds")  # A strand that Ctrl-C may have diverted, its call, if it is the first, and if a thread.
LAST_ITEM = Fact("last item")  # The strand of an item that a clean-up has put on a queue.
# The number of a step that ended after a stop, and whether its outcome is void. No settlement takes this back.
# The step of a process ends as that starts, so a negative number stands for its exit alone.
CUT_SHORT = Fact("cut short@")
# Of a step's stream, an input or a wait: whether its end was a stop's doing. No settlement takes this back.
BROKEN_OFF = Family("broken off@ ")
MET_AT_STOP = Fact("met at stop@")  # Such a subject, the strand that waited, and the place of the input that follows.
DIED = Fact("died of Ctrl-C")  # No value.
EXITED = Fact("exited")  # The exit code and the number of steps with which the script came to its destructors.

# SQLite.
SQL_STATE = Family("sql state ")  # Of a database: the last query that others have overtaken, and its files' stamps.
SQL_ROWS = Family("sql rows ")  # Of a database: a digest of its rows.
# Of a database: its files' stamps at a read that was not saved, and any earlier stamps for which these now stand.
SQL_UNSAVED = Family("sql unsaved ")
PARTLY_COMMITTED = Family("partly committed ")  # Of a transaction: True, if a stop has committed its earlier changes.

# Files.
SHORTENED = Family("shortened ")  # Of a handle that appends: True, if its file was shortened where no mark can say so.
THREAD_CLEANED_UP = Fact("thread cleaned up")  # An attempt in which a thread changed files as a fatal error passed it.

# Records of earlier releases.
UNPROVED = Family("unproved ")  # Of a file: True, if an operator has let replay go on without proof about it.

# Retries: see `inheritance`.
RETRY_HEADING = Fact("retry heading")  # The fields of a `Heading`.
RETRY_ITEM = Fact("retry item")  # The fields of an `Item`.
RETRY_CHOICE = Fact("retry choice")  # The fields of a `Choice`.
RETRY_LOGGED = Fact("retry logged")  # The source and the text of log records that earlier runs sent, and how many.
RETRY_SOURCES = Fact("retry sources")  # Pairs: an earlier file, and what was asked last before it was complete.
RETRY_CHANGED = Fact("retry changed")  # A variable, not named as a credential, that a retry was given anew.
RETRY_OUTCOMES = Fact("retry outcomes")  # Pairs: what a client asked in the earlier runs, and its outcomes' digests.
RETRY_DIFFERS = Fact("retry differs")  # The step at which a client had another outcome than those.
RETRY_SENT_NATIVELY = Fact("retry native")  # Whether an earlier run is known to have sent from C code.
RETRY_VARIABLES = Fact("retry variables")  # Digests of those that a command had, in a run that noted no context.
CONTEXT = Family("context ")  # Of a step: a digest of what its own leaves out, such as its account or its variables.


class Facts:
    """Gives the facts of earlier attempts, and notes new ones. A new one is given only to later attempts."""

    def __init__(self, inputs: MutableMapping[tuple[int, str], Any], add: Callable[[object], None]) -> None:
        """`inputs` are those of the script in its `Past`, and `add` puts an entry in the trail."""
        self._inputs, self._add = inputs, add

    def note(self, fact: Fact, value: object = None) -> None:
        self._add(fact.entry(value))

    def all(self, fact: Fact) -> Sequence[Any]:
        """Return every value that earlier attempts noted, in order."""
        values: Sequence[Any] = self._inputs.get((_ANYWHERE, fact), ())
        return values

    def first(self, fact: Fact) -> Any:
        return values[0] if (values := self.all(fact)) else None

    def last(self, fact: Fact) -> Any:
        return values[-1] if (values := self.all(fact)) else None

    def correct(self, fact: Fact, value: object) -> None:
        """Note a new value of a fact that an earlier attempt has noted, and give it as the last from now on."""
        self._inputs[_ANYWHERE, fact].append(value)
        self.note(fact, value)

    def take(self, fact: Fact) -> Sequence[Any]:
        """As `all`, and let go of the values."""
        values: Sequence[Any] = self._inputs.pop((_ANYWHERE, fact), ())
        return values

    def subjects(self, family: Family) -> list[str]:
        """Return the subjects of which earlier attempts have noted such a fact."""
        return [kind.removeprefix(family) for _, kind in self._inputs if kind.startswith(family)]

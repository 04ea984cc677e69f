"""What a relay says to runners and gateways. A relay sends the requests that must outlive their script's runner.

A runner calls a relay, and has it `Carry` requests. Each is named by its *link* and a number, and the run's record has
that name, as a `Carrier`, before a side effect may leave. A relay takes a number only on its own link, and only once.
So it can always tell whether it has sent a side effect, and can refuse for good one that it has not.

A relay keeps an answer until it is told to `FORGET` it. If the link ends, or the script does, the call is *loose*: it
goes on if it is worth finishing, and gateways `Collect` it, for the same script or for the run's record.
"""

from __future__ import annotations

from typing import Any, NamedTuple

from lookahead.core.effort import Effort
from lookahead.core.membership import Identity, Ticket
from lookahead.core.messages import Part, Request
from lookahead.core.wire import record

PULSE_SECONDS = 0.5  # A relay beats so often to each gateway, and both ends of a link do while it has calls.
LOST_SECONDS = 3.0  # Either end of a link that has calls hangs up after this silence.

NO_RELAY = "?"  # In place of a name, for a try that only waits until there is a relay.

# How a runner steers a call.
GO = "go"  # Write the side effect.
NEEDED = "needed"  # The script has reached the guess.
READ_ON = "read on"  # After a `Carried` that `waits`.
TIME_OUT = "time out"  # After `Stalled`.
HANG_UP = "hang up"  # And forget it. Answered by `Dropped`, unless its last part is on its way.
LET_GO = "let go"  # The script has ended. As `HANG_UP`, unless the run's record may need the answer.
FORGET = "forget"  # Its result is saved, or of no use.
PEEK = "peek"  # Only in a `Collect`: send no parts.
DELETE = "delete"  # Only in a `Collect`: have the provider delete its stored answer.

# What has become of a call, in a `Collected`.
UNSENT = "unsent"  # It never left, and never will.
AT_WORK = "at work"
WHOLE = "whole"
LOST = "lost"  # It may have left, and no more will be heard of it.
SILENT = "silent"  # Said by a gateway: its relay may be only paused or cut off.
GIVEN_UP = "given up"  # Likewise, once that has lasted too long to wait.


@record
class Carrier(NamedTuple):
    """Where one try at a call is. With no `relay`, no node has been given it. With no `link`, the runner sends it."""

    relay: str = ""
    boot: str = ""  # Names a life of that relay.
    process: tuple[Any, ...] = ()  # The fields of its `core.machine.Process`.
    disk: str = ""  # Names its data folder, which only one life can have at a time.
    link: str = ""
    number: int = 0  # Side effects count up from 1 on each link, and reads down from -1.


# From a runner to a relay.


@record
class RunnerHello(NamedTuple):
    """The first message. Answered by `Linked`."""

    identity: Identity
    machine: str  # `core.machine.identity()`.


@record
class Carry(NamedTuple):
    """Send a request. A side effect waits for `GO`, once it is `Connected`."""

    number: int
    ticket: Ticket
    key: str
    name: str  # As its slot's gateway knows the try.
    request: Request
    is_early: bool
    waited: float  # For its quota.
    is_metered: bool = False  # Say `Written`.


@record
class Direction(NamedTuple):
    number: int
    how: str
    parts: int = 0  # For `TIME_OUT`: it holds only if no more than so many have come.


@record
class ForScript(NamedTuple):
    """A script's `Closed`, `Pull` or `MakeWay`, or with None, word that it has ended. A `Pull` is answered in one."""

    ticket: Ticket
    message: Any


@record
class MakeWay(NamedTuple):
    """The runner sends this request itself, so idle connections must not keep its server from answering."""

    request: Request


# From a relay to a runner.


@record
class Linked(NamedTuple):
    boot: str
    link: str
    is_local: bool  # Whether the relay has the runner's loopback.


@record
class Connected(NamedTuple):
    """A side effect has its connection."""

    number: int


@record
class Written(NamedTuple):
    number: int


@record
class Carried(NamedTuple):
    number: int
    part: Part
    waits: bool = False  # It is of a large guess, which is read no further until `READ_ON`.


@record
class Progressed(NamedTuple):
    """The call is getting on, though it has no part to show for that."""

    number: int


@record
class Stalled(NamedTuple):
    """Its server has been silent for the request's timeout, after so many parts."""

    number: int
    parts: int


@record
class Dropped(NamedTuple):
    """The call is over short of its last part, through no fault of its server's."""

    number: int
    has_left: bool
    is_loose: bool = False  # It may yet go on, but not on this link.


# Both ways, on a link.


@record
class Throb(NamedTuple):
    wants_answer: bool = False
    is_draining: bool = False  # From a relay: it takes no more calls.


# From a relay to a gateway.


@record
class RelayHello(NamedTuple):
    """The first message. Answered by `RelayTerms`."""

    name: str
    boot: str
    address: tuple[str, int]
    secret: str  # Runners' keys for this life are derived from it. If empty, it is the cluster's.
    machine: str
    process: tuple[Any, ...]
    disk: str
    zone: str


@record
class LooseCall(NamedTuple):
    """A call of which a run's record may need word."""

    run: str
    born: int
    key: str
    link: str
    number: int
    creditor: str  # As in `store.debt`, if it began as a guess whose answer the provider stores.


@record
class RelayBeat(NamedTuple):
    is_draining: bool
    flying: int
    loose: tuple[LooseCall, ...]  # Only in the beat to one gateway.
    counters: dict[str, int]
    tokens: tuple[str, ...] = ()  # Now and then: those with which its runners have joined. Answered by `Ban`s.
    finishing: tuple[str, ...] = ()  # The runs whose loose side effects are still at their servers.
    effort: Effort = Effort()


@record
class Collected(NamedTuple):
    question: int
    state: str
    parts: tuple[Part, ...] = ()
    origin: str = ""  # Of its server.


# From a gateway to a relay.


@record
class RelayTerms(NamedTuple):
    opened: str | None  # As `core.addresses.opened_to_teams` gives it.


@record
class Ban(NamedTuple):
    """This token has been revoked."""

    token: str


@record
class Collect(NamedTuple):
    """Take a call from its link, and answer `Collected` with its parts from `first` on. It leaves no more."""

    question: int
    run: str
    link: str
    number: int
    first: int = 0
    how: str = ""  # As in `Direction`.


@record
class AwaitEnd(NamedTuple):
    """Answered by `Collected` once no try with this name is at its server. One that has not come yet is refused."""

    question: int
    name: str
    hang_up: bool  # Unless it is a side effect.


# Between a gateway and a runner.


@record
class RelayAddress(NamedTuple):
    name: str
    boot: str
    host: str
    port: int
    key: str  # This runner's.
    process: tuple[Any, ...]
    disk: str
    machine: str
    zone: str = ""


@record
class RelayRoll(NamedTuple):
    """The relays that this gateway hears. It is sent once the runner is admitted, and whenever it changes."""

    relays: tuple[RelayAddress, ...]
    spares: tuple[RelayAddress, ...] = ()  # Those inside gateways, for a runner that can reach none of the others.


@record
class Trace(NamedTuple):
    """On an attempt's line: a `Collect` by a script whose link has ended. Answered by `Traced`."""

    carrier: Carrier
    first: int
    how: str = ""


@record
class Traced(NamedTuple):
    state: str
    parts: tuple[Part, ...] = ()

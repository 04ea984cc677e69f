"""What a session and its gateway say to each other about slots. `slots` is the session's end, and `claims` the other.

A try that goes well costs one `Ask`, one `Grant` and one `End`. No request or answer travels, only what it counts for.
A slot stays with the gateway that has given it, even if the script moves. The next gateway is told of the try too.
"""

from __future__ import annotations

from typing import Any, NamedTuple

from lookahead.core.wire import record

TOGETHER = 0.1  # Requests that are sent within this time reach a server in any order.
LATELY = 2.0
MOST_FAILURES = 3

Counters = tuple[int, int, int, int]  # The last fields of a `hosts.Stamp`.


@record
class Where(NamedTuple):
    """Against whose limits a call counts."""

    quota: str = ""  # One that the gateway has.
    host: str = ""
    is_by_node: bool = False  # The script does not send it itself. With no quota, its host's window then holds.
    key: int = 0  # With `route`, its `Scope`.
    route: int = 0

    @property
    def gate(self) -> str:
        """The name of the quota, `//HOST`, or nothing if no limit holds."""
        return self.quota or (f"//{self.host}" if self.is_by_node else "")


# From the session, about one try. Its `number` is unique in its process.


@record
class Quote(NamedTuple):
    """What a model call may cost, in tokens."""

    model: str
    prompt: int  # The likeliest count.
    most_prompt: int
    most_answer: int
    likely: int  # In all.
    has_unseen_input: bool


@record
class Ask(NamedTuple):
    """Asks for a slot. The answer is `Grant` or `Later`."""

    number: int
    key: str
    where: Where
    tool: str
    odds: float | None  # None for a needed call.
    place: int = 0  # A run's guesses with equal odds go in this order.
    effect: bool = False
    credit: float = 0.0  # The seconds for which a needed call can sit out its provider's pause.
    weight: tuple[int, int, bool, int] = (0, 0, False, 0)  # The first fields of a `Weight`.
    kind: int = 0  # A hash of its `Order.kind`, if it asks a model.
    prefixes: tuple[int, ...] = ()  # With `is_cached`, its `Prompt`.
    is_cached: bool = False
    quote: Quote | None = None
    relay: str = ""  # The one that is to send it.
    age: float | None = None  # If it is at its server already, for how long.
    adopts: str = ""  # Its name, if an earlier gateway has given it a slot. It takes none here.
    line: str = ""  # As in `Call`.


@record
class Rank(NamedTuple):
    number: int
    odds: float


@record
class Promote(NamedTuple):
    """The script has reached this guess. If a relay could hang up on it, the answer is `Promoted` or `Preempted`."""

    number: int


@record
class Abandon(NamedTuple):
    """Nobody wants the answer, but the server works on."""

    number: int
    is_unseen: bool = False  # It has been hung up on, so the time until its `End` is not a call's.


@record
class GiveWay(NamedTuple):
    """Frees the slot of a stream that may never end, since its script waits for another slot in the middle of it."""

    number: int


@record
class Departed(NamedTuple):
    """The request has left. Only a call under a limit by the minute says so."""

    number: int


@record
class Signs(NamedTuple):
    """What an answer shows of its provider. A plain success has none, unless its `Grant` `wants_signs`."""

    number: int
    verdict: str = "FINE"  # The name of a `Verdict`.
    status: int = 0  # If this is about the head.
    retry_after: float | None = None
    budgets: tuple[tuple[str, float, float | None, float | None], ...] = ()  # Each is a `hints.Budget`.
    is_news: bool = True  # It has not failed just as its last try did.
    is_stream: bool | None = None  # Whether it is a success that may have no end.


@record
class Outlasted(NamedTuple):
    """A guess has outlasted the script's timeout, and its connection stays open."""

    number: int


@record
class Bill(NamedTuple):
    tokens: int = 0
    model: str = ""
    usage: tuple[int, ...] = ()  # As its server has stated it.
    is_stated: bool = False
    is_whole: bool = False


@record
class End(NamedTuple):
    """Gives the slot back, or withdraws the `Ask`. The fields up to `rejected` are as in `Quota.release`."""

    number: int
    hung_up: bool = False
    tokens: int | None = None
    output: int = 0
    rest: float = 0.0
    unused: bool = False
    rejected: bool = False
    may_go_on: bool = False  # Its server may work on it with nobody to see that.
    is_request: bool = False  # Otherwise it is a tool's slot, whose time says nothing of a server.
    timeout: float | None = None
    has_failed: bool | None = None  # If it is evidence on side effects or streams: see `quota.evidence`.
    is_stream: bool = False  # It has begun as one, with the status of a success.
    is_whole_stream: bool = False
    bill: Bill | None = None


# From the session, about its run.


@record
class Reached(NamedTuple):
    """The script has come to a call."""

    where: Where
    credit: float  # The seconds by which guesses have put it ahead.
    guess: int | None = None  # The number of its try, if that was sent early,
    is_in_flight: bool = False
    is_charged: bool = False  # and whether it counted against this quota.
    is_unforeseen: bool = False
    effect: bool = False
    streams: str = ""  # Its tool, if it may be answered with a stream.


@record
class Sleep(NamedTuple):
    """The script will make no call for so long."""

    seconds: float


@record
class StopGuesses(NamedTuple):
    """Stops guesses for a needed call that goes again. See `Congestion.make_way` and `keep_clear`."""

    where: Where
    seconds: float
    at_any_cost: bool
    clear_seconds: float = 0.0


@record
class PauseHost(NamedTuple):
    """Stops a host's guesses while the sum of the run's changes is above 0."""

    host: str
    change: int
    is_everywhere: bool = False  # At the other gateways too.


@record
class HostFull(NamedTuple):
    """A host has shown that it has room for only so many guesses."""

    host: str
    fits: int


@record
class GhostsBlamed(NamedTuple):
    """A timeout has been put down to the guesses that were hung up on at this host."""

    host: str


@record
class AwaitRoom(NamedTuple):
    """A question, which is answered as by `Host.wait_until_empty`."""

    host: str
    patience: float


@record
class Consult(NamedTuple):
    """A question about a try, which may have ended. The answer is all the `Scene`."""

    number: int
    where: Where
    age: float
    counters: Counters | None  # From its `Grant`.
    began_early: bool
    verdict: str
    pause: float  # What is left of its `Retry-After`.
    may_be_rate: bool
    timeout: float
    is_judged: bool  # It is a failed stream or side effect, for which evidence is wanted.
    is_stream: bool
    crowd: int | None  # If it has ended.
    is_counted: bool  # As evidence.
    confers: bool  # If no guess is known to have been beside it, the other gateways are to be heard first.


# From the gateway.


@record
class Terms(NamedTuple):
    """The gateway's first word, and again when its quotas change."""

    limits: dict[str, tuple[Any, ...] | None]  # Each quota's whole `Limit`, or None once that has been lifted.
    longest_call: float


@record
class Scene(NamedTuple):
    """What the gateway knows of a try's provider, over all runs. `blame` works them out."""

    # A `Grant` has these.
    has_guessed: bool = False  # Under its gate, lately.
    is_shared: bool = False  # So has another gateway.
    was_among_guesses: bool = False  # Some other guess has been at its provider since it was sent.
    crowd: int = 0  # The most that are known to have been.
    typical: float = 1.0  # The seconds of a call,
    longest: float = 0.0  # and of the longest of late.
    host_queues: bool = False
    bears_effects: bool = False  # For a side effect: others have succeeded at its host beside so many guesses,
    has_failed_effects: bool = False  # and whether any has failed beside guesses.

    # Company. A gateway whose word is old may have begun to guess since.
    may_have_had_company: bool = False
    had_company_lately: bool = False  # Also up to `LATELY` seconds before it was sent.
    may_have_had_company_lately: bool = False
    had_company_under_quota: bool = False
    had_company_under_quota_lately: bool = False
    guesses_in_flight: int = 0
    is_haunted: bool = False  # Guesses that were hung up on may have been in its way.
    may_be_queued: bool = False

    # Causes.
    was_away: bool = False  # Its runner has been silent since it was sent,
    was_away_lately: bool = False  # or within its timeout.
    explains_refusal: bool = False
    may_explain_refusal: bool = False
    explains_silence: bool = False
    may_be_overdrawn: bool = False  # Other calls may have used more tokens than were set aside for them.
    is_gate_calm: bool = True
    is_calm: bool = True  # So are all gates through which guesses come to its host.

    # Evidence from calls of its kind.
    failures: int = 0  # Its failure is one of at least so many that rise with the guesses, up to `MOST_FAILURES`.
    has_success: bool = False
    has_enough: bool = False

    # Its host.
    was_crowded: bool = False
    answered_meanwhile: int = 0
    has_ghosts: bool = False
    has_quota_guesses: bool = False
    lookups: int = 0  # Guesses in flight that ask no model. While its host is paused, other gateways' count too.
    ends_streams_well: bool = False


@record
class Grant(NamedTuple):
    number: int
    facts: Scene
    counters: Counters | None = None  # If its host's window holds.
    waited: float = 0.0  # For a slot, a rate or its run's seat.
    behind_guess: bool = False
    rate_wait: float = 0.0
    budget_wait: float = 0.0
    shared_tokens: int = 0  # As in `Prefixes.shared_tokens`.
    wants_signs: bool = False


@record
class Later(NamedTuple):
    """Its provider is paused. This ends the claim: ask again in so many seconds."""

    number: int
    seconds: float


@record
class Preempted(NamedTuple):
    """Give up this guess."""

    number: int


@record
class CalledOff(NamedTuple):
    """The gateway is losing its share. Hang up on this try, if it can go again without the script's knowing."""

    number: int


@record
class Promoted(NamedTuple):
    """No relay will be told to hang up on this try any more."""

    number: int


@record
class Billed(NamedTuple):
    """A question, whose answer promises that no other gateway will be told of the `End`s of these tries."""

    numbers: tuple[int, ...]


@record
class Unfunded(NamedTuple):
    """Says whether any needed call of the run waits for its team's budget."""

    is_waiting: bool

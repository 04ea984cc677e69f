"""What the HTTP API takes and gives. Requests are checked against these types, and the OpenAPI document shows them."""

from __future__ import annotations

import datetime
from typing import Annotated, Any, Literal

from msgspec import UNSET, Meta, Struct, UnsetType

from lookahead.core import job
from lookahead.store import batches

MAX_WAIT_SECONDS = 600
MAX_LISTED = 10_000

State = Literal["queued", "running", "finished", "parked", "cancelled", "failed"]
RunId = Annotated[str, Meta(min_length=1, max_length=job.MAX_RUN_ID)]
BatchName = Annotated[str, Meta(min_length=1, max_length=batches.MAX_NAME)]
RowCount = Annotated[int, Meta(ge=1, le=batches.MAX_ROWS)]
Time = Annotated[float, Meta(description="A Unix time.")]


class Request(Struct, forbid_unknown_fields=True, kw_only=True):
    """Takes nothing."""


class Code(Request, kw_only=True):
    """A script and its folder. The folder is `archive`, with `files` written over it."""

    script: Annotated[str, Meta(description="A path in the folder, a console script of its project, or `-m`.")] = ""
    files: Annotated[dict[str, str], Meta(description="The text of each file, by its path.")] = {}
    archive: Annotated[bytes, Meta(description="A tar file, which may be compressed.")] = b""
    project: Annotated[bool | None, Meta(description="Whether to ship and install the whole project.")] = None


class Callback(Request, kw_only=True):
    """Where to post a `run.ended` or `batch.ended` event, signed as Standard Webhooks specifies."""

    url: str
    secret: Annotated[str, Meta(description="`whsec_`, and 24 to 64 bytes in base64.")]


class Submission(Code, kw_only=True):
    """The options of `lookahead submit`."""

    args: tuple[str, ...] = ()
    env: dict[str, str] = {}
    stdin: str = ""
    sequential: bool = False
    prefetch: tuple[str, ...] = ()
    idempotent: tuple[str, ...] = ()
    telemetry: tuple[str, ...] = ()
    volatile_headers: tuple[str, ...] = ()
    max_waste: Annotated[float, Meta(ge=0)] | None = None
    time_limit: Annotated[float, Meta(gt=0, le=1e9, description="In seconds.")] | None = None
    memory_limit: Annotated[int, Meta(gt=0, le=1 << 50, description="In bytes.")] | None = None
    priority: Annotated[int, Meta(ge=-job.MAX_PRIORITY, le=job.MAX_PRIORITY)] = 0
    submitter: Annotated[str, Meta(max_length=job.MAX_SUBMITTER)] = "api"
    callback: Callback | None = None


class NewRun(Submission, kw_only=True):
    """A run to start. With an `id`, the request is safe to repeat."""

    id: RunId | None = None


class NewBatch(Submission, kw_only=True):
    """One run for each row. In `args`, `{}` is the row and `{column}` a field. With a `name`, it is safe to repeat."""

    name: BatchName | None = None
    rows: list[Any] = []
    format: Annotated[
        Literal["jsonl", "csv", "csv-header", "csv-no-header", "lines"] | None,
        Meta(description="Of a form's `each` file."),
    ] = None
    max_live: RowCount | None = None
    max_failures: RowCount | None = None


class Retry(Code, kw_only=True):
    """What to change in a retry. With no code, the run's own is used."""

    env: dict[str, str] = {}
    repeat_effects: Annotated[bool, Meta(description="Repeat a side effect that cannot be replayed.")] = False


class BatchRetry(Retry, kw_only=True):
    """What to change in the retries of a batch's failed runs. With no code, each run's own is used."""

    turn: Annotated[int, Meta(description="The batch's. If above 0, `repeat_effects` needs it.")] | None = None


class Settlement(Request, kw_only=True):
    """Whether the call that a run is parked on took effect. If it did, the script gets `value`."""

    done: bool
    value: Any | UnsetType = UNSET
    status: Annotated[int, Meta(ge=100, le=599, description="Of the response whose body is `value`.")] = 200
    force: Annotated[bool, Meta(description="Go on even if the call may still be in flight.")] = False
    turn: Annotated[str, Meta(description="The parked run's. All but its first settlement need it.")] | None = None


class Listing(Request, kw_only=True):
    limit: Annotated[int, Meta(ge=1, le=MAX_LISTED)] = 50


class RunListing(Listing, kw_only=True):
    state: State | UnsetType = UNSET
    batch: BatchName | UnsetType = UNSET


class Waiting(Request, kw_only=True):
    wait: Annotated[float, Meta(ge=0, le=MAX_WAIT_SECONDS, description="Wait up to so many seconds for its end.")] = 0


class Following(Request, kw_only=True):
    follow: Annotated[bool, Meta(description="Go on until the run has ended or parked.")] = False


class Forcing(Request, kw_only=True):
    force: Annotated[bool, Meta(description="Delete it even though it could be resumed.")] = False


class Choosing(Request, kw_only=True):
    failed: Annotated[bool, Meta(description="Give only the rows that failed.")] = False


class Run(Struct):
    """A run. One whose script raised is `finished`, with an `exit_code` of 1."""

    id: str
    script: str
    args: list[str]
    state: str
    exit_code: int | None
    attempts: int
    submitter: str | None
    priority: int
    submitted: Time
    ended: Time | None
    turn: Annotated[str, Meta(description="Differs between any two parks, so a settlement can name its own.")]
    reason: Annotated[str | None, Meta(description="Why it has failed, or is parked.")]
    line: str | None
    unknown_call: Annotated[str | None, Meta(description="What a settlement would be about.")]
    call_id: str | None


class Batch(Struct):
    """A batch, with the number of its rows that have each outcome."""

    name: str
    script: str
    args: list[str]
    state: str
    reason: str | None
    size: int
    counts: dict[str, int]
    submitter: str | None
    max_live: int | None
    max_failures: int | None
    submitted: Time
    ended: Time | None
    turn: Annotated[int, Meta(description="Rises with each resume and retry.")]


class RowResult(Struct):
    """What has become of one row of a batch."""

    row: int
    input: Any
    run: str
    state: str
    exit_code: int | None
    stdout: str
    error: str | None
    tokens: int


class UsageQuery(Request, kw_only=True):
    team: str | UnsetType = UNSET
    since: Annotated[datetime.date, Meta(description="In UTC. By default, the first of the month.")] | UnsetType = UNSET


class Used(Struct):
    """`early_tokens` were in calls that were sent as guesses. `cost` leaves out `unpriced_tokens`.

    `estimated_tokens` are those that no server stated. The other figures include them.
    """

    team: str
    script: str
    model: str
    calls: int
    tokens: int
    output_tokens: int
    early_tokens: int
    unpriced_tokens: int
    cost: float
    estimated_tokens: int = 0


class Budget(Struct):
    """`lost` was set aside by gateways that have been lost, and counts as spent."""

    amount: float
    unit: str
    period: str
    spent: float
    lost: float
    is_spent: bool
    ends: Time


class Team(Struct):
    team: str
    weight: float
    max_priority: int
    budget: Budget | None


class Usage(Struct):
    since: datetime.date
    currency: str
    usage: list[Used]
    teams: list[Team]


class File(Struct):
    """A file that a run made, changed or deleted. Only one whose `fate` is `kept` can be fetched."""

    path: str
    fate: str
    size: int
    link: str | None
    reason: str | None


class Error(Struct):
    """Why a request was refused. `error` is the status in words, such as `not_found`."""

    error: str
    message: str

"""The operations of the HTTP API, and the one table of them. A handler's docstring is its description in OpenAPI."""

from __future__ import annotations

import asyncio
import codecs
import json
import zlib
from collections.abc import AsyncGenerator, Awaitable, Callable
from contextlib import aclosing, suppress
from typing import Any, NamedTuple

from msgspec import UNSET

from lookahead.client.describe import describe, describe_batch, describe_file, describe_result, turn_of
from lookahead.core import kept
from lookahead.core.messages import Output
from lookahead.core.parking import LOST_RECORD
from lookahead.core.superseded import last_try
from lookahead.gateway.front.access import as_shown
from lookahead.gateway.front.follow import PAST_THE_END
from lookahead.store.base import Kind, Run
from lookahead.store.batches import FAILURES, OUTCOMES, RowResult
from lookahead.store.endings import ACTIVE, overflow_of, tally_of
from lookahead.web.api import shapes
from lookahead.web.api.calls import Call
from lookahead.web.api.errors import Rejection

JSON, JSON_LINES, BYTES = "application/json", "application/x-ndjson", "application/octet-stream"
_LOOK_SECONDS, _LOOK_DUTY = 0.2, 0.05  # Counting a large batch takes at most this share of the time.

Chunks = AsyncGenerator[bytes, None]


class Route(NamedTuple):
    method: str
    path: str
    handler: Callable[[Call], Awaitable[Any]]  # It returns a value for JSON, or with another `media` its `Chunks`.
    answer: Any  # The type of that value, or of each line. None for no content, or for bytes.
    query: type[shapes.Request] = shapes.Request
    body: type[shapes.Request] | None = None
    media: str = JSON


async def submit_run(call: Call) -> Any:
    """Ship a script or a folder, and queue a run of it."""
    return await call.ship()


async def list_runs(call: Call) -> Any:
    """List the newest runs, or a batch's runs in the order of its rows."""
    limit, state, batch = call.query.limit, call.query.state or None, call.query.batch or None
    return await call.ask(lambda client: [describe(run) for run in client.list(limit, state, batch=batch)])


async def get_run(call: Call) -> Any:
    """Give a run's state, perhaps after waiting for it to end or park."""
    desk = call.service.desk
    if call.query.wait:
        with suppress(TimeoutError):
            async with (
                asyncio.timeout(call.query.wait),
                aclosing(desk.follow(call.stored, [PAST_THE_END] * 2)) as end,
            ):
                await anext(end)
    return describe(as_shown(call.caller, await desk.run(call.stored)))


async def get_stdout(call: Call) -> Chunks:
    """Stream a run's standard output."""
    return await _output(call, 1)


async def get_stderr(call: Call) -> Chunks:
    """Stream a run's standard error."""
    return await _output(call, 2)


async def _output(call: Call, stream: int) -> Chunks:
    run, end = await call.service.desk.run(call.stored), PAST_THE_END
    if run.state in ACTIVE and not call.query.follow:
        end, _ = await call.service.desk.store.tail(run.id, stream, 1)
    offsets = (0, PAST_THE_END) if stream == 1 else (PAST_THE_END, 0)

    async def chunks() -> Chunks:
        if not end:
            return
        async with aclosing(call.operations.follow(run.id, offsets, -1, skips=True)) as items:
            async for item in items:
                if isinstance(item, Output):
                    yield item.data
                    if item.offset + len(item.data) >= end:
                        return

    return chunks()


async def list_files(call: Call) -> Any:
    """List the files that a finished run made, changed or deleted."""
    return await call.ask(lambda client: [describe_file(file) for file in client.files(call.subject)])


async def get_file(call: Call) -> Chunks:
    """Stream one of the files that a finished run has kept."""
    bundles, run = call.service.desk.bundles, await call.service.desk.run(call.stored)
    if run.state != "finished":
        raise Rejection(409, f"run {run.id} is {run.state}, and files are kept when a run finishes")
    attempt, start = tally.attempt if (tally := tally_of(run)) else 0, 0
    index = [piece async for piece in bundles.pieces(run.id, attempt, range(1))] if attempt else []
    for file in kept.read_index(*index) if index else ():
        if file.fate == kept.KEPT and file.link is None and not file.path.endswith("/"):
            if file.path == call.path:
                return _content(bundles.pieces, run.id, attempt, start, start + file.size)
            start += file.size
    raise Rejection(404, f"run {run.id} has kept no ordinary file {call.path!r}: see the list of its files")


async def _content(pieces: Callable[[str, int, range], Chunks], run: str, attempt: int, start: int, end: int) -> Chunks:
    """These bytes of all that a run has kept, read from only the pieces that hold them."""
    first, at = start // kept.PIECE, start - start % kept.PIECE
    async with aclosing(pieces(run, attempt, range(first + 1, (end - 1) // kept.PIECE + 2))) as compressed:
        async for piece in compressed:
            yield zlib.decompress(piece)[max(start - at, 0) : end - at]
            at += kept.PIECE


async def cancel_run(call: Call) -> Any:
    """Stop a run. What it has saved is kept, so it can be resumed."""
    return describe(await call.ask(lambda client: client.cancel(call.subject)))


async def resume_run(call: Call) -> Any:
    """Start a cancelled, failed or parked run again from what it has saved."""
    return describe(await call.ask(lambda client: client.resume(call.subject)))


async def settle_run(call: Call) -> Any:
    """Say whether the call that a run is parked on took effect, and resume the run."""
    said: shapes.Settlement = call.body
    if said.value is not UNSET and not said.done:
        raise Rejection(400, "a call that was not done has no value: leave `value` out, or say that it was `done`")
    value = ... if said.value is UNSET else said.value
    run = await call.ask(lambda client: client.show(call.subject))
    if run.state == "parked" and said.turn != turn_of(run) and (said.turn or await _may_have_been_settled(call, run)):
        raise Rejection(
            409, f"run {run.id} has parked again, so this may be meant for another call: look, and send its `turn`"
        )
    return describe(await call.ask(lambda client: client.settle(run, said.done, value, said.status, said.force)))


async def _may_have_been_settled(call: Call, run: Run) -> bool:
    """The settlement of a lost record leaves no row."""
    if run.restored and run.ending and run.ending.park and run.ending.park.key != LOST_RECORD:
        return True
    return bool(await call.service.desk.store.rows(call.stored, [Kind.SETTLED]))


async def retry_run(call: Call) -> Any:
    """Start a stopped run again under a new id, with the results that it paid for. The answer is the new run."""
    return await call.ship()


async def delete_run(call: Call) -> None:
    """Delete a run with its record, output and files."""
    await call.ask(lambda client: client.delete(call.subject, call.query.force))


async def submit_batch(call: Call) -> Any:
    """Ship a script or a folder, and make one run of it for each row."""
    return await call.ship()


async def list_batches(call: Call) -> Any:
    """List the newest batches."""
    return [describe_batch(batch) for batch in await call.ask(lambda client: client.batches(call.query.limit))]


async def get_batch(call: Call) -> Any:
    """Give a batch's state and counts, perhaps after waiting until none of its rows is queued or running."""
    clock = asyncio.get_running_loop().time
    deadline = clock() + call.query.wait
    while True:
        began, batch = clock(), await call.service.desk.batches.store.status(call.stored)
        if not batch.is_active or clock() >= deadline:
            return describe_batch(as_shown(call.caller, batch))
        await asyncio.sleep(min(max(_LOOK_SECONDS, (clock() - began) / _LOOK_DUTY), 5.0, deadline - clock()))


async def get_results(call: Call) -> Chunks:
    """Stream a line of JSON for each row of a batch, in input order."""
    batches = call.service.desk.batches
    batch = await batches.store.status(call.stored)

    async def lines() -> Chunks:
        async with aclosing(batches.results.read(batch, 0, FAILURES if call.query.failed else OUTCOMES, True)) as rows:
            async for row in rows:
                async for chunk in _line(call, row):
                    yield chunk

    return lines()


async def _line(call: Call, row: RowResult) -> Chunks:
    """A row as a line of JSON. Standard output that is too long to hold comes last, and in pieces."""
    if not (overflow := overflow_of(row.run)):
        yield f"{json.dumps(describe_result(as_shown(call.caller, row)))}\n".encode()
        return
    fields = describe_result(as_shown(call.caller, row._replace(stdout=b"")))
    fields["stdout"] = fields.pop("stdout")
    decode = codecs.getincrementaldecoder("utf-8")("replace").decode
    yield json.dumps(fields)[:-2].encode()
    for start in range(0, len(row.stdout), kept.PIECE):
        yield json.dumps(decode(row.stdout[start : start + kept.PIECE]))[1:-1].encode()
    async for piece in call.service.desk.bundles.overflow(row.run.id, overflow, 0):
        yield json.dumps(decode(last_try(row.run.ending, piece.data, piece.offset)))[1:-1].encode()
    yield f"{json.dumps(decode(b'', True))[1:]}}}\n".encode()


async def cancel_batch(call: Call) -> Any:
    """Stop a batch's runs, and start no more."""
    return describe_batch(await call.ask(lambda client: client.cancel_batch(call.subject)))


async def resume_batch(call: Call) -> Any:
    """Start the rows that have not begun, or whose runs were cancelled or have failed."""
    return describe_batch(await call.ask(lambda client: client.resume_batch(call.subject)))


async def retry_batch(call: Call) -> Any:
    """Retry each failed run of a batch, whose results then show the new runs."""
    return await call.ship()


async def delete_batch(call: Call) -> None:
    """Delete a batch with its rows and its runs."""
    await call.ask(lambda client: client.delete_batch(call.subject, call.query.force))


async def get_usage(call: Call) -> Any:
    """Give tokens and their cost by team, script and model, and the teams' budgets. A team gets only its own."""
    return await call.ask(lambda client: client.usage(call.query.team or None, call.query.since or None))


ROUTES = (
    Route("GET", "/v1/usage", get_usage, shapes.Usage, shapes.UsageQuery),
    Route("POST", "/v1/runs", submit_run, shapes.Run, body=shapes.NewRun),
    Route("GET", "/v1/runs", list_runs, list[shapes.Run], shapes.RunListing),
    Route("GET", "/v1/runs/{run}", get_run, shapes.Run, shapes.Waiting),
    Route("GET", "/v1/runs/{run}/stdout", get_stdout, None, shapes.Following, media=BYTES),
    Route("GET", "/v1/runs/{run}/stderr", get_stderr, None, shapes.Following, media=BYTES),
    Route("GET", "/v1/runs/{run}/files", list_files, list[shapes.File]),
    Route("GET", "/v1/runs/{run}/files/{path}", get_file, None, media=BYTES),
    Route("POST", "/v1/runs/{run}/cancel", cancel_run, shapes.Run),
    Route("POST", "/v1/runs/{run}/resume", resume_run, shapes.Run),
    Route("POST", "/v1/runs/{run}/settle", settle_run, shapes.Run, body=shapes.Settlement),
    Route("POST", "/v1/runs/{run}/retry", retry_run, shapes.Run, body=shapes.Retry),
    Route("DELETE", "/v1/runs/{run}", delete_run, None, shapes.Forcing),
    Route("POST", "/v1/batches", submit_batch, shapes.Batch, body=shapes.NewBatch),
    Route("GET", "/v1/batches", list_batches, list[shapes.Batch], shapes.Listing),
    Route("GET", "/v1/batches/{batch}", get_batch, shapes.Batch, shapes.Waiting),
    Route("GET", "/v1/batches/{batch}/results", get_results, shapes.RowResult, shapes.Choosing, media=JSON_LINES),
    Route("POST", "/v1/batches/{batch}/cancel", cancel_batch, shapes.Batch),
    Route("POST", "/v1/batches/{batch}/resume", resume_batch, shapes.Batch),
    Route("POST", "/v1/batches/{batch}/retry", retry_batch, shapes.Batch, body=shapes.BatchRetry),
    Route("DELETE", "/v1/batches/{batch}", delete_batch, None, shapes.Forcing),
)

"""A gateway's side of `core.api`: the operations that clients may ask for."""

from __future__ import annotations

import asyncio
import datetime
import inspect
import logging
import os
import time
import typing
from collections.abc import AsyncGenerator, AsyncIterator, Callable
from contextlib import aclosing, asynccontextmanager, suppress
from pathlib import Path
from types import GenericAlias
from typing import Any, cast

import msgspec
import zstandard
from aiohttp import web

from lookahead.core import bundle, callers, job, wire
from lookahead.core.api import ERRORS, NO_STORE, PULSE_SECONDS, Answer, Fault, NoBundle, Refused, UnknownRun
from lookahead.core.budgets import GROUPS, PERIODS, Budget, check_terms
from lookahead.core.callers import Caller
from lookahead.core.config import Config
from lookahead.core.errors import UsageError
from lookahead.core.job import MIB, Job
from lookahead.core.login import Welcome
from lookahead.core.membership import grant
from lookahead.core.messages import Output
from lookahead.core.packs import PACK_BYTES
from lookahead.core.superseded import kept_pieces
from lookahead.gateway.front import access
from lookahead.gateway.front.desk import Desk
from lookahead.gateway.front.follow import PAST_THE_END
from lookahead.gateway.front.warrants import identity_for
from lookahead.store import batches
from lookahead.store.base import Kind, Run
from lookahead.store.batches import Input
from lookahead.store.cluster_batches import Plan
from lookahead.store.folders import with_folder
from lookahead.store.queue import Superseded

log = logging.getLogger(__name__)

REQUESTS_PER_SECOND = 2_000  # From one team to one gateway, in bursts of up to `BURST`.
BURST = 20_000
MOST_LISTED = 10_000
_LARGEST_JOB = job.MAX_STDIN + 5 * job.MAX_ARGUMENTS
_LARGEST_BODY = {"upload": bundle.MAX_BUNDLE, "submit": _LARGEST_JOB, "open_batch": _LARGEST_JOB}
_LARGEST_OTHER_BODY = 8 * MIB
_SIGN_IN_SECONDS = 3.0  # Less than a client waits in silence.

Values = AsyncGenerator[Any, None]


class Operations:
    """Each public method is an operation, and its arguments are checked against its annotations.

    Only an operator can ask for one, unless `access` lists it. Runs and batches have their stored names here.
    """

    def __init__(self, desk: Desk, config: Config, caller: Caller) -> None:
        self._desk, self._config, self._caller = desk, config, caller

    async def _admit(self, name: str, asked: Job) -> Job:
        """Return a new run's or batch's job with what its submitter has no say in."""
        await self._check_folder(asked)
        if self._caller.max_priority is not None:
            asked = asked._replace(priority=min(asked.priority, self._caller.max_priority))
        team = callers.team_of(name)
        fixed = [mark for whose, mark in self._config.fixed_marks if whose in ("", team) and mark not in asked.routes]
        return asked._replace(team=team, batch="", routes=(*asked.routes, *fixed))

    async def _check_folder(self, code: Job | None) -> None:
        """Treat a folder as missing unless the caller's team has uploaded it."""
        if code and self._caller.team and not await self._desk.teams.has_folder(self._caller.team, code.bundle):
            raise NoBundle(f"the store has no folder with hash {code.bundle}: upload it first")

    def _team(self) -> str:
        if not self._caller.team:
            raise Refused("keys belong to a team: set $LOOKAHEAD_URL, and $LOOKAHEAD_TOKEN to one of its tokens")
        return self._caller.team

    async def hello(self, _: str) -> Values:
        config, team = self._config, self._caller.team
        quotas = {name: tuple(quota) for name, quota in config.quotas.items()}
        yield Answer(
            Welcome(team, config.folder_salt(team), (*map(config.api_url, config.of_role("gateway")),), quotas)
        )

    async def prices(self, _: str) -> Values:
        """The answer is the text of the cluster's prices.toml, for a client that has no copy."""
        file = Path(os.environ.get("LOOKAHEAD_PRICES") or Path(self._config.folder, "prices.toml"))
        yield Answer(file.read_text("utf-8-sig", "replace") if file.is_file() else "")

    async def join(self, host: str, disk: str) -> Values:
        if self._caller.role != "runner":
            raise Refused("a runner must not hold the secret: use `lookahead cluster token create --runner`")
        yield Answer(grant(self._config, identity_for(self._config, self._caller, host, disk)))

    async def add_token(self, team: str, role: typing.Literal["team", "runner"], hashed: bytes) -> Values:
        if team or role == "team":
            await self._desk.teams.add(team)
        await self._desk.teams.add_token(hashed, role, team)
        yield Answer(None)

    async def tokens(self, _: str) -> Values:
        yield Answer(await self._desk.teams.tokens())

    async def revoke_token(self, token_id: str) -> Values:
        await self._desk.teams.revoke(token_id)
        yield Answer(None)

    async def set_team(
        self, team: str, weight: float | None, max_priority: int | None, budget: Budget | None, drops_budget: bool
    ) -> Values:
        check_terms(weight, max_priority)
        if budget and not (budget.period in PERIODS and 0 <= budget.amount < 1e25):
            raise Refused(f"a budget has an amount of 0 or more, and one of the periods {', '.join(PERIODS)}")
        given = {"weight": weight, "max_priority": max_priority, "budget": budget and budget._asdict()}
        changes = {name: value for name, value in given.items() if value is not None}
        await self._desk.teams.add(team)
        balance = await self._desk.accounts.change(team, {**changes, "budget": None} if drops_budget else changes)
        yield Answer(balance.as_json())

    async def usage(self, team: str, since: str, by: tuple[str, ...]) -> Values:
        """An empty `team` means all that the caller may see, and an empty `since` the first of this month."""
        if self._caller.team and team not in ("", self._caller.team):
            raise Refused("a team sees only its own usage")
        try:
            day = datetime.date.fromisoformat(since) if since else None
        except ValueError:
            raise Refused("write the first day as YYYY-MM-DD") from None
        if not by or not set(by) <= set(GROUPS):
            raise Refused(f"usage is summed by one or more of {', '.join(GROUPS)}")
        yield Answer(await self._desk.accounts.usage(self._caller.team or team or None, day, by))

    async def keys(self, _: str) -> Values:
        yield Answer(await self._desk.teams.key_names(self._team()))

    async def set_key(self, name: str, value: str | None, asked: float) -> Values:
        job.check_key(name, value)
        await self._desk.teams.set_key(self._team(), name, value, asked)
        yield Answer(None)

    async def upload(self, name: str, data: bytes) -> Values:
        """The answer lists the parts that have to be uploaded first, if any."""
        lacking = await self._desk.bundles.put(name, data, self._caller.team)
        if self._caller.team and not lacking:
            await self._desk.teams.add_folder(self._caller.team, name)
        yield Answer(lacking or None)

    async def submit(self, run: str, asked: Job, env: dict[str, str], base: int | None = None) -> Values:
        """If the id has another `base`, that is the answer, and a client that is still there asks again with it."""
        job.check(run, asked, env)
        try:
            await self._desk.submit(run, await self._admit(run, asked), env, base)
        except Superseded as superseded:
            yield Answer(superseded.base)
        else:
            yield Answer(None)

    async def now(self, _: str) -> Values:
        yield Answer(await self._desk.cleanup.now())

    async def follow(
        self, run: str, offsets: tuple[int, int], base: int | None = None, skips: bool = False, is_final: bool = False
    ) -> Values:
        """A client that gives a negative `base` is first told the run's.

        One that `skips` gets a finished run's output without what is superseded, and so with gaps in its offsets.
        With `is_final`, a run that has been settled is first waited for, since only its end tells what counts.
        """
        ending, is_first = None, base is not None and base < 0
        if is_first or skips:
            found = await self._desk.run(run)
            if is_first:
                yield (base := found.base)
            if is_final and found.starts and not found.ending and await self._desk.store.rows(run, [Kind.SETTLED]):
                async with aclosing(self._desk.follow(run, (PAST_THE_END, PAST_THE_END), base)) as end:
                    found = cast(Run, await anext(end))
            ending = found.ending if skips else None
        async with aclosing(self._desk.follow(run, offsets, base)) as items:
            async for item in items:
                if not isinstance(item, Output):
                    yield Answer(item)
                    continue
                for offset, data in kept_pieces(ending, item.offset, item.data, item.stream):
                    yield Output(item.stream, offset, data)

    async def runs(self, limit: int, state: str | None) -> Values:
        if not 0 < limit <= MOST_LISTED:
            raise Refused(f"a list has 1 to {MOST_LISTED:,} runs: ask for fewer, or for those in one state")
        found = await self._desk.store.runs(limit, state, self._caller.only_team)
        yield Answer([*map(self._desk.accounts.with_wait, found)])

    async def run(self, run: str) -> Values:
        yield Answer(await self._desk.run(run))

    async def rows(self, run: str, kinds: tuple[Kind, ...]) -> Values:
        await self._desk.run(run)
        for row in await self._desk.store.rows(run, kinds):
            yield tuple(row)
        yield Answer(None)

    async def checkout(self, run: str) -> Values:
        pinned = await self._desk.job(run)
        yield Answer((pinned, await self._desk.bundles.get(pinned.bundle)))

    async def part(self, run: str, name: str) -> Values:
        """Give a part of the folder that `checkout` gives."""
        bundles, pinned = self._desk.bundles, await self._desk.job(run)
        if not (name.isalnum() and await bundles.parts.belongs(name, pinned.bundle)):
            raise Refused(f"the folder of run {run} has no such part")
        yield Answer(await bundles.get(name) or b"")

    async def pieces(self, run: str, attempt: int, start: int, stop: int) -> Values:
        async for piece in self._desk.bundles.pieces(run, attempt, range(start, stop)):
            yield piece
        yield Answer(None)

    async def pack(self, run: str, key: str) -> Values:
        """Give a part of what a run's commands left in its folder, for `verify`."""
        await self._desk.run(run)
        if not key.isalnum():
            raise Refused("a pack's key has only letters and digits")
        compressed = await self._desk.bundles.packs.get(run, key)
        yield Answer(zstandard.ZstdDecompressor().stream_reader(compressed).read(PACK_BYTES))

    async def nodes(self, role: str) -> Values:
        yield Answer([node for node in self._desk.nodes() if node["role"] == role])

    async def quota(self, name: str) -> Values:
        yield Answer([pool for pool in self._desk.quotas() if pool["name"] == name])

    async def cancel(self, run: str, turn: str | None = None, force: bool = False) -> Values:
        await self._desk.cancel(run, turn, force)
        yield Answer(None)

    async def cancel_all(
        self,
        state: str | None,
        submitter: str | None,
        script: str | None,
        asked: float | None = None,
        force: bool = False,
    ) -> Values:
        if not (submitter or "").isprintable():
            raise Refused("a submitter's name has only printable characters")
        cancelled = await self._desk.cancel_all(state, submitter, script, asked, self._caller.only_team, force)
        yield Answer([*map(self._caller.shown, cancelled)])

    async def delete(self, run: str, turn: str | None = None) -> Values:
        await self._desk.delete(run, turn)
        yield Answer(None)

    async def prune(
        self, seconds: float, states: tuple[str, ...], submitter: str | None, dry: bool, asked: float | None = None
    ) -> Values:
        if not (seconds >= 0 and "".join([*states, submitter or ""]).isprintable()):
            raise Refused("pruning takes an age of 0 or more, and names with only printable characters")
        yield Answer(await self._desk.cleanup.prune(seconds, states, submitter, dry, asked, self._caller.only_team))

    async def place(self, run: str) -> Values:
        yield Answer(await self._desk.place(run))

    async def resume(
        self,
        run: str,
        epoch: int,
        entry: bytes | None,
        force: bool = False,
        turn: str | None = None,
        ticket: bytes | None = None,
    ) -> Values:
        await self._desk.resume(run, epoch, entry, force, turn, ticket)
        yield Answer(None)

    async def retry(self, run: str, code: Job | None, env: dict[str, str], may_repeat: bool, waits: bool) -> Values:
        await self._check_folder(code)
        yield Answer(self._caller.shown(await self._desk.retry(run, code, env, may_repeat, waits)))

    async def open_batch(
        self,
        name: str,
        asked: Job,
        env: dict[str, str],
        digest: str,
        size: int,
        max_live: int | None,
        max_failures: int | None,
    ) -> Values:
        """The answer is the batch's ticket, and how many of its rows the store has."""
        batches.check(name, size, max_live, max_failures)
        job.check(name, asked, env)
        terms = name, Plan(await self._admit(name, asked), digest, env), size, max_live, max_failures
        yield Answer(await with_folder(self._desk.store, asked.bundle, lambda: self._desk.batches.store.open(*terms)))

    async def add_rows(self, name: str, ticket: bytes, loaded: int, rows: tuple[Input, ...]) -> Values:
        yield Answer(await self._desk.batches.add(name, ticket, loaded, rows))

    async def batch(self, name: str) -> Values:
        yield Answer(await self._desk.batches.store.status(name))

    async def batches(self, limit: int) -> Values:
        if not 0 < limit <= MOST_LISTED:
            raise Refused(f"a list has 1 to {MOST_LISTED:,} batches: ask for fewer")
        yield Answer(await self._desk.batches.store.newest(limit, self._caller.only_team))

    async def results(self, name: str, ticket: bytes, after: int, outcomes: tuple[str, ...], whole: bool) -> Values:
        batch = await self._desk.batches.named(name, ticket)
        async with aclosing(self._desk.batches.results.read(batch, after, outcomes, whole)) as results:
            async for result in results:
                yield result
        yield Answer(None)

    async def cancel_batch(self, name: str, ticket: bytes, turn: int, force: bool = False) -> Values:
        await self._desk.batches.cancel(await self._desk.batches.named(name, ticket, turn), force)
        yield Answer(None)

    async def change_batch(self, name: str, ticket: bytes, turn: int, code: Job | None, env: dict[str, str]) -> Values:
        await self._check_folder(code)
        await self._desk.batches.change_code(await self._desk.batches.named(name, ticket, turn), code, env)
        yield Answer(None)

    async def resume_batch(self, name: str, ticket: bytes, turn: int) -> Values:
        await self._desk.batches.resume(await self._desk.batches.named(name, ticket, turn))
        yield Answer(None)

    async def delete_batch(self, name: str, ticket: bytes, turn: int) -> Values:
        with suppress(UnknownRun):  # A request may come twice.
            await self._desk.batches.delete(await self._desk.batches.named(name, ticket, turn))
        yield Answer(None)


def _argument_types(method: Callable[..., Any]) -> GenericAlias:
    hints = typing.get_type_hints(method)
    del hints["return"]
    return GenericAlias(tuple, tuple(hints.values()))


_ARGUMENTS = {
    name: _argument_types(method) for name, method in inspect.getmembers(Operations, inspect.isasyncgenfunction)
}


@asynccontextmanager
async def waiting_for_store() -> AsyncIterator[None]:
    """Give up on the check of a token after a while, with an answer that tells a client to keep trying."""
    try:
        async with asyncio.timeout(_SIGN_IN_SECONDS):
            yield
    except TimeoutError:
        raise web.HTTPServiceUnavailable(text=NO_STORE) from None


class Api:
    def __init__(self, desk: Desk, config: Config) -> None:
        self._desk, self._config = desk, config
        self._allowances: dict[str, tuple[float, float]] = {}  # By team: the requests that it had left, and when.

    async def handle(self, request: web.Request) -> web.StreamResponse:
        async with waiting_for_store():
            caller = await self._desk.tokens.resolve(access.credential_of(request))
        if caller is None:
            raise web.HTTPUnauthorized(text=access.NOT_SIGNED_IN)
        with access.until_revoked(request, self._desk.tokens, caller):
            return await self._serve(request, caller)

    async def _serve(self, request: web.Request, caller: Caller) -> web.StreamResponse:
        protocol, _, name = request.path.removeprefix("/api/").partition("/")
        if protocol != f"v{wire.PROTOCOL}":
            text = "this client's release of lookahead cannot talk to the cluster's: install the cluster's release"
            raise web.HTTPNotFound(text=text)
        if request.method != "POST" or name not in _ARGUMENTS:
            raise web.HTTPNotFound(text="there is no such operation: use the cluster's version of lookahead")
        if not access.allows(caller, name):
            raise web.HTTPForbidden(text=access.NOT_ALLOWED)
        if name not in ("follow", "add_rows"):  # Refusing those would abandon a run that was accepted.
            self._count(caller.team)
        args = await _arguments(request, name)
        if name in access.NAMING_OPERATIONS:
            args = caller.stored(args[0]), *args[1:]
        response = web.StreamResponse(headers={"Content-Type": "application/vnd.msgpack"})
        await response.prepare(request)
        values = getattr(Operations(self._desk, self._config, caller), name)(*args)
        relaying = asyncio.create_task(_relay(values, response, caller))
        try:
            with suppress(ConnectionError):
                while not (await asyncio.wait([relaying], timeout=PULSE_SECONDS))[0] and request.transport:
                    if self._desk.ready:  # Otherwise silence sends the client to a gateway that may be.
                        await response.write(wire.pack(None))
        finally:
            relaying.cancel()
        return response

    def _count(self, team: str) -> None:
        now = time.monotonic()
        allowance, counted_at = self._allowances.get(team, (BURST, now))
        allowance = min(BURST, allowance + (now - counted_at) * REQUESTS_PER_SECOND)
        if allowance < 1:
            text = f"a gateway takes {REQUESTS_PER_SECOND:,} requests a second: slow down, or add gateways"
            raise web.HTTPTooManyRequests(text=text, headers={"Retry-After": "1"})
        self._allowances[team] = allowance - 1, now


async def _arguments(request: web.Request, name: str) -> tuple[Any, ...]:
    largest = _LARGEST_BODY.get(name, _LARGEST_OTHER_BODY)
    if request.content_length is None:
        raise web.HTTPLengthRequired(text="the request needs a Content-Length")
    if request.content_length > largest:
        text = f"a request to {name} holds at most {largest // MIB} MiB"
        raise web.HTTPRequestEntityTooLarge(largest, request.content_length, text=text)
    body = await request.clone(client_max_size=largest + 1).read()
    try:
        # A record that is already of the right class would not be looked into.
        fields = [tuple(value) if type(value) is Job else value for value in wire.unpack(body)]
        if len(fields) < len(typing.get_args(_ARGUMENTS[name])):  # An older client leaves out those added since.
            call = inspect.signature(getattr(Operations, name)).bind(None, *fields)
            call.apply_defaults()
            fields = list(call.args[1:])
        args: tuple[Any, ...] = msgspec.convert(fields, _ARGUMENTS[name], builtin_types=[bytes])
    except (ValueError, TypeError, LookupError, msgspec.ValidationError):
        raise web.HTTPBadRequest(text=f"these are not the arguments of {name}: see lookahead.core.api") from None
    if args and isinstance(args[0], str) and not args[0].isprintable():
        raise web.HTTPBadRequest(text="a run id has only printable characters")
    return args


async def _relay(values: Values, response: web.StreamResponse, caller: Caller) -> None:
    with suppress(ConnectionError):
        try:
            async with aclosing(values):
                async for value in values:
                    await response.write(wire.pack(access.as_shown(caller, value) if caller.team else value))
        except UsageError as error:
            kind = type(error).__name__
            await response.write(wire.pack(Fault(kind if kind in ERRORS else "Refused", caller.reworded(str(error)))))
        except ConnectionError:
            raise
        except Exception as error:
            log.exception("a client's request failed")
            await response.write(wire.pack(Fault("Refused", f"the gateway met a {type(error).__name__}: see its log")))


def make_app(desk: Desk, config: Config) -> web.Application:
    """An app with everything under /api/. More routes may be added to it."""
    app = web.Application()
    app.router.add_route("*", "/api/{rest:.*}", Api(desk, config).handle)
    return app

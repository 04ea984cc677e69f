"""The web page: the fleet, its runs and batches, nodes and quotas. It only shows; changes are made with commands."""

from __future__ import annotations

import asyncio
import shlex
import time
from collections.abc import Awaitable, Sequence
from contextlib import suppress
from itertools import groupby
from typing import TypeVar
from urllib.parse import urlencode

from aiohttp import web
from aiohttp.typedefs import Handler

from lookahead.client.batch_command import tally
from lookahead.client.describe import STATES, flags_for, trouble
from lookahead.client.failures import group
from lookahead.core.api import Refused, UnknownRun
from lookahead.core.budgets import team_cells, usage_cells
from lookahead.core.config import Config, Node
from lookahead.core.job import Job
from lookahead.core.kept import LEFT_OUT, File, Overflow, read_index
from lookahead.core.superseded import last_try
from lookahead.core.waiting import wait_for
from lookahead.gateway.front.access import as_shown
from lookahead.gateway.front.desk import Desk
from lookahead.report import bill
from lookahead.report.answers import Calls
from lookahead.report.explain import HEADINGS, findings
from lookahead.report.life import phases
from lookahead.report.picture import svg
from lookahead.report.summary import summarise, timeline_of, timeline_rows
from lookahead.store.base import Kind, Row, Run
from lookahead.store.endings import ACTIVE, error_of, exit_code, overflow_of, tally_of
from lookahead.store.history import History, Life
from lookahead.store.recent import Recent
from lookahead.store.record import Record, Span
from lookahead.store.search import FIELDS, ORDERS, Cursor, Query, Search
from lookahead.web import plots
from lookahead.web.fleet import Fleet
from lookahead.web.overview import WINDOWS, plots_of, starts_of
from lookahead.web.progress import MOST_FAILURES, MOST_RUNS, Follower
from lookahead.web.render import VIEWER, page

_T = TypeVar("_T")
PAGE_SIZE = 100
_MOST_BATCHES = 20
_MOST_CALLS = 1000
_MOST_FILES = 200
_MOST_HOLDERS = 500
_MOST_ANSWER = 20_000  # Characters.
_ANSWERS_A_PAGE, _ANSWER_BYTES_A_PAGE = 50, 8 << 20
_MOST_OUTPUT = 100_000
_STORE_SECONDS, _LOST_STORE_SECONDS = 10.0, 1.0
_LATEST_TIME = 1 << 53  # In microseconds. No cursor that a page made is larger.
_STATES = [name for name in STATES if name != "interrupted"]  # Only local runs are left interrupted.
_STATES += ["failed or cancelled"]


class StoreIsDown(Exception):
    pass


class Pages:
    def __init__(
        self, config: Config, gateway: Node, desk: Desk, fleet: Fleet, history: History, search: Search
    ) -> None:
        self._config, self._gateway, self._desk = config, gateway, desk
        self._fleet, self._history, self._search = fleet, history, search
        self._recent = Recent(desk.store)
        self._follower = Follower(desk, self._recent)

    def routes(self) -> dict[str, Handler]:
        handlers = {
            "/": self.overview,
            "/runs": self.runs,
            "/run": self.run,
            "/calls": self.calls,
            "/nodes": self.nodes,
            "/usage": self.usage,
        }
        handlers |= {"/batches": self.batches, "/batch": self.batch, "/failures": self.failures, "/quotas": self.quotas}
        return {path: _or_notice(handler) for path, handler in handlers.items()}

    async def overview(self, request: web.Request) -> web.Response:
        starts = starts_of(window := _choice(request, "window", list(WINDOWS), "1h"), time.time())
        backlog, waiting_rows, drawn, batches, series = None, 0, [], [], []
        team = VIEWER.get().only_team  # A team is shown nothing of the fleet.
        nodes, quotas = ([], []) if team else (await self._fleet.nodes(), self._desk.quotas())
        with suppress(StoreIsDown):
            backlog = await self._read(self._history.backlog(team))
            waiting_rows = await self._read(self._recent.waiting_rows(team))
            if not team:
                drawn = plots_of(await self._read(self._history.activity(starts.start, starts.step)), starts)
            batches = await self._read(self._follower.batches(_MOST_BATCHES))
            series = await self._read(self._follower.series())
        return page(
            "overview",
            window=window,
            windows=WINDOWS,
            starts=starts,
            backlog=backlog,
            waiting_rows=waiting_rows,
            batches=batches,
            series=series,
            most=_MOST_BATCHES,
            now=time.time(),
            plots=drawn,
            frame=(plots.WIDTH, plots.HEIGHT),
            nodes=nodes,
            slowed=sorted({quota["name"] for quota in quotas if quota["phase"] != "calm"}),
        )

    async def runs(self, request: web.Request) -> web.Response:
        query = Query(
            request.query.get("q", "").strip(),
            _choice(request, "in", FIELDS, ""),
            _choice(request, "state", _STATES, ""),
            _choice(request, "order", ORDERS, "newest"),
            _cursor(request.query.get("after", "")),
            VIEWER.get().only_team,
        )
        runs, following = await self._read(self._search.page(query, PAGE_SIZE))
        if query.text and query.text.isprintable() and query.field in ("", "id") and not query.after:
            exact = await self._read(self._desk.store.run(VIEWER.get().stored(query.text)))
            if exact and (not query.state or exact.state in query.states):  # It leads, however many others match.
                runs = [exact, *(run for run in runs if run.id != exact.id)]

        def link(**changes: str) -> str:
            chosen = {"q": query.text, "in": query.field, "state": query.state, "order": query.order} | changes
            return "/runs?" + urlencode({name: value for name, value in chosen.items() if value}, errors="replace")

        return page(
            "runs",
            runs=runs,
            query=query,
            link=link,
            following=following and ":".join(map(str, following)),
            choices={"fields": FIELDS, "states": _STATES, "orders": ORDERS},
            now=time.time(),
        )

    async def run(self, request: web.Request) -> web.Response:
        name, store = _named(request, "id"), self._desk.store
        if not (name.isprintable() and (life := await self._read(self._history.life(name)))):
            return page("missing", status=404, what="run", name=name)
        run = life.run
        flights = await self._fleet.flights(life.gateways[-1], name) if run.state == "running" else []
        rows = await self._read(store.rows(name, [*timeline_rows(run), Kind.PLACE]))
        tails = [await self._read(store.tail(name, stream, _MOST_OUTPUT)) for stream in (1, 2)]
        if overflow := overflow_of(run):
            tails[0] = overflow.end, await self._read(self._overflows_end(name, overflow))
        tails = [(size, last_try(run.ending, tail, size - len(tail), n)) for n, (size, tail) in enumerate(tails, 1)]
        job = await self._read(self._desk.job(name))
        place = await self._read(self._desk.place(name)) if run.state == "queued" else None
        files = await self._read(self._files(run))
        # Drawing must not hold up the gateway's calls.
        return await asyncio.to_thread(self._run_page, life, job, rows, flights, tails, place, files)

    async def _overflows_end(self, run: str, overflow: Overflow) -> bytes:
        pieces = self._desk.bundles.overflow(run, overflow, overflow.end - _MOST_OUTPUT)
        return b"".join([piece.data async for piece in pieces])

    async def _files(self, run: Run) -> list[File]:
        """Return the files that a run made or changed: first those that were left out, then the shallow ones."""
        files = []
        if (counted := tally_of(run)) and counted.attempt:
            with suppress(Refused):  # The run has just been deleted.
                async for index in self._desk.bundles.pieces(run.id, counted.attempt, range(1)):
                    files = await asyncio.to_thread(read_index, index)
        return await asyncio.to_thread(sorted, files, key=lambda it: (it.fate != LEFT_OUT, it.path.count("/"), it.path))

    async def calls(self, request: web.Request) -> web.Response:
        name, skip, store = _named(request, "id"), request.query.get("skip", "0"), self._desk.store
        if not (skip.isdecimal() and len(skip) < 10):
            raise web.HTTPBadRequest(text="skip is a number of calls")
        if not (name.isprintable() and (run := await self._read(store.run(name)))):
            return page("missing", status=404, what="run", name=name)
        trail = await self._read(store.rows(name, [Kind.TRAIL]))
        calls = await asyncio.to_thread(lambda: Calls(Record(trail).trail))
        steps, rows = [], list[Row]()
        for step in calls.steps[int(skip) :][:_ANSWERS_A_PAGE]:
            steps.append(step)
            if step.key and step.key.isprintable():
                rows += await self._read(store.rows(name, [Kind.RESULT, Kind.OUTCOME], step.key))
            if sum(len(row.data) for row in rows) > _ANSWER_BYTES_A_PAGE:
                break

        def draw() -> web.Response:
            saved = Record(rows).parts
            return page(
                "calls",
                run=run,
                answers=[calls.answer(step, saved) for step in steps],
                skipped=int(skip),
                total=len(calls.steps),
                most=_MOST_ANSWER,
                prompts_command=self._command("show --prompts", run),
            )

        return await asyncio.to_thread(draw)

    def _command(self, words: str, run: Run) -> str:
        name = VIEWER.get().shown(run.id)
        return " ".join(
            filter(None, ["lookahead", words, self._flags(), "--" * name.startswith("-"), shlex.quote(name)])
        )

    def _flags(self) -> str:
        return "" if VIEWER.get().team else flags_for(self._config)

    async def usage(self, request: web.Request) -> web.Response:
        found = await self._read(self._desk.accounts.usage(VIEWER.get().only_team))
        rows = [usage_cells(row, found["currency"]) for row in found["usage"]]
        return page("usage", since=found["since"], rows=rows, most=500, teams=[*map(team_cells, found["teams"])])

    async def batches(self, request: web.Request) -> web.Response:
        return page(
            "batches",
            batches=await self._read(self._follower.batches(_MOST_BATCHES)),
            series=await self._read(self._follower.series()),
            most=_MOST_BATCHES,
            most_runs=MOST_RUNS,
            now=time.time(),
        )

    async def batch(self, request: web.Request) -> web.Response:
        name, batch = _named(request, "name"), None
        with suppress(UnknownRun):
            batch = await self._read(self._desk.batches.store.status(name)) if name.isprintable() else None
        if batch is None:
            return page("missing", status=404, what="batch", name=name)
        [progress] = await self._read(self._follower.progress_of([batch]))
        failures = await self._read(self._follower.failures(name))
        return page(
            "batch",
            batch=batch,
            progress=progress,
            tally=tally(batch),
            failures=failures,
            groups=group(failures),
            most=MOST_FAILURES,
            now=time.time(),
        )

    async def failures(self, request: web.Request) -> web.Response:
        failures = await self._read(self._follower.failures(None))
        return page(
            "failures",
            batches=[batch for batch in await self._read(self._follower.batches(_MOST_BATCHES)) if batch.failures],
            failures=failures,
            groups=group(failures),
            most=MOST_FAILURES,
            most_runs=MOST_RUNS,
            now=time.time(),
        )

    async def nodes(self, request: web.Request) -> web.Response:
        return page("nodes", nodes=await self._fleet.nodes(), gateway=self._gateway.name)

    async def quotas(self, request: web.Request) -> web.Response:
        pools, silent = await self._fleet.pools()
        listed = {run for pool in pools for rows in (pool.holders, pool.waiters) for run, *_ in rows[:_MOST_HOLDERS]}
        known = {}
        with suppress(StoreIsDown):
            known = {run.id: run for run in await self._read(self._recent.named(listed))} if listed else {}
        return page("quotas", pools=pools, known=known, silent=silent, most=_MOST_HOLDERS, now=time.time())

    def _run_page(
        self,
        life: Life,
        job: Job,
        rows: Sequence[Row],
        flights: Sequence[Span],
        tails: list[tuple[int, bytes]],
        place: int | None,
        files: Sequence[File],
    ) -> web.Response:
        run, record, now = life.run, Record(rows), flights[0].ended if flights else time.time()
        ended, lived = timeline_of(record), phases(life, record.places, now)
        landed = {(span.key, span.started) for span in ended}
        spans = [*ended, *(span for span in flights if (span.key, span.started) not in landed)]
        running = [phase for phase in lived if phase.state == "running"]
        summary = summarise(ended, (run.ended or now) - run.submitted)
        found = findings(
            ended,
            run.ending.notes if run.ending else {},
            job.settings(run.id, self._config.quotas),
            whole=exit_code(run) in (0, None),
            resumed=run.own_epochs > 1,
            times=(running[0].start if running else run.submitted, run.ended or 0.0),
            queued=sum(phase.end - phase.start for phase in lived if phase.state == "queued"),
        )
        return page(
            "run",
            run=run,
            place=place,
            waiting=self._desk.accounts.with_wait(life.run).waiting,
            trouble=trouble(as_shown(VIEWER.get(), run), self._flags()) or error_of(run, tails[1][1]),
            gateway=self._gateway.name,
            summary=str(summary) if ended else "",
            findings=[(HEADINGS[kind], list(alike)) for kind, alike in groupby(found, lambda finding: finding.kind)],
            picture=svg(spans, run.submitted, run.script, "so far" * (run.state in ACTIVE), lived),
            phases=lived,
            bill=bill.bill_of(ended, bill.prices_path(self._config)),
            bill_headings=bill.HEADINGS,
            files=files,
            most_files=_MOST_FILES,
            files_command=self._command("files --into DIR", run),
            spans=spans,
            most_calls=_MOST_CALLS,
            output={
                title: (size, data.decode(errors="replace"))
                for title, (size, data) in zip(("Output", "Standard error"), tails, strict=True)
            },
            most_output=_MOST_OUTPUT,
        )

    async def _read(self, reading: Awaitable[_T]) -> _T:
        try:
            is_lost = self._desk.store.primary.address is None
            return await wait_for(reading, _LOST_STORE_SECONDS if is_lost else _STORE_SECONDS)
        except TimeoutError:
            raise StoreIsDown from None


def _or_notice(handler: Handler) -> Handler:
    """The notice refreshes like any page, so the real one returns with the store."""

    async def handle(request: web.Request) -> web.StreamResponse:
        try:
            return await handler(request)
        except StoreIsDown:
            return page("stalled", status=503)
        except Refused as error:  # The objects of a sealed run cannot be had.
            raise web.HTTPServiceUnavailable(text=str(error)) from None

    return handle


def _named(request: web.Request, field: str) -> str:
    """Return the store's name for the run or batch that a request names."""
    return VIEWER.get().stored(request.query.get(field, ""))


def _choice(request: web.Request, name: str, choices: Sequence[str], default: str) -> str:
    if (value := request.query.get(name) or default) != default and value not in choices:
        raise web.HTTPBadRequest(text=f"{name} is one of {', '.join(choices)}")
    return value


def _cursor(text: str) -> Cursor | None:
    if not text:
        return None
    with suppress(ValueError):
        now, value, run = text.split(":", 2)
        if run.isprintable() and max(abs(int(now)), abs(int(value))) < _LATEST_TIME:
            return Cursor(int(now), int(value), run)
    raise web.HTTPBadRequest(text="this is not a link to a page of runs: start again from /runs")

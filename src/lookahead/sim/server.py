"""The simulator's HTTP routes."""

from __future__ import annotations

import asyncio
import gc
import json
import math
import os
import re
import socket
import ssl
import time
from collections.abc import Callable
from functools import partial
from random import Random
from typing import Any, cast

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from lookahead.core import garbage
from lookahead.sim.call import Call
from lookahead.sim.dialects import Anthropic, Dialect, Json, OpenAI, Responses, Usage, texts_of
from lookahead.sim.settings import LIMITS, Settings, Tool
from lookahead.sim.state import FIRST_TOKEN, Entry, Script, State
from lookahead.sim.text import expand, words

_REPLY_AS, _BACKGROUND = "Reply as: ", "Background: "
_LOGGED_HEADERS = {"idempotency_key": "Idempotency-Key", "stamp": "X-Stamp"}
_FAILED = "the simulator was told to fail this call"
_NOT_STORED = "no response with this id is stored"


def _encoded(value: object) -> list[bytes]:
    return [json.dumps(value).encode()]


def _run_of(request: web.Request) -> str:
    if "hook" in request.match_info:
        return bytes.fromhex(request.match_info["hook"]).decode()
    return request.headers.get("x-api-key") or request.headers.get("Authorization", "").removeprefix("Bearer ")


def tool_work(tool: Tool, args: Json, files: dict[str, str], rng: Random) -> Callable[[], Any]:
    """What a tool does when its call ends. A read sees the state at its start and a write lands at its end,
    which is the worst case for whoever orders them."""

    def store(path: str, text: str, result: Any) -> Any:
        files[path] = text
        return result

    def hit() -> Json:
        url = f"https://example.org/{words(rng, 1)}"
        return {"title": words(rng, 3), "url": url, "snippet": words(rng, 25), "score": round(rng.random(), 3)}

    if tool == "write_file":
        return partial(store, str(args["path"]), args["text"], len(args["text"]))
    if tool == "sandbox":
        printed = words(rng, 10)
        return partial(store, "sandbox.log", printed, {"exit_code": int(rng.random() < 0.3), "stdout": printed})
    result: Any = None
    if tool == "search":
        result = [hit() for _ in range(args.get("k", 5))]
    elif tool == "read_file":
        result = files.get(args["path"], words(rng, 60))
    return lambda: result


@web.middleware
async def _refuse_malformed(request: web.Request, handler: Handler) -> web.StreamResponse:
    try:
        return await handler(request)
    except (AttributeError, KeyError, TypeError, ValueError) as error:
        message = f"malformed request: {type(error).__name__}: {error}"
        return web.json_response(OpenAI().error(400, message), status=400)


class _Routes:
    def __init__(self, settings: Settings) -> None:
        self._settings, self._state = settings, State(settings)
        self._released = asyncio.Event()
        self.tls: Json | None = None  # The port, names and certificate of the same routes over TLS.
        self.hook_port = 0  # The same routes again, for webhooks: at the model's own port they might change it.

    def _begin(self, request: web.Request, tool: Tool, args: Json) -> Entry:
        entry = self._state.begin(_run_of(request), tool, args)
        entry["id"], entry["peer"] = os.urandom(8).hex(), request.remote
        for field, header in _LOGGED_HEADERS.items():
            if header in request.headers:
                entry[field] = request.headers[header]
        return entry

    def _question(self, asked: Json) -> Json:
        texts = texts_of(asked)
        prompt = "\n".join(text for text in texts if not text.startswith((_REPLY_AS, _BACKGROUND)))
        templates = [text.removeprefix(_REPLY_AS) for text in texts if text.startswith(_REPLY_AS)]
        templates += (reply for pattern, reply in self._settings.rules.items() if re.search(pattern, prompt, re.S))
        return {"prompt": prompt, "reply": [*templates, "<words 40>"][0], "temperature": asked.get("temperature", 0)}

    async def model(self, dialect: Dialect, request: web.Request) -> web.StreamResponse:
        return await self._answer(dialect, request, await request.json())

    async def respond(self, request: web.Request) -> web.StreamResponse:
        asked, stored = await request.json(), self._state.accounts[_run_of(request)].stored
        if (parent := asked.get("previous_response_id")) and parent not in stored:
            return web.json_response(OpenAI().error(404, _NOT_STORED), status=404)
        dialect = Responses(stored)
        return await self._answer(dialect, request, dialect.as_chat(asked))

    async def delete_response(self, request: web.Request) -> web.Response:
        name, account = request.match_info["id"], self._state.accounts.get(_run_of(request))
        if not (account and account.stored.pop(name, None)):
            return web.json_response(OpenAI().error(404, _NOT_STORED), status=404)
        return web.json_response({"id": name, "object": "response", "deleted": True})

    async def _answer(self, dialect: Dialect, request: web.Request, asked: Json) -> web.StreamResponse:
        settings = self._settings
        args = self._question(asked)
        random = settings.output == "random" or (settings.output == "auto" and args["temperature"])
        rng = Random() if random else self._state.seeded("ask", args)
        texts = [expand(args["reply"], rng) for _ in range(asked.get("n") or 1)]
        tokens = args["prompt"].split()
        background = sum(len(text) // 4 for text in texts_of(asked) if text.startswith(_BACKGROUND))
        usage = Usage(len(tokens) + background, sum(len(text.split()) for text in texts))

        entry = self._begin(request, "ask", args)
        entry["model"] = str(asked.get("model", ""))
        now, cache = time.monotonic(), self._state.accounts[entry["run"]].cache
        # Anthropic's limits leave out what is read from the cache, and OpenAI's do not.
        free = cache.use(tokens, now, math.inf)[0] if settings.prefix_cache and isinstance(dialect, Anthropic) else 0
        if refusal := self._state.refusal(entry, usage.prompt - free, usage.completion):
            self._state.end(entry, "refused")
            (status, message, wait), headers = refusal, self._state.rate_headers(entry)
            if wait:
                headers |= {"retry-after": str(math.ceil(wait)), "retry-after-ms": str(math.ceil(wait * 1000))}
            return web.json_response(dialect.error(status, message), status=status, headers=headers)
        call = Call(self._state, request, entry, self._released)
        if settings.prefix_cache and not call.fails:
            usage = Usage(*usage[:2], *cache.use(tokens, now, now + call.seconds * FIRST_TOKEN))
        if call.thought:
            usage = usage._replace(completion=usage.completion + call.thought, thought=call.thought)
        entry["usage"] = usage._asdict()
        chunks = len(texts[0].split()) if settings.tokens_per_second else settings.chunks

        def batches() -> list[bytes]:
            if call.fails:
                return _encoded(dialect.error(call.step.status, _FAILED))
            if asked.get("stream"):
                return dialect.stream(asked, texts, usage, chunks or 1)
            return _encoded(dialect.whole(asked, texts, usage))

        return await call.answer(lambda: texts[0], batches, bool(asked.get("stream")))

    async def tool(self, request: web.Request) -> web.StreamResponse:
        tool, args = cast(Tool, request.match_info.get("tool", "notify")), dict(await request.json())
        work = tool_work(tool, args, self._state.accounts[_run_of(request)].files, self._state.seeded(tool, args))
        entry = self._begin(request, tool, args)
        call = Call(self._state, request, entry, self._released)

        def batches() -> list[bytes]:
            return _encoded(OpenAI().error(call.step.status, _FAILED) if call.fails else entry["result"])

        return await call.answer(work, batches, stream=False)

    async def log(self, request: web.Request) -> web.Response:
        accounts = self._state.accounts
        runs = [run for run in request.query.getall("run", accounts) if run in accounts]
        entries = [entry for run in runs for entry in accounts[run].log]
        if request.method == "DELETE":
            for run in runs:
                del accounts[run]
        return web.json_response(sorted(entries, key=lambda entry: entry["start"]))

    async def stats(self, request: web.Request) -> web.Response:
        own: Json = {"cpu": time.process_time(), "time": time.time(), "scale": self._settings.scale}
        own |= {"tokens_per_second": self._settings.tokens_per_second, "tls": self.tls}
        own |= {"hook_port": self.hook_port, "seed": self._settings.seed, "rules": self._settings.rules}
        return web.json_response(self._state.stats | own)

    async def script(self, request: web.Request) -> web.Response:
        self._state.scripts.append(msgspec.convert(await request.json(), Script))
        return web.json_response(None)

    async def limits(self, request: web.Request) -> web.Response:
        before = {name: getattr(self._state.settings, name) for name in LIMITS}
        self._state.change(dict(await request.json()))
        return web.json_response(before)

    async def release(self, request: web.Request) -> web.Response:
        self._released.set()
        self._released = asyncio.Event()
        return web.json_response(None)


async def _listen(app: web.Application, sites: list[tuple[socket.socket, ssl.SSLContext | None]]) -> None:
    runner = web.AppRunner(app, handler_cancellation=True, access_log=None)
    await runner.setup()
    for listener, context in sites:
        await web.SockSite(runner, listener, ssl_context=context, backlog=socket.SOMAXCONN).start()
    async with garbage.collected(rest=300):  # A pause here would be timed as part of every call in flight.
        await asyncio.Event().wait()


def serve(settings: Settings, listener: socket.socket) -> None:
    """Answer on `listener` until this process is ended."""
    routes = _Routes(settings)
    app = web.Application(client_max_size=256 << 20, middlewares=[_refuse_malformed])
    app.router.add_post("/v1/chat/completions", partial(routes.model, OpenAI()))
    app.router.add_post("/v1/messages", partial(routes.model, Anthropic()))
    app.router.add_post("/tools/{tool:search|read_file|write_file|sandbox|notify}", routes.tool)
    app.router.add_post("/v1/responses", routes.respond)
    app.router.add_delete("/v1/responses/{id}", routes.delete_response)
    app.router.add_post("/hooks/{hook}", routes.tool)
    app.router.add_get("/log", routes.log)
    app.router.add_delete("/log", routes.log)
    app.router.add_get("/stats", routes.stats)
    app.router.add_post("/script", routes.script)
    app.router.add_post("/limits", routes.limits)
    app.router.add_post("/release", routes.release)
    host = listener.getsockname()[0]
    hooks = socket.create_server((host, 0))
    routes.hook_port = hooks.getsockname()[1]
    sites: list[tuple[socket.socket, ssl.SSLContext | None]] = [(listener, None), (hooks, None)]
    if settings.tls:
        from lookahead.sim.tls import self_signed

        names = list(dict.fromkeys([*settings.names, *["localhost"] * host.startswith("127."), socket.gethostname()]))
        secure, (context, certificate) = socket.create_server((host, settings.tls_port)), self_signed(names)
        routes.tls = {"port": secure.getsockname()[1], "names": names, "certificate": certificate}
        sites.append((secure, context))
    gc.freeze()
    asyncio.run(_listen(app, sites))

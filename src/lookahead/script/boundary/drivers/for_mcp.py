"""The `mcp` package, in a run that marks some of a server's tools. The server's pipes are recorded as any are."""

from __future__ import annotations

import inspect
from contextlib import AsyncExitStack, asynccontextmanager
from functools import partial
from typing import Any

from lookahead.core.tool_marks import MCP
from lookahead.process import forks
from lookahead.record import facts
from lookahead.script.boundary import errands
from lookahead.script.boundary.drivers.port import Hook, Port
from lookahead.script.children.sessions import HARMLESS
from lookahead.script.threads.waiting import await_out
from lookahead.shadow.errands import for_mcp


def adapt(port: Port, module: Any) -> None:
    follow = _follow_servers if hasattr(module, "stdio_client") else _follow_calls
    follow(port, module)


def _follow_servers(port: Port, stdio: Any) -> None:
    port.crossings.liaison.desks[MCP] = for_mcp.make

    @port.around(stdio, "stdio_client")
    @asynccontextmanager
    async def _(real: Hook, *args: Any, **kwargs: Any) -> Any:
        async with AsyncExitStack() as stack:
            token = for_mcp.starting.set(tap := for_mcp.Tap(port.marks, HARMLESS))
            stack.callback(tap.close)
            try:
                streams = await stack.enter_async_context(real(*args, **kwargs))
            finally:
                for_mcp.starting.reset(token)
            stack.callback(tap.close)  # No early call is sent to a server that is being stopped.
            streams[1]._lookahead_tap = tap if tap.step else None
            yield streams


def _follow_calls(port: Port, sessions: Any) -> None:
    bind, steps = inspect.signature(real := sessions.ClientSession.call_tool).bind, port.steps

    async def call_tool(_: Hook, session: Any, /, *args: Any, **kwargs: Any) -> Any:
        errand, plain = None, partial(real, session, *args, **kwargs)
        if (tap := for_mcp.tap_of(session)) and errands.are_covered(steps):
            errand = for_mcp.describe(tap, session, dict(list(bind(session, *args, **kwargs).arguments.items())[1:]))
        if tap and forks.is_shadow:
            from lookahead.shadow.errands import foresight

            outcome = foresight.outcome_of(errand) if errand else foresight.side_effect("an unmarked MCP tool")
            return sessions.types.CallToolResult.model_validate_json(outcome)
        if not (tap and errand) or steps.is_resuming:
            return await plain()
        if not steps.facts.last(is_marked := facts.MARKED_SERVER.of(tap.step)):
            steps.facts.note(is_marked, True)
        claim, own = errands.Claim(port.crossings, errand, is_async=True), None
        claim.arrive()
        await await_out(claim.begin())
        take_back = tap.expect(errand.order[1], claim.outcome) if claim.outcome else None
        try:
            result = await plain()
            if not take_back and type(result) is sessions.types.CallToolResult:
                own = result.model_dump_json(by_alias=True, exclude_none=True).encode()
            return result
        finally:
            if take_back:
                take_back()
            claim.end(own)

    port.replace(sessions.ClientSession, "call_tool", port.wrap(real, call_tool, in_forks=True))

"""Calls of an MCP server's tools, over stdio. Early ones go to the script's own server, so they see its state.

A `Tap` on the server's pipes adds them under ids of its own, and keeps their answers from the script. When the script
comes to such a call, it sends its request as ever, and the tap answers in the server's place. So the client, and the
record of what has passed through the pipes, are as they would be with no mark.
"""

from __future__ import annotations

import itertools
import json
from collections.abc import Callable
from contextlib import suppress
from contextvars import ContextVar
from typing import Any

from lookahead.core.marks import ANYTHING
from lookahead.core.tool_marks import MCP, ToolMarks
from lookahead.process.threads import allocate_lock
from lookahead.shadow.errands.orders import Errand

Message = dict[str, Any]
starting: ContextVar[Tap | None] = ContextVar("lookahead.tap", default=None)
"""Is set while `stdio_client` starts its server."""
_taps: dict[int, Tap] = {}
_numbers = itertools.count(1)
_OWN_ID = "lookahead-"
_KNOWN_OPTIONS = {"name", "arguments", "read_timeout_seconds", "allow_input_required", "allow_claimed"}


class Tap:
    to_server: Callable[[bytes], None]  # Each takes whole lines, from any thread.
    to_script: Callable[[bytes], None]

    def __init__(self, marks: ToolMarks, harmless: tuple[str, ...]) -> None:
        """`harmless` has the methods that change nothing."""
        self.number, self.marks, self._harmless = next(_numbers), marks, harmless
        self.step = 0  # That of the server's start.
        self.is_open = False  # The server is running, and its session is set up.
        self._input = self._output = b""
        self._meta: Message = {}  # What the client says of itself in each request.
        self._effects, self._unanswered = 0, set[str]()  # Of the requests that may change something.
        self._waiting: dict[str, tuple[Any, list[Message]]] = {}  # By id of our own: a held lock, and the answer.
        self._ready: list[tuple[str, bytes]] = []  # Calls that the script is about to send, and their results.
        self._ids = itertools.count()
        _taps[self.number] = self

    def account(self) -> int | None:
        """Return how many requests may have changed something, or None while one is under way."""
        return None if self._unanswered else self._effects

    def from_script(self, data: bytes) -> bytes:
        """Return what the server gets of this input."""
        *lines, self._input = (self._input + data).split(b"\n")
        return b"".join(line + b"\n" for line in lines if self._is_for_server(_parse(line)))

    def from_server(self, data: bytes) -> bytes:
        """Return what the script gets of this output. With no data, that has ended."""
        if not data:
            self.close()
            return self._output
        *lines, self._output = (self._output + data).split(b"\n")
        return b"".join(line + b"\n" for line in lines if self._is_for_script(_parse(line)))

    def expect(self, call: str, result: bytes) -> Callable[[], None]:
        """Answer the script's next request for this call with that result. Return what takes this back."""
        self._ready.append(entry := (call, result))

        def take_back() -> None:
            with suppress(ValueError):
                self._ready.remove(entry)

        return take_back

    def call(self, call: str, seconds: float | None) -> bytes | None:
        """Make an early call, and return its result unless it has failed or wants more of the client."""
        (lock := allocate_lock()).acquire()
        self._waiting[name := f"{_OWN_ID}{next(self._ids)}"] = lock, (answers := list[Message]())
        try:
            if self.is_open:
                params = json.loads(call) | ({"_meta": self._meta} if self._meta else {})
                self.to_server(_line(name, method="tools/call", params=params))
                lock.acquire(timeout=-1 if seconds is None else seconds)
        finally:
            self._waiting.pop(name, None)
        result = answers[0].get("result") if answers else None
        is_whole = type(result) is dict and result.get("resultType", "complete") == "complete"
        return json.dumps(result).encode() if result and is_whole and not result.get("isError") else None

    def close(self) -> None:
        self.is_open = False
        _taps.pop(self.number, None)
        for name in list(self._waiting):
            self._answer(name, {})

    def _is_for_server(self, message: Message) -> bool:
        method, params = message.get("method"), found if type(found := message.get("params")) is dict else {}
        if not method or "id" not in message:
            self.is_open |= method == "notifications/initialized"
            if method == "notifications/cancelled":
                self._unanswered.discard(str(params.get("requestId")))
            return True
        is_marked = method == "tools/call" and self.marks.find(MCP, str(params.get("name")))
        if not (is_marked or method in self._harmless):
            self._unanswered.add(str(message["id"]))
            self._effects += 1
            return True
        if method != "initialize":
            meta = params.get("_meta") or {}
            self._meta = {name: value for name, value in meta.items() if name.startswith("io.modelcontextprotocol/")}
            self.is_open |= bool(self._meta)
        call = _call_of(params.get("name"), params.get("arguments")) if is_marked and self._ready else ""
        for entry in [entry for entry in self._ready if entry[0] == call]:
            with suppress(ValueError):
                self._ready.remove(entry)
                self.to_script(_line(message["id"], result=json.loads(entry[1])))
                return False
        return True

    def _is_for_script(self, message: Message) -> bool:
        name = "" if "method" in message else str(message.get("id"))
        self._unanswered.discard(name)
        self._answer(name, message)
        return not name.startswith(_OWN_ID)

    def _answer(self, name: str, message: Message) -> None:
        if waiting := self._waiting.pop(name, None):
            waiting[1].append(message)
            waiting[0].release()


def tap_of(session: Any) -> Tap | None:
    stream = getattr(getattr(session, "_dispatcher", session), "_write_stream", None)
    return getattr(stream, "_lookahead_tap", None)


def describe(tap: Tap, session: Any, given: dict[str, Any]) -> Errand | None:
    """Return the errand for a `call_tool` with these arguments, if a mark covers it."""
    if type(name := given.get("name")) is not str or not (mark := tap.marks.find(MCP, name)):
        return None
    if any(value is not None for option, value in given.items() if option not in _KNOWN_OPTIONS) or _listens(session):
        return None
    timeout = given.get("read_timeout_seconds") or getattr(session, "_session_read_timeout_seconds", None)
    try:
        call = _call_of(name, given.get("arguments"))
    except (TypeError, ValueError):  # The library may know how to write these.
        return None
    seconds = timeout.total_seconds() if timeout and hasattr(timeout, "total_seconds") else timeout
    # The server is on this machine, and may read any file that the script writes.
    return Errand(mark, (tap.number, call, seconds), ANYTHING if mark.reads is None else mark.reads)


def make(order: Any) -> bytes | None:
    number, call, seconds = order
    return _taps[number].call(call, seconds)


def _listens(session: Any) -> bool:
    """Tell whether code of the script's sees the session's messages. It would hear of early calls, or miss them."""
    if getattr(session, "_layers", None) or getattr(session, "_notification_bindings", None):
        return True
    hooks = [value for name, value in vars(session).items() if name.endswith(("_callback", "_handler"))]
    hooks += [cell.cell_contents for hook in hooks for cell in getattr(hook, "__closure__", None) or ()]
    return any(callable(hook) and str(hook.__module__).partition(".")[0] != "mcp" for hook in hooks)


def _call_of(name: Any, arguments: Any) -> str:
    return json.dumps({"name": name} | ({} if arguments is None else {"arguments": arguments}), allow_nan=False)


def _line(name: object, **fields: object) -> bytes:
    return json.dumps({"jsonrpc": "2.0", "id": name, **fields}).encode() + b"\n"


def _parse(line: bytes) -> Message:
    with suppress(ValueError, RecursionError):
        if type(message := json.loads(line)) is dict:
            return message
    return {}

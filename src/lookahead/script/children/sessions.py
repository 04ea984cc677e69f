"""Starts an MCP server again in the middle of its session, without repeating a request that may have had an effect.

The script is played the old answers. The new server is sent what sets up a session, and what was never answered. Of
those, the operator is asked about each that is not known to be harmless. Any server of JSON-RPC lines counts,
unless its tool is idempotent: then it may be sent everything again, which restores its state.
"""

from __future__ import annotations

from collections import Counter
from contextlib import suppress

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from typing import Any

    from lookahead.record.trail import Settled

    Message = dict[str, Any]

LOST_STATE = (
    ". It will get no request that it had answered, so any state that those left in its memory is lost. If the script "
    "relies on such state, do not go on"
)
_CANCELLED = "notifications/cancelled"
_RESULTS = frozenset({"protocolVersion", "supportedVersions", "resultType"})
_SET_UP = (
    "initialize",
    "notifications/initialized",
    "server/discover",
    "logging/setLevel",
    "resources/subscribe",
    "resources/unsubscribe",
)
HARMLESS = (
    *_SET_UP,
    "ping",
    "tools/list",
    "prompts/list",
    "prompts/get",
    "resources/list",
    "resources/templates/list",
    "resources/read",
    "completion/complete",
    "subscriptions/listen",
)


def has_request(data: bytes) -> bool:
    """Whether input starts with one, which need not be whole. A language server's starts with a header."""
    line = data.partition(b"\n")[0]
    return line[:1] == b"{" and b'"jsonrpc"' in line and b'"method"' in line and b'"id"' in line


def has_answer(output: bytes) -> bool:
    """Whether output has an answer that only an MCP server gives."""
    return b'"jsonrpc"' in output and any(
        _is_answer(one) and type(result := one.get("result")) is dict and not _RESULTS.isdisjoint(result)
        for one in _messages(output)
    )


def only_cancels(data: bytes) -> bool:
    return _CANCELLED.encode() in data and all(one.get("method") == _CANCELLED for one in _messages(data))


def without_errors(output: bytes) -> bytes:
    """A server that is being closed fails the requests in hand, whether or not they took effect."""
    return b"".join(line for line in output.splitlines(keepends=True) if "error" not in _parse(line))


class Session:
    def __init__(
        self,
        output: bytes,
        settle: Callable[[dict[int, str], bool], dict[int, Settled]],
        is_marked: Callable[[str], bool] = lambda _: False,
    ) -> None:
        """`output` is what the old server had written.

        `settle` may park. It gets the unanswered requests by place, and whether others may have left any state.
        `is_marked` tells whether the user has said that a tool only reads.
        """
        messages = _messages(output)
        self._read_only, self._may_have_state = _read_only_tools(messages), False
        self._answered = Counter(_id(one) for one in messages if _is_answer(one))
        self._banner = next((at for at, one in enumerate(messages) if "id" in one), len(messages))
        self._settle, self._is_marked, self._place = settle, is_marked, 0
        self._unanswered: dict[int, tuple[Message, bytes]] = {}
        self._instead: dict[str, list[bytes]] = {}  # By id, what the script gets for the new server's next answers.
        self._input = self._output = b""

    def to_repeat(self, data: bytes, is_last: bool) -> bytes:
        """What the new server gets of input that the old one had had. Only its end shows what is still wanted."""
        *lines, self._input = (self._input + data).split(b"\n")
        kept = [line for line in lines if self._take(line)]
        if not is_last:
            return b"".join(line + b"\n" for line in kept)
        return b"\n".join([*kept, *self._still_wanted(), self._input])

    def to_pass(self, data: bytes) -> bytes:
        """What the script gets of the new server's output. With no data, that has ended."""
        if not data:
            return self._output
        if not (self._output or self._banner or any(self._instead.copy().values())) and data.endswith(b"\n"):
            return data
        *lines, self._output = (self._output + data).split(b"\n")
        return b"".join(map(self._passed, lines))

    def _take(self, line: bytes) -> bool:
        """Returns whether it is sent at once."""
        message = _parse(line)
        method, self._place = message.get("method"), self._place + 1
        if method == _CANCELLED and type(params := message.get("params")) is dict:
            given_up = _id({"id": params.get("requestId")})
            self._unanswered = {at: one for at, one in self._unanswered.items() if _id(one[0]) != given_up}
        elif method and "id" in message:
            if not self._answered[name := _id(message)]:
                if method not in _SET_UP:
                    self._unanswered[self._place] = message, line
            else:
                self._answered[name] -= 1
                self._may_have_state |= not self._only_reads(message)
                if method in _SET_UP:
                    self._instead.setdefault(name, []).append(b"")
        return method in _SET_UP

    def _only_reads(self, request: Message) -> bool:
        return _tool_of(request) in self._read_only or self._is_harmless(request)

    def _is_harmless(self, request: Message) -> bool:
        return request["method"] in HARMLESS or bool((tool := _tool_of(request)) and self._is_marked(tool))

    def _still_wanted(self) -> list[bytes]:
        import json

        doubts = {at: _shown(one) for at, (one, _) in self._unanswered.items() if not self._is_harmless(one)}
        settled, lines = self._settle(doubts, self._may_have_state), []
        for at, (message, line) in self._unanswered.items():
            if at in settled and settled[at].done:  # The answer to a ping takes the settled one to the script.
                front = {"jsonrpc": "2.0", "id": message["id"]}
                answer = json.dumps(front | {"result": _result(settled[at].given())})
                self._instead.setdefault(_id(message), []).append(answer.encode() + b"\n")
                line = json.dumps(front | {"method": "ping", "params": {}}).encode()
            lines.append(line)
        return lines

    def _passed(self, line: bytes) -> bytes:
        message = _parse(line)
        if self._banner and "id" not in message:  # The script has what the old server wrote as it started.
            self._banner -= 1
            return b""
        self._banner = 0
        if _is_answer(message) and (instead := self._instead.get(_id(message))):
            return instead.pop(0)
        return line + b"\n"


def _tool_of(request: Message) -> str:
    params = request.get("params")
    return str(params.get("name")) if request["method"] == "tools/call" and type(params) is dict else ""


def _read_only_tools(messages: list[Message]) -> list[object]:
    """Those of which the server has said that they change nothing."""
    names = []
    for message in messages:
        with suppress(AttributeError, KeyError, TypeError):
            tools = message["result"]["tools"]
            names += [tool["name"] for tool in tools if (tool.get("annotations") or {}).get("readOnlyHint") is True]
    return names


def _shown(request: Message) -> str:
    import json

    params = request.get("params")
    if type(params) is dict:
        params = {name: value for name, value in params.items() if name != "_meta"}
    return f"{request['method']} {json.dumps(params)}"


def _result(value: Any) -> Any:
    """A settlement's value is the whole result, or the text of a tool's."""
    if value is not None and not isinstance(value, str | bytes):
        return value
    text = value.decode(errors="replace") if isinstance(value, bytes) else value or ""
    content = [{"type": "text", "text": text}]
    return {"resultType": "complete", "content": content, "structuredContent": {"result": text}, "isError": False}


def _is_answer(message: Message) -> bool:
    return "id" in message and "method" not in message


def _id(message: Message) -> str:
    return str(message["id"])


def _messages(data: bytes) -> list[Message]:
    return [_parse(line) for line in data.removesuffix(b"\n").split(b"\n")] if data else []


def _parse(line: bytes) -> Message:
    import json

    with suppress(ValueError):
        if type(message := json.loads(line)) is dict:
            return message
    return {}

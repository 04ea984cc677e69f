"""Route marks (`--prefetch 'POST */chat/completions'`), and the model requests that no mark makes safe."""

from __future__ import annotations

from lookahead.core.errors import UsageError
from lookahead.core.tuples import NamedTuple

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Iterable, Iterator
    from typing import Any

    from lookahead.core.messages import Request

_METHODS = ("GET", "HEAD", "POST", "PUT", "PATCH", "DELETE", "OPTIONS", "QUERY", "*")
_MODEL_ROUTES = (
    "/completions", "/responses", "/v1/messages", "/embeddings", "/api/chat", "/api/generate",
    ":generateContent", ":streamGenerateContent", ":rawPredict", ":streamRawPredict",
)  # fmt: skip
_PROMPTS = b'"messages"', b'"input"', b'"prompt"', b'"contents"'

# Fields that have the server run tools, or keep or use state, when they are set.
_STATEFUL = (
    "background", "cachedContent", "container", "conversation", "conversation_id", "mcp_servers", "plugins",
    "previous_response_id", "store", "thread", "thread_id", "web_search_options",
)  # fmt: skip
_TELLING = f'"(?:tools|tool_addition|mcp_approval_response|{"|".join(_STATEFUL)})"'.encode()
# Tools that the model only asks for, and the script runs. Any other kind is taken to be hosted.
_CLIENT_TOOLS = ("function", "custom", "namespace", "apply_patch", "local_shell", "computer", "computer_use_preview")
_DATED_CLIENT_TOOLS = ("bash_2", "computer_2", "text_editor_2", "memory_2")
_UNTYPED_CLIENT_TOOLS = ("name", "function", "functionDeclarations", "function_declarations")


class Route(NamedTuple):
    """The mark that a request matched."""

    pattern: str
    quota: str | None
    reads: tuple[str, ...]


class _Pattern:
    def __init__(self, text: str) -> None:
        words = text.split()
        if len(words) < 2 or words[0].upper() not in _METHODS:
            raise UsageError(
                f"the route mark {text!r} must be an HTTP method and a URL pattern, as in 'POST */chat/completions'"
            )
        self.method, self.glob = words[0].upper(), words[1]
        self.name = f"{self.method} {self.glob}"
        self.quota: str | None = None
        self.reads: tuple[str, ...] = ()
        for option in words[2:]:
            name, _, value = option.partition("=")
            if name == "quota" and value:
                self.quota = value
            elif name == "reads" and value:
                self.reads += tuple(value.split(","))
            else:
                raise UsageError(f"the route mark {text!r} has {option!r}: after the URL, use quota=NAME or reads=NAME")

    def matches(self, method: str, url: str) -> bool:
        if self.method not in (method, "*"):
            return False
        if "?" not in self.glob:
            url = url.partition("?")[0]
        if "://" not in self.glob:
            url = url.partition("://")[2]
        if self.glob[0] == "/":
            url = url[url.find("/") :]
        return _fits(url, self.glob)


def _fits(text: str, glob: str) -> bool:
    """Only `*` is special, since URLs have `?` and `[` in them."""
    if "*" not in glob:
        return text == glob
    first, *middle, last = glob.split("*")
    at = len(first)
    for piece in middle:
        if (at := text.find(piece, at)) < 0:
            return False
        at += len(piece)
    return text.startswith(first) and text.endswith(last, at)


class Routes:
    """A run's route marks. The first that matches a request decides."""

    def __init__(self, patterns: Iterable[str]) -> None:
        self._patterns = [_Pattern(text) for text in patterns]

    def match(self, request: Request) -> Route | None:
        """The mark under which this request may start early, if there is one."""
        route = self.find(request)
        return None if route is None or has_side_effects(request) else route

    def find(self, request: Request) -> Route | None:
        """The mark that covers this request. Its quota applies even if the request has side effects."""
        for pattern in self._patterns:
            if pattern.matches(request.method, request.url):
                quota = pattern.quota or ("model" if is_model_route(request.url) else None)
                return Route(pattern.name, quota, pattern.reads)
        return None


def is_model_route(url: str) -> bool:
    return url.partition("?")[0].endswith(_MODEL_ROUTES)


def asks_model(request: Request) -> bool:
    """Such a request waits for no job, and no two of its answers are alike."""
    if request.method in ("GET", "HEAD"):
        return False
    return is_model_route(request.url) or (b'"model"' in request.body and any(f in request.body for f in _PROMPTS))


def is_lookup(request: Request, quota: str | None) -> bool:
    """Whether its answer seems to tell how things stand, rather than to be made up for it."""
    return request.method in ("GET", "HEAD") or not (quota == "model" or asks_model(request))


def has_side_effects(request: Request) -> bool:
    """Whether this is a model request with hosted tools, or with conversation state on the server."""
    import re

    if not re.search(_TELLING, request.body):  # One pass, which goes from quote to quote.
        return False
    import json

    try:
        fields = json.loads(request.body)
    except (ValueError, RecursionError):
        return is_model_route(request.url)
    if not isinstance(fields, dict) or not ("model" in fields or is_model_route(request.url)):
        return False
    if any(fields.get(name) not in (None, False, []) for name in _STATEFUL):
        return True
    tools = fields.get("tools") or []
    return not isinstance(tools, list) or not all(map(_runs_in_script, [*tools, *_added_tools(fields)]))


def _added_tools(fields: dict[str, Any]) -> Iterator[object]:
    """Those that the conversation itself brings in, or gives leave to run."""
    for item in _objects(fields.get("input")):
        yield from _objects(item.get("tools"))
        if item.get("type") == "mcp_approval_response":
            yield item
    for message in _objects(fields.get("messages")):
        for block in _objects(message.get("content")):
            if block.get("type") == "tool_addition":
                yield from (added["definition"] for added in _objects([block.get("tool")]) if "definition" in added)


def _objects(items: object) -> list[dict[str, Any]]:
    return [item for item in items if isinstance(item, dict)] if isinstance(items, list) else []


def _runs_in_script(tool: object) -> bool:
    if not isinstance(tool, dict):
        return False
    kind = tool.get("type")
    if kind is None:
        return any(name in tool for name in _UNTYPED_CLIENT_TOOLS)
    return kind in _CLIENT_TOOLS or str(kind).startswith(_DATED_CLIENT_TOOLS)

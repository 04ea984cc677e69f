"""What the runtime knows about model providers' APIs.

Each provider has one module, which holds a `Dialect` for each of its APIs: the routes, the request fields and tools
that are known to be harmless, and how it states usage, failures and rate limits.

This module judges requests. A request on a dialect's route may start early only if everything in it is known to be
harmless, so a field or tool that is invented tomorrow costs speed, and never sends a side effect early. The gateway
also uses `size`, which estimates a request's tokens, `reader`, which reads usage and failures out of a response, and
`hints`, which reads rate-limit headers.

Every script's process imports this module, so the dialects are loaded only at the first request.
"""

from __future__ import annotations

from functools import lru_cache

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Collection, Iterator

    from lookahead.core.messages import Request
    from lookahead.dialects.dialect import Dialect, Json

PROMPT_FIELDS = "messages", "input", "prompt"
_PROMPTS = b'"messages"', b'"input"', b'"prompt"', b'"contents"'
_MODEL_IN_PATH = "/models/", "/model/", "/endpoints/", "/tunedModels/"
_COMMON_ENDINGS = "/completions", "/embeddings", "/messages", "/responses"
_known: list[Dialect] = []


def known() -> list[Dialect]:
    if not _known:
        from lookahead.dialects import anthropic, bedrock, gemini, ollama, openai

        _known[:] = [each for provider in (openai, anthropic, gemini, bedrock, ollama) for each in provider.DIALECTS]
    return _known


def dialect_of(url: str) -> Dialect | None:
    path = url.partition("?")[0].rstrip("/")
    for dialect in known():
        if path.endswith(dialect.endings) and dialect.within in path:
            return dialect
    return None


def is_model_route(url: str) -> bool:
    return dialect_of(url) is not None


def has_prompt(request: Request) -> bool:
    """Whether a request on a model's route names a model and gives it something. Any API may have such a route."""
    return _has_prompt(request.url, request.body)


@lru_cache(1)
def _fields(body: bytes) -> Json | None:
    """None unless it is a JSON object."""
    import json

    try:
        fields = json.loads(body)
    except (ValueError, RecursionError):
        return None
    return fields if isinstance(fields, dict) else None


@lru_cache(4)
def _has_prompt(url: str, body: bytes) -> bool:
    if (fields := _fields(body)) is None:
        return False
    path = url.partition("?")[0]
    if any(part in path for part in _MODEL_IN_PATH) and not path.endswith(_COMMON_ENDINGS):
        return True
    is_named = isinstance(fields.get("model"), str) or "/deployments/" in path
    if (dialect := dialect_of(url)) and dialect.manages_models:
        return is_named and any(map(fields.get, PROMPT_FIELDS))
    return is_named and not fields.keys().isdisjoint(PROMPT_FIELDS)


def asks_model(request: Request, quota: str | None = None) -> bool:
    """Whether a model seems to make up the answer, on a known route or any other. No two such answers are alike."""
    if request.method in ("GET", "HEAD"):
        return False
    if quota == "model":
        return True
    if any(field in request.body for field in _PROMPTS) and (b'"model"' in request.body or is_model_route(request.url)):
        return True
    return is_model_route(request.url) and has_prompt(request)


def runs_model(request: Request, quota: str | None = None) -> bool:
    """Whether it seems to ask a model, and does not only have its prompt measured, which is free."""
    path = request.url.partition("?")[0].rstrip("/")
    is_packed = any(name.lower() == "content-encoding" for name, _ in request.headers)  # Only its route can tell.
    asks = asks_model(request, quota) or (is_packed and request.method == "POST" and is_model_route(request.url))
    return asks and not any(path.endswith(each.counters) for each in known())


def has_unseen_input(request: Request, quota: str | None) -> bool:
    """Whether a model will read more than the request holds: a file, an earlier answer, or a hosted tool's results."""
    if len(looked_up(request, quota)) > 1:
        return True
    if not (dialect := dialect_of(request.url)):
        return False
    fields = _fields(request.body) or {}
    is_hosted = any(not (isinstance(tool, dict) and dialect.runs_in_script(tool)) for tool in dialect.tools(fields))
    return is_hosted or any(fields.get(name) for name in dialect.stateful - {"store", "background"})


def looked_up(request: Request, quota: str | None) -> tuple[str, ...]:
    """The URLs whose state its answer may tell. Only what surely asks a model, and names no such state, has none."""
    if not asks_model(request, quota):
        return (request.url,)
    is_sure, files = _judge_prompt(request.url, request.body, quota == "model")
    return () if is_sure and not files else (request.url, *files)


@lru_cache(4)
def _judge_prompt(url: str, body: bytes, is_declared: bool) -> tuple[bool, tuple[str, ...]]:
    """Whether it is surely a model's prompt, and the URLs of the files and other state that it names."""
    from lookahead.dialects import prompts

    signs = b"://", rb":\/\/", *prompts.STATE_WORDS
    may_name_files = len(body) > prompts.LONGEST_SEARCHED or any(sign in body for sign in signs)
    if is_declared and not may_name_files:
        return True, ()
    fields = _fields(body) or {}
    is_sure = is_declared or prompts.is_conversation(fields) or (is_model_route(url) and _has_prompt(url, body))
    return is_sure, prompts.state_in(fields, url) if may_name_files else ()


def is_stored_by_default(request: Request) -> bool:
    """Whether the provider will keep the answer to this request, though the request does not ask for that."""
    path = request.url.partition("?")[0].rstrip("/")
    may_store = request.method == "POST" and any(each.stores and path.endswith(each.endings) for each in known())
    return may_store and (_fields(request.body) or {}).get("store") is None


def has_side_effects(request: Request, harmless: Collection[str] = ()) -> bool:
    """Whether this model request may have the server run tools, or keep or use state.

    `harmless` names any of its `hazards` that the caller vouches for.
    """
    return any(hazard not in harmless for hazard in hazards(request))


def hazards(request: Request) -> Iterator[str]:
    """The names of the fields and tools in a model request that are not known to be harmless."""
    if request.method in ("GET", "HEAD"):
        return
    dialect, path = dialect_of(request.url), request.url.partition("?")[0]
    if any(path.endswith(ending) and part in path for each in known() for part, ending in each.agents):
        yield "a hosted agent"
    if not request.body or not (dialect or any(mark in request.body for mark in (b'"model"', *_PROMPTS))):
        return
    if (fields := _fields(request.body)) is None:
        if dialect:
            yield "a body that is not a JSON object"
        return
    from lookahead.dialects.names import agents_named

    if dialect or any(field.decode().strip('"') in fields for field in _PROMPTS):
        yield from agents_named(fields, path)
    if dialect:
        yield from dialect.hazards(fields)
    elif not fields.keys().isdisjoint(("model", "messages", "contents")):
        from lookahead.dialects.dialect import hazards_in_any

        yield from hazards_in_any(known(), fields)

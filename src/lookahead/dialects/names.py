"""Tells the names of agents from the names of models.

Proxies and agent servers offer agents on the routes of plain models, and only the name tells the two apart. Such an
agent has tools and memory of its own, so a request to it is a side effect. A name is judged by its words and not by
its vendor, so `a2a/refunds`, `bedrock/agent/ID/ALIAS`, `azure_ai/agents/ID` and `hermes-agent` are all found alike.
"""

from __future__ import annotations

import re

from lookahead.dialects.dialect import listed, words

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Iterator

    from lookahead.dialects.dialect import Json

_AGENT_WORDS = words("""
    a2a ag app application assistant assistants asst bot bots crew crewai dify flow flows flowise langflow langgraph
    letta manus n8n openclaw clawdbot pipeline preset prompt ragflow reasoningengines workflow workflows
""")
_WITH_TOOLS = "-search-preview", "-search-api", "deep-research", ":online", "groq/compound", "compound-beta"
_IN_PATH = re.compile(r"/(?:models?|deployments|serving-endpoints)/(.+?)(?::\w+|(?:/chat)?/[\w-]+)$")


def agents_named(fields: Json, path: str) -> Iterator[str]:
    """The names in a model request, its fallbacks included, that stand for an agent or for a model with tools."""
    names = [fields.get("model"), *listed(fields.get("models")), *listed(fields.get("fallbacks"))]
    if found := _IN_PATH.search(path):
        from urllib.parse import unquote

        names.append(unquote(found[1]))
    for entry in names:
        name = entry.get("model") if isinstance(entry, dict) else entry
        if isinstance(name, str) and _is_agent(name.lower()):
            yield name


def _is_agent(name: str) -> bool:
    parts = re.findall(r"[a-z0-9]+", name.replace("application-inference-profile", "").replace("prompt-router", ""))
    has_word = any(part in _AGENT_WORDS or part.startswith("agent") or part.endswith("agent") for part in parts)
    return has_word or any(part in name for part in _WITH_TOOLS)

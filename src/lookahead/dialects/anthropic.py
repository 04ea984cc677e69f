"""Anthropic's Messages, directly and on Vertex. The fields follow the `anthropic` package's `message_create_params`."""

from __future__ import annotations

from lookahead.dialects.dialect import Dialect, listed, objects, words

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Iterator

    from lookahead.dialects.dialect import Json

_HARMLESS = words("""
    anthropic_beta anthropic_version billing_policy cache_control compaction context_management diagnostics fallbacks
    inference_geo max_tokens messages metadata model output_config output_format service_tier speed stop_sequences
    stream system temperature thinking tool_choice tools top_k top_p
""")
_DATED_CLIENT_TOOLS = ("bash_2", "browser_toolset_2", "computer_2", "computer_toolset_2", "text_editor_2", "memory_2")
_CUSTOM_TOOL = words("""
    allowed_callers cache_control defer_loading description eager_input_streaming input_examples input_schema name
    parameters strict type
""")


def _tools(fields: Json) -> Iterator[object]:
    yield from listed(fields.get("tools"))
    for message in objects(fields.get("messages")):
        for block in objects(message.get("content")):
            if block.get("type") == "tool_addition":
                yield from (added["definition"] for added in objects([block.get("tool")]) if "definition" in added)


def _runs_in_script(tool: Json) -> bool:
    kind = tool.get("type")
    if kind is None:
        return "name" in tool and tool.keys() <= _CUSTOM_TOOL
    return kind == "custom" or str(kind).startswith(_DATED_CLIENT_TOOLS)


MESSAGES = Dialect(
    "Anthropic",
    ("/v1/messages", ":rawPredict", ":streamRawPredict"),
    _HARMLESS,
    words("container mcp_servers thread"),
    _tools,
    _runs_in_script,
    # Tokens that are read from the cache are left out, as they are from Anthropic's limits.
    usage={"input_tokens": "input", "cache_creation_input_tokens": "cached", "output_tokens": "output"},
    most_output=("max_tokens",),
    media=(b'"data"',),
    limit_headers=tuple(
        f"anthropic-ratelimit-{what}-{{}}" for what in ("requests", "tokens", "input-tokens", "output-tokens")
    ),
    counts_usage=True,
    counters=("/count_tokens", "/count-tokens:rawPredict"),
)
DIALECTS = (MESSAGES,)

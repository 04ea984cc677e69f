"""Gemini's generateContent and Interactions, directly and on Vertex. The fields follow the `google-genai` package.

The server takes each name in camel case or in snake case.
"""

from __future__ import annotations

from lookahead.dialects.dialect import Dialect, is_set, listed, words

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Iterator

    from lookahead.dialects.dialect import Json

_GENERATE = words("""
    content contents embedContentConfig generationConfig generation_config labels model modelArmorConfig outputConfig
    outputDimensionality requests safetySettings safety_settings serviceTier service_tier systemInstruction
    system_instruction taskType task_type title toolConfig tool_config tools continuationToken continuation_token
""")
_INTERACT = words("""
    cache_control generation_config input labels model response_format response_mime_type response_modalities
    safety_settings service_tier stream system_instruction tools
""")
_CLIENT_TOOLS = words("functionDeclarations function_declarations computerUse computer_use")


def _tools(fields: Json) -> Iterator[object]:
    return iter(listed(fields.get("tools")))


def _holds_only_functions(tool: Json) -> bool:
    """One `Tool` can hold several kinds at once."""
    return all(kind in _CLIENT_TOOLS or not is_set(value) for kind, value in tool.items())


GENERATE = Dialect(
    "Gemini",
    (":generateContent", ":streamGenerateContent", ":embedContent", ":batchEmbedContents"),
    _GENERATE,
    words("cachedContent cached_content"),  # A cache can hold tools.
    _tools,
    _holds_only_functions,
    usage={
        "promptTokenCount": "input",
        "candidatesTokenCount": "output",
        "thoughtsTokenCount": "thought",
        "totalTokenCount": "total",
    },
    most_output=("maxOutputTokens", "max_output_tokens"),
    media=(b'"data"',),
    agents=(("/reasoningEngines/", ":query"), ("/reasoningEngines/", ":streamQuery")),
    counters=(":countTokens", ":computeTokens"),
)
INTERACTIONS = GENERATE._replace(
    name="Gemini Interactions",
    endings=("/interactions",),
    within="/v1beta",
    harmless=_INTERACT,
    stateful=words("agent agent_config background previous_interaction_id store webhook_config"),
    runs_in_script=lambda tool: tool.get("type") in ("function", "computer_use"),
    usage={
        "total_input_tokens": "input",
        "total_output_tokens": "output",
        "total_thought_tokens": "thought",
        "total_tokens": "total",
    },
    stores=True,
    has_status=True,
    failed=lambda event: any(
        isinstance(each, dict) and each.get("status") == "failed" for each in (event, event.get("interaction"))
    ),
)
DIALECTS = GENERATE, INTERACTIONS

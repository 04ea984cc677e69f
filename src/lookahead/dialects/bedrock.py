"""Amazon Bedrock's Converse and InvokeModel. The fields follow botocore's model of `bedrock-runtime`.

InvokeModel passes on the model's own body, so it takes the fields and tools of the other dialects too.
"""

from __future__ import annotations

from lookahead.dialects import anthropic, openai
from lookahead.dialects.dialect import Dialect, listed, objects, words

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Iterator

    from lookahead.dialects.dialect import Json

EVENT_STREAM = "application/vnd.amazon.eventstream"

_CONVERSE = words("""
    additionalModelRequestFields additionalModelResponseFieldPaths guardrailConfig inferenceConfig messages
    outputConfig performanceConfig projectIdentifier requestMetadata serviceTier system toolConfig
""")
_NATIVE = words("""
    amazon-bedrock-guardrailConfig chat_history embeddingConfig embeddingTypes embedding_types images inputImage
    inputText message normalize preamble schemaVersion textGenerationConfig texts
""")


def _tools(fields: Json) -> Iterator[object]:
    for config in objects([fields.get("toolConfig")]):
        yield from listed(config.get("tools"))
    for extra in objects([fields.get("additionalModelRequestFields")]):  # These go to the model's own API.
        yield from listed(extra.get("tools"))
        yield from ({"type": name} for name in extra if name in anthropic.MESSAGES.stateful)
    for message in objects(fields.get("messages")):
        yield from (
            block for block in objects(message.get("content")) if "systemTool" in str(block.get("toolAddition"))
        )
    yield from anthropic.MESSAGES.tools(fields)


def _runs_in_script(tool: Json) -> bool:
    if tool.keys() <= {"toolSpec", "cachePoint"}:
        return True
    return anthropic.MESSAGES.runs_in_script(tool) or openai.CHAT.runs_in_script(tool)


def split_frames(data: bytes) -> tuple[list[tuple[bool, bytes]], bytes]:
    """Whether each whole frame of an event stream is an exception, with its text, and then the bytes that are left."""
    import base64

    frames, at = [], 0
    while len(data) - at >= (size := max(16, int.from_bytes(data[at : at + 4], "big"))):
        middle = at + 12 + int.from_bytes(data[at + 4 : at + 8], "big")
        headers, payload = data[at + 12 : middle], data[middle : at + size - 4]
        at += size
        if b":exception-type" in headers or b":error-code" in headers:
            frames.append((True, headers + payload))
            continue
        if payload.startswith(b'{"bytes"'):  # InvokeModel wraps each of the model's own events.
            payload = base64.b64decode(payload.split(b'"')[3] + b"==")
        frames.append((False, payload))
    return frames, data[at:]


CONVERSE = Dialect(
    "Bedrock Converse",
    ("/converse", "/converse-stream"),
    _CONVERSE,
    words("promptVariables"),  # The model's id then names a saved prompt, which may have tools.
    _tools,
    _runs_in_script,
    usage={"inputTokens": "input", "cacheWriteInputTokens": "cached", "outputTokens": "output", "totalTokens": "total"},
    most_output=("maxTokens",),
    media=(b'"bytes"',),
    within="/model/",
    agents=(("/agentAliases/", "/text"), ("/runtimes/", "/invocations")),
    counters=("/count-tokens",),
)
INVOKE = CONVERSE._replace(
    name="Bedrock InvokeModel",
    endings=("/invoke", "/invoke-with-response-stream"),
    harmless=_CONVERSE | _NATIVE | anthropic.MESSAGES.harmless | openai.CHAT.harmless,
    usage={
        "inputTokenCount": "input",
        "outputTokenCount": "output",
        "x-amzn-bedrock-input-token-count": "input",
        "x-amzn-bedrock-output-token-count": "output",
    },
    most_output=("max_gen_len", "maxTokenCount", "max_new_tokens"),
    media=(b'"inputImage"',),
)
DIALECTS = CONVERSE, INVOKE

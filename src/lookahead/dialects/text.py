"""The words in a model's answer or in its prompt, for a person to read. Nothing in a run depends on this."""

from __future__ import annotations

import json
from collections.abc import Iterator, Sequence
from contextlib import suppress

from lookahead.core.messages import Part
from lookahead.dialects import bedrock
from lookahead.dialects.dialect import listed, objects
from lookahead.dialects.reader import decoder

# Across the dialects, the fields that hold words or lead to them, in the order in which they are read.
_WORDS = "choices", "candidates", "output", "outputs", "message", "delta", "content_block", "content", "parts", "text"
_TOOL_USES = "tool_calls", "function", "functionCall", "toolUse"
_ARGUMENTS = "arguments", "partial_json", "args", "input"
_INSTRUCTIONS = "system", "instructions", "systemInstruction", "system_instruction"
_CONVERSATIONS = "messages", "contents", "input", "prompt"


def body_of(parts: Sequence[Part]) -> bytes:
    """Return a response's body, decompressed if that is possible. Bedrock's binary events become lines."""
    headers = {name.lower(): value.lower() for name, value in parts[0].head.headers} if parts[0].head else {}
    body = b"".join(part.data for part in parts)
    if decode := decoder(headers.get("content-encoding", "")):
        with suppress(Exception):  # Each decoder has errors of its own.
            body = decode(body)
    if headers.get("content-type", "").startswith(bedrock.EVENT_STREAM):
        with suppress(ValueError, IndexError):
            body = b"\n".join(payload for _, payload in bedrock.split_frames(body)[0])
    return body


def answer_in(body: bytes) -> str:
    """Return what a model wrote, with the tools that it asked for, or nothing if the body is of no known form."""
    with suppress(RecursionError):
        document = _parse(body)
        events = [_parse(line.removeprefix(b"data:")) for line in body.splitlines()] if document is None else document
        if len(choices := _by_choice(listed(events), is_stream=not isinstance(document, dict))) > 1:
            texts = ("".join(_words(pieces)).strip() for _, pieces in sorted(choices.items()))
            return "\n\n".join(f"[answer {number}] {text}" for number, text in enumerate(texts, 1))
        return "".join(_streamed(listed(events)) if document is None else _words(document)).strip()
    return ""


def prompt_in(body: bytes) -> str:
    """Return a request's messages, each after its role, or else the whole body."""
    document, said = _parse(body), []
    fields = document if isinstance(document, dict) else {}
    with suppress(RecursionError):
        for name in (*_INSTRUCTIONS, *_CONVERSATIONS):
            value, role = fields.get(name), "system" if name in _INSTRUCTIONS else name
            for message in filter(None, value if isinstance(value, list) else [value]):
                speaker = message.get("role", role) if isinstance(message, dict) else role
                said.append(f"{speaker}: {''.join(_words(message)).strip() or json.dumps(message, ensure_ascii=False)}")
    return "\n".join(said) or body.decode(errors="replace")


def _by_choice(events: list[object], is_stream: bool) -> dict[int, list[object]]:
    """Sort the pieces of the several answers that one request may ask for. A stream mixes them."""
    found: dict[int, list[object]] = {}
    for event in objects(events):
        for place, choice in enumerate(objects(event.get("choices") or event.get("candidates"))):
            index = choice.get("index")
            found.setdefault(index if is_stream and isinstance(index, int) else place, []).append(choice)
    return found


def _streamed(events: Sequence[object]) -> Iterator[str]:
    """OpenAI's Responses sends each piece several times, so its last event, which has all, is read if it has come."""
    found = [event for event in events if isinstance(event, dict)]
    if found and isinstance(whole := found[-1].get("response"), dict) and whole.get("output"):
        yield from _words(whole)
        return
    for event in found:
        if not str(event.get("type")).startswith("response.") or str(event["type"]).endswith(".delta"):
            yield from _words(event)


def _words(value: object) -> Iterator[str]:
    if isinstance(value, str):
        yield value
    elif isinstance(value, list):
        for item in value:
            yield from _words(item)
    elif isinstance(value, dict):
        if value.get("name") and any(field in value for field in _ARGUMENTS):
            yield f"\n[tool {value['name']}] "
        for arguments in filter(None, map(value.get, _ARGUMENTS)):
            yield arguments if isinstance(arguments, str) else json.dumps(arguments, ensure_ascii=False)
        for field in (*_WORDS, *_TOOL_USES):
            yield from _words(value.get(field))
        if isinstance(value.get("response"), str):  # Ollama's.
            yield value["response"]


def _parse(text: bytes) -> object:
    try:
        return json.loads(text)
    except (ValueError, RecursionError):
        return None

"""A model's answer as OpenAI's chat and Responses APIs and Anthropic's messages API put it on the wire."""

from __future__ import annotations

import os
from typing import Any, NamedTuple, Protocol

import msgspec

from lookahead.sim.text import pieces

Json = dict[str, Any]
_THOUGHT = "hmm "


class Usage(NamedTuple):
    prompt: int
    completion: int
    cache_read: int = 0
    cache_written: int = 0
    thought: int = 0  # Those of the completion's tokens that come before the answer, as reasoning.


class Dialect(Protocol):
    def whole(self, asked: Json, texts: list[str], usage: Usage) -> Json: ...

    def stream(self, asked: Json, texts: list[str], usage: Usage, chunks: int) -> list[bytes]:
        """Server-sent events, in the batches in which they are to be written."""

    def error(self, status: int, message: str) -> Json: ...


def texts_of(asked: Json) -> list[str]:
    """The text of each message in a request of either dialect."""
    contents = [asked.get("system"), *(message.get("content") for message in asked["messages"])]
    return [
        content if isinstance(content, str) else "\n".join(block.get("text") or str(block) for block in content)
        for content in contents
        if content is not None
    ]


def _error_type(status: int) -> str:
    if status == 529:
        return "overloaded_error"
    return "rate_limit_error" if status == 429 else "api_error" if status >= 500 else "invalid_request_error"


def _data(value: Json) -> bytes:
    return b"data: %b\n\n" % msgspec.json.encode(value)


def _event(kind: str, **fields: Any) -> bytes:
    return b"event: %b\n%b" % (kind.encode(), _data({"type": kind, **fields}))


class OpenAI:
    def whole(self, asked: Json, texts: list[str], usage: Usage) -> Json:
        thought = {"reasoning_content": _THOUGHT * usage.thought} if usage.thought else {}
        choices = [
            {"index": index, "message": {"role": "assistant", "content": text, **thought}, "finish_reason": "stop"}
            for index, text in enumerate(texts)
        ]
        return self._envelope(asked, "chat.completion", choices=choices, usage=self._usage(usage))

    def stream(self, asked: Json, texts: list[str], usage: Usage, chunks: int) -> list[bytes]:
        def chunk(**fields: Any) -> bytes:
            return _data(self._envelope(asked, "chat.completion.chunk", **fields))

        def choice(index: int, finish_reason: str | None = None, **delta: str) -> bytes:
            return chunk(choices=[{"index": index, "delta": delta, "finish_reason": finish_reason}])

        batches = [choice(0, reasoning_content=_THOUGHT)] * usage.thought
        for index, text in enumerate(texts):
            own = [choice(index, content=piece) for piece in pieces(text, chunks)]
            own[0] = choice(index, role="assistant", content="") + own[0]
            own[-1] += choice(index, "stop")
            batches += own
        if (asked.get("stream_options") or {}).get("include_usage"):
            batches[-1] += chunk(choices=[], usage=self._usage(usage))
        batches[-1] += b"data: [DONE]\n\n"
        return batches

    def error(self, status: int, message: str) -> Json:
        return {"error": {"message": message, "type": _error_type(status), "param": None, "code": None}}

    def _envelope(self, asked: Json, kind: str, **fields: Any) -> Json:
        return {"id": "chatcmpl-sim", "object": kind, "created": 0, "model": asked.get("model", "sim"), **fields}

    def _usage(self, usage: Usage) -> Json:
        return {
            "prompt_tokens": usage.prompt,
            "completion_tokens": usage.completion,
            "total_tokens": usage.prompt + usage.completion,
            "prompt_tokens_details": {"cached_tokens": usage.cache_read},
        }


class Responses(OpenAI):
    """One answer of the Responses API. Its request is read as a chat, which the answer that it follows begins."""

    def __init__(self, stored: dict[str, list[Json]]) -> None:
        """`stored` has the conversation that each stored answer ends, by its id."""
        self._stored, self._id = stored, f"resp_{os.urandom(16).hex()}"
        self._turns: list[Json] = []

    def as_chat(self, asked: Json) -> Json:
        given, parent = asked["input"], asked.get("previous_response_id")
        self._turns = [*self._stored[parent]] if parent else []
        self._turns += [{"content": given}] if isinstance(given, str) else given
        return asked | {"system": asked.get("instructions"), "messages": self._turns}

    def whole(self, asked: Json, texts: list[str], usage: Usage) -> Json:
        if asked.get("store", True):
            self._stored[self._id] = [*self._turns, {"content": texts[0]}]
        content = [{"type": "output_text", "text": texts[0], "annotations": []}]
        message = {"type": "message", "id": "msg_sim", "role": "assistant", "status": "completed", "content": content}
        tokens = {"input_tokens": usage.prompt, "output_tokens": usage.completion}
        return {
            "id": self._id,
            "object": "response",
            "created_at": 0,
            "model": asked.get("model", "sim"),
            "status": "completed",
            "output": [message],
            "usage": tokens | {"total_tokens": usage.prompt + usage.completion},
        }

    def stream(self, asked: Json, texts: list[str], usage: Usage, chunks: int) -> list[bytes]:
        whole, place = self.whole(asked, texts, usage), {"item_id": "msg_sim", "output_index": 0, "content_index": 0}
        batches = [_event("response.output_text.delta", delta=piece, **place) for piece in pieces(texts[0], chunks)]
        batches[0] = _event("response.created", response=whole | {"status": "in_progress", "output": []}) + batches[0]
        batches[-1] += _event("response.completed", response=whole)
        return batches


class Anthropic:
    def whole(self, asked: Json, texts: list[str], usage: Usage) -> Json:
        return {
            "id": "msg_sim",
            "type": "message",
            "role": "assistant",
            "model": asked.get("model", "sim"),
            "content": [{"type": "text", "text": text} for text in texts],
            "stop_reason": "end_turn" if texts else None,
            "stop_sequence": None,
            "usage": {
                "input_tokens": usage.prompt - usage.cache_read - usage.cache_written,
                "cache_read_input_tokens": usage.cache_read,
                "cache_creation_input_tokens": usage.cache_written,
                "output_tokens": usage.completion,
            },
        }

    def stream(self, asked: Json, texts: list[str], usage: Usage, chunks: int) -> list[bytes]:
        batches = [
            _event("content_block_delta", index=0, delta={"type": "text_delta", "text": piece})
            for piece in pieces(texts[0], chunks)
        ]
        batches[0] = (
            _event("message_start", message=self.whole(asked, [], usage._replace(completion=0)))
            + _event("content_block_start", index=0, content_block={"type": "text", "text": ""})
            + batches[0]
        )
        stop = {"stop_reason": "end_turn", "stop_sequence": None}
        batches[-1] += (
            _event("content_block_stop", index=0)
            + _event("message_delta", delta=stop, usage={"output_tokens": usage.completion})
            + _event("message_stop")
        )
        return batches

    def error(self, status: int, message: str) -> Json:
        return {"type": "error", "error": {"type": _error_type(status), "message": message}}

"""Makes up a model's answer from its request alone, for when the script has had none like it. No I/O.

The two versions differ as much as they can, so that a script which heeds its answers makes different requests next. The
*bare* one has a word that means nothing. The other repeats the prompt, and so has every label, tag and word of
command that the script could look for. If the prompt offers a choice of labels, it takes each of those in turn.
"""

from __future__ import annotations

import json
import re
from collections.abc import Iterator
from itertools import islice
from typing import Any

from lookahead.core.messages import Head, Part, Request
from lookahead.shadow.processes.protocol import MADE_UP

_QUOTED = 2000  # Characters from each end of a long text.
_DEEPEST, _MOST_VALUES = 6, 2000  # Of what is made from a schema, which may refer to itself.
_DIMENSIONS, _MOST_NUMBERS = 1536, 1 << 18
_CHOICE = re.compile(r"""(?i)\b(yes|true)(?: or |/)(no|false)\b|["'`](\w+)["'`],? or ["'`](\w+)["'`]""")
_JSON_BEGINS = re.compile(r'(?:\[\s*)?\{\s*"|\[\s*"')


class Invention:
    """One made-up answer. `turn` keeps it apart from the others, which a script might drop as repeats."""

    def __init__(self, request: Request, is_bare: bool, turn: int) -> None:
        self._request, self._is_bare, self._turn = request, is_bare, turn
        self._word = f"{MADE_UP}-{turn}" if is_bare else f"Another {MADE_UP} text."
        self._values = 0
        self.is_plausible = True  # False if the prompt asks for JSON of a form that is not known.

    def parts(self) -> tuple[Part, ...] | None:
        """Return the response, or None if the request is of no known form."""
        try:
            fields = json.loads(self._request.body)
            answer = self._answer(self._request.url.partition("?")[0].rstrip("/"), fields)
            data, kind = json.dumps(answer).encode(), "application/json"
            if fields.get("stream"):
                answer["choices"][0]["delta"] = answer["choices"][0].pop("message")
                chunk = json.dumps(answer | {"object": "chat.completion.chunk"})
                data, kind = f"data: {chunk}\n\ndata: [DONE]\n\n".encode(), "text/event-stream"
        except (ValueError, LookupError, TypeError, AttributeError, RecursionError):
            return None
        head = Head(200, "OK", (("Content-Type", kind), ("Content-Length", str(len(data)))))
        return (Part("", 0, data, True, head),)

    def _answer(self, path: str, fields: dict[str, Any]) -> dict[str, Any]:
        tokens = 1 if self._is_bare else len(self._request.body) + _QUOTED  # A script may stop at a budget.
        usage = {f"{kind}_tokens": tokens for kind in ("prompt", "completion", "input", "output", "total")}
        about = {"id": MADE_UP, "created": 1, "model": fields.get("model"), "usage": usage}
        if path.endswith("/embeddings"):
            return about | {"object": "list", "data": self._vectors(fields)}
        tool, message = _forced_tool(fields), dict[str, Any](role="assistant", content=self._text(fields))
        if path.endswith("/chat/completions"):
            if tool:
                function = {"name": tool["name"], "arguments": json.dumps(self._value(tool["parameters"]))}
                message |= {"content": None, "tool_calls": [{"id": MADE_UP, "type": "function", "function": function}]}
            choice = {"index": 0, "message": message, "finish_reason": "tool_calls" if tool else "stop"}
            return about | {"object": "chat.completion", "choices": [choice]}
        if path.endswith("/messages"):
            block = {"type": "text", "text": message["content"]}
            if tool:
                arguments = self._value(tool["input_schema"])
                block = {"type": "tool_use", "id": MADE_UP, "name": tool["name"], "input": arguments}
            ending = "tool_use" if tool else "end_turn"
            return about | message | {"type": "message", "content": [block], "stop_reason": ending}
        if path.endswith(":generateContent"):
            content = {"role": "model", "parts": [{"text": message["content"]}]}
            return {"candidates": [{"content": content, "finishReason": "STOP"}]}
        if path.endswith(("/api/chat", "/api/generate")):
            return {"model": fields["model"], "message": message, "response": message["content"], "done": True}
        raise LookupError(path)

    def _vectors(self, fields: dict[str, Any]) -> list[dict[str, Any]]:
        texts, size = fields["input"], fields.get("dimensions") or _DIMENSIONS
        count = 1 if isinstance(texts, str) or isinstance(texts[0], int) else len(texts)
        if count * size > _MOST_NUMBERS:
            raise ValueError("too many numbers")
        vector = [1.0] + [0.0] * (size - 1) if self._is_bare else [-0.5] * size
        return [{"object": "embedding", "index": n, "embedding": vector} for n in range(count)]

    def _text(self, fields: dict[str, Any]) -> str:
        """Follow the request's schema, or else the prompt's first example of JSON."""
        if schema := (fields.get("response_format") or {}).get("json_schema"):
            return json.dumps(self._value(schema["schema"]))
        prompt = "\n".join(islice(_prose(fields), 16))
        if "json" in prompt.lower():
            for found in islice(_JSON_BEGINS.finditer(prompt), 16):
                try:
                    return json.dumps(self._like(json.JSONDecoder().raw_decode(prompt, found.start())[0]))
                except ValueError:
                    continue
            self.is_plausible = False
            return json.dumps({self._word: self._word})
        labels = [label for choice in _CHOICE.findall(prompt)[-1:] for label in choice if label]
        texts = [*labels, f"{prompt}\n{self._word}"]
        return self._word if self._is_bare else texts[self._turn % len(texts)]

    def _like(self, example: Any) -> Any:
        self.is_plausible = False  # The example may be data, and not the form of the answer.
        if isinstance(example, dict):
            return {name: self._like(value) for name, value in example.items()}
        if isinstance(example, list):
            return [self._like(value) for value in example]
        return self._value({"type": {str: "string", bool: "boolean"}.get(type(example), "number")})

    def _value(self, schema: dict[str, Any], root: dict[str, Any] | None = None, depth: int = 0) -> Any:
        """Return a value that fits a JSON schema."""
        root, which = root or schema, 0 if self._is_bare else -1
        self._values += 1
        if self._values > _MOST_VALUES:
            raise ValueError("too many values")
        if "$ref" in schema:
            target = root
            for name in schema["$ref"].split("/")[1:]:
                target = target[name]
            return self._value(target, root, depth)
        if options := schema.get("anyOf") or schema.get("oneOf") or schema.get("allOf"):
            return self._value(options[which], root, depth)
        if "enum" in schema or "const" in schema:
            return schema.get("enum", [schema.get("const")])[which]
        kind = schema.get("type", "object" if "properties" in schema else "string")
        match kind[which] if isinstance(kind, list) else kind:
            case "object":
                members = schema.get("properties", {}).items() if depth < _DEEPEST else ()
                return {name: self._value(member, root, depth + 1) for name, member in members}
            case "array":
                return [self._value(schema.get("items", {}), root, depth + 1)] if depth + 1 < _DEEPEST else []
            case "integer" | "number":
                return schema.get("minimum", 1) if self._is_bare else schema.get("maximum", 100)
            case "boolean":
                return not self._is_bare
            case "null":
                return None
        return self._word


def _forced_tool(fields: dict[str, Any]) -> dict[str, Any] | None:
    """Return the tool that the model has to call, if there is one."""
    choice = fields.get("tool_choice") or "auto"
    choice = {"type": choice} if isinstance(choice, str) else choice
    if choice["type"] in ("auto", "none"):
        return None
    tools: list[dict[str, Any]] = [tool.get("function", tool) for tool in fields["tools"]]
    return next((tool for tool in tools if tool["name"] == choice.get("function", choice).get("name")), tools[0])


def _prose(value: object) -> Iterator[str]:
    if isinstance(value, str) and " " in value:
        yield value if len(value) < 2 * _QUOTED else f"{value[:_QUOTED]} {value[-_QUOTED:]}"
    elif isinstance(value, dict | list):
        for member in value.values() if isinstance(value, dict) else value:
            yield from _prose(member)

"""How many tokens a model request counts for, as far as its bytes tell before it is sent."""

from __future__ import annotations

import json
import re
from typing import NamedTuple
from urllib.parse import unquote

from lookahead.dialects import _fields, known
from lookahead.dialects.dialect import objects

_USUAL_OUTPUT = 256
_LONG_THOUGHT = 32_000  # What a model that reasons is taken to be allowed, if its request sets no limit.
_IMAGE_TOKENS = 1600  # Providers scale an image down to about this many or fewer, whatever its bytes.
_MEDIA_BYTES_A_TOKEN = 250  # Long documents and recordings count for more than one image.
_LEAST_MEDIA = 512
_MOST_CHOICES = 10_000  # No server takes more, and sums of tokens have to stay exact as floats.

_MOST_OUTPUT = {name for each in known() for name in each.most_output}
_MEDIA_MARKS = {mark for each in known() for mark in each.media}
_BASE64 = re.compile(rb'[\s:\[,"]{0,16}([\w+/=\\-]{%d,})' % _LEAST_MEDIA)
_MODEL_IN_PATH = re.compile(
    r"/(?:deployments|models?|endpoints|tunedModels)/"
    r"(?!(?:v1/)?(?:(?:chat/)?completions|(?:images/)?embeddings|responses|messages)/?(?:\?|$))"  # These name none.
    r"([^/?]+?)(?::[a-z][A-Za-z]+)?(?:[/?]|$)"
)
_CHOICES = "n", "best_of", "candidateCount", "candidate_count"
_SETTINGS = "generationConfig", "generation_config", "additionalModelRequestFields", "chat_template_kwargs"
_LIMITS = *_SETTINGS, "inferenceConfig", "textGenerationConfig", "options", "parameters", "sampling_params", "input"
_REASONING = re.compile(r"(enable_)?(reasoning|think)")  # The start of a field's name.
_OFF = None, False, 0, "none", "minimal", "disabled"
_REASONS_UNASKED = re.compile(r"(?i)\b(o[1-9]|r1|qwq|gpt-([5-9]|oss)|gemini-(2\.5|[3-9])|grok-[4-9])\b|reason|think")


class Size(NamedTuple):
    text_bytes: int
    media_tokens: int
    most_output: int | None  # For each of the `choices`.
    choices: int = 1
    may_reason: bool = False
    model: str = ""

    @property
    def prompt(self) -> int:
        """The likeliest count for the prompt. English has about four bytes to a token."""
        return self.text_bytes // 4 + self.media_tokens

    @property
    def likely(self) -> int:
        """The likeliest bill."""
        return self.prompt + min(self.choices * _USUAL_OUTPUT, self.longest_answer)

    @property
    def longest_answer(self) -> int:
        """The tokens that the request lets the model write, with its reasoning and all its choices."""
        if self.most_output is None:
            return self.choices * (_LONG_THOUGHT if self.may_reason else _USUAL_OUTPUT)
        return self.choices * self.most_output

    @property
    def least(self) -> int:
        """What a server that goes by the request alone may count against its limit, whatever usage it states."""
        return self.text_bytes // 3 + self.choices * (self.most_output or 0)

    @property
    def most(self) -> int:
        """What to set aside under a limit. Too high an estimate costs time, and too low a one costs a refusal."""
        return self.least + self.media_tokens + (0 if self.most_output else self.choices * _USUAL_OUTPUT)


def size_of(body: bytes, url: str = "") -> Size:
    fields = _fields(body) or {}
    if fields and b"\\u" in body:  # Some clients write each letter that is not ASCII as an escape of 6 or 12 bytes.
        body = json.dumps(fields, ensure_ascii=False, separators=(",", ":")).encode(errors="replace")
    media: dict[int, int] = {}  # The length of each file, by where it starts.
    for mark in _MEDIA_MARKS if _may_hold_media(body) else ():
        at = 0
        while (at := body.find(mark, at)) >= 0:
            at += len(mark)
            while found := _BASE64.match(body, at):  # One mark can stand before a list of files.
                media[found.start(1)], at = len(found[1]), found.end()
    tokens = sum(max(_IMAGE_TOKENS, length // _MEDIA_BYTES_A_TOKEN) for length in media.values())
    settings = {name: value for each in objects([fields, *map(fields.get, _SETTINGS)]) for name, value in each.items()}
    limits = [each.get(name) for each in objects([fields, *map(fields.get, _LIMITS)]) for name in _MOST_OUTPUT]
    most = max((count for count in limits if type(count) is int and 0 <= count < 10**9), default=None)
    choices = max([1, *(min(count, _MOST_CHOICES) for count in map(settings.get, _CHOICES) if type(count) is int)])
    model = unquote(in_path[1]) if (in_path := _MODEL_IN_PATH.search(url)) else str(fields.get("model", ""))
    asked = [_is_on(value) for name, value in settings.items() if _REASONING.match(name) and value is not None]
    may_reason = any(asked) if asked else _REASONS_UNASKED.search(model) is not None
    return Size(len(body) - sum(media.values()), tokens, most, choices, may_reason, model)


def _may_hold_media(body: bytes) -> bool:
    """Rule out prose cheaply. A file is long enough to fill one of these windows, and has no space in it."""
    width = _LEAST_MEDIA // 2
    return any(body.find(b" ", start, start + width) < 0 for start in range(0, len(body) - width + 1, width))


def _is_on(setting: object) -> bool:
    """Tell whether a setting such as `"high"`, `{"type": "disabled"}` or `{"thinkingBudget": 0}` allows reasoning."""
    if not isinstance(setting, dict):
        return setting not in _OFF
    switches = "type", "effort", "enabled", "thinkingBudget", "thinking_budget"
    return all(setting[name] not in _OFF for name in switches if setting.get(name) is not None)

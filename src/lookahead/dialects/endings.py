"""Decides whether an answer's body says that it is a whole success.

Only the endings that are known to be successes are listed. One that is invented tomorrow therefore costs a second
request, and never passes half an answer off as a whole one. An ending counts as a success if the request alone brought
it about, as with a limit on tokens or a content filter, so that the server's load had no part in it.
"""

from __future__ import annotations

import json
import re
from typing import Any

from lookahead.dialects.dialect import objects, words
from lookahead.dialects.errors import Cause, cause_of

_SUCCESSES = words("""
    stop length tool_calls function_call content_filter eos eos_token stop_sequence model_length complete tool_call
    end_turn max_tokens tool_use pause_turn refusal compaction model_context_window_exceeded
    guardrail_intervened content_filtered finish max_output_tokens
    safety recitation blocklist prohibited_content spii image_safety model_armor
    image_prohibited_content image_recitation language sensitive repetition
    normal finished end endoftext stop_criteria_met max_length token_limit
""")
_NOT_YET = words("null none not_finished finish_reason_unspecified")  # Some servers put these in each chunk.
# These are no successes, since another try may well fare better. But they say nothing of the server's load.
_MODELS_SLIPS = words("""
    malformed_function_call malformed_model_output malformed_response malformed_tool_use missing_thought_signature
    no_image too_many_tool_calls unexpected_tool_call
""")
_OVERLOADS = words("abort insufficient_system_resource server_timeout")  # These also tell guesses to ease off.
_FINAL_STATUSES = words("completed incomplete requires_action")
_REASON_FIELDS = b'"finish_r', b'"finishR', b'"stop_r', b'"stopR', b'"done_r', b'"completionR'
_REASON = re.compile(rb'eason"\s*:\s*"([^"]+)"')  # It begins with plain letters, which makes the search fast.
_WHY_INCOMPLETE = re.compile(rb'"incomplete_details"\s*:\s*\{\s*"reason"\s*:\s*"([^"]+)"')
_ANSWER_FIELDS = "candidates", "choices", "content", "data", "output"
_STATUS_FIELDS = "code", "status", "status_code", "statusCode"
_ERROR_STATUS = re.compile(r"(?i)429|50[0-4]|529|error|fail|over_\w*limit")
_ERROR_NAME = re.compile(r"(?i)(is_?|has_?)?err(or|no|code|$)")
_WRAPPERS = "meta", "response", "result"
_REMARKS = words("code detail details id message msg object reason request_id requestId status status_code type")
_NO_REASON = re.compile(rb'"(?:finish_reason"\s*:\s*null|done"\s*:\s*false)')
_LAST_EVENT = re.compile(
    rb'data: ?\[DONE\]|"(?:message_stop|response\.completed|response\.incomplete|interaction\.completed?)"'
    rb'|"done"\s*:\s*true|"amazon-bedrock-invocationMetrics"'
)


class Ending:
    """Give `read` the text of one model answer, in pieces that each end with a whole event."""

    def __init__(self, has_status: bool) -> None:
        """`has_status` says that this API states how an answer stands in a field named `status`."""
        self._has_status = has_status
        self._reasons: set[str] = set()
        self._status = ""  # The last that the answer has stated for itself.
        self._is_like_openai = False
        self._last = b""

    def read(self, text: bytes, is_stream: bool) -> None:
        # vLLM gives a `finish_reason`, and beside it the stop word that matched under the name `stop_reason`.
        self._is_like_openai = self._is_like_openai or b'"finish_reason"' in text
        for found in _REASON.finditer(text):
            name = text[max(0, found.start() - 16) : found.start()]
            if name.endswith(_REASON_FIELDS) and not (self._is_like_openai and name.endswith(b'"stop_r')):
                self._reasons |= {found[1].decode(errors="replace").lower()} - _NOT_YET
        if self._has_status:
            self._reasons.update(reason.decode(errors="replace") for reason in _WHY_INCOMPLETE.findall(text))
            for event in text.splitlines() if is_stream else [text]:
                self._status = _status_of(event) or self._status
        if text.strip():
            self._last = (self._last[-256:] if is_stream else b"") + text

    @property
    def tells_of_overload(self) -> bool:
        return not self._reasons.isdisjoint(_OVERLOADS)

    @property
    def is_clean(self) -> bool:
        """Whether each ending that it has stated is a success."""
        return self._reasons <= _SUCCESSES

    @property
    def is_models_slip(self) -> bool:
        """Whether it has failed only because of what the model wrote."""
        return not self.is_clean and self._reasons <= _SUCCESSES | _MODELS_SLIPS

    @property
    def is_stated(self) -> bool:
        """Whether the answer has said anything of how it stands."""
        return bool(self._reasons or self._status)

    def is_complete(self, is_stream: bool) -> bool:
        """Whether an answer on a known route has come to its end. A server may close a body cleanly before that."""
        if self._status and self._status not in _FINAL_STATUSES:
            return False
        if self._status == "incomplete" and not self._reasons:
            return False
        if is_stream:
            # An item of a stream can be completed before its answer is, so a status alone is no end.
            return bool(self._reasons or _LAST_EVENT.search(self._last))
        return self._last.rstrip().endswith((b"}", b"]")) and bool(self._reasons or not _NO_REASON.search(self._last))


def is_complaint(body: bytes, is_model: bool) -> bool:
    """Whether a document is an error that came with the status of a success, as from GraphQL, Slack or a proxy.

    `is_model` says that it came from a known route of a model, where an empty answer or a bare remark is an error too.
    """
    document = _parsed(body)
    items = list(objects(document if isinstance(document, list) else [document]))  # A batch has an answer for each.
    if any(map(_reports_error, [*items, *objects([item.get(name) for item in items for name in _WRAPPERS])])):
        return True
    fields = document if isinstance(document, dict) else {}
    if not (is_model and fields):
        return False
    answers = [fields[name] for name in _ANSWER_FIELDS if name in fields]
    return not any(answers) if answers else fields.keys() <= _REMARKS


def _reports_error(fields: dict[str, Any]) -> bool:
    if fields.get("ok") is False or fields.get("success") is False or cause_of(fields) is Cause.RATE:
        return True
    if any(value and value != "0" for name, value in fields.items() if _ERROR_NAME.match(name)):
        return True
    return any(_ERROR_STATUS.fullmatch(str(fields[name])) for name in _STATUS_FIELDS if name in fields)


def _status_of(event: bytes) -> str:
    """Return the status of the answer itself. Its items, its metadata and a tool's arguments may each have one too."""
    fields = _object_in(event.removeprefix(b"data:")) if b'"status"' in event else {}
    answers = objects([fields.get("response"), fields.get("interaction"), fields])
    return next((answer["status"] for answer in answers if isinstance(answer.get("status"), str)), "")


def _object_in(text: bytes) -> dict[str, Any]:
    return fields if isinstance(fields := _parsed(text), dict) else {}


def _parsed(text: bytes) -> object:
    try:
        return json.loads(text)
    except (ValueError, RecursionError):
        return None

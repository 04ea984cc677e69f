"""Decides whether an answer's body says that it is a whole success.

Only the endings that are known to be successes are listed. One that is invented tomorrow therefore costs a second
request, and never passes half an answer off as a whole one. An ending counts as a success if the request alone brought
it about, as with a limit on tokens or a content filter, so that the server's load had no part in it.
"""

from __future__ import annotations

import re
from typing import Any

from lookahead.dialects.dialect import listed, objects, words
from lookahead.dialects.errors import Cause, cause_of
from lookahead.dialects.events import parsed

_SUCCESSES = words("""
    stop length tool_calls function_call content_filter eos eos_token stop_sequence model_length complete tool_call
    end_turn max_tokens tool_use pause_turn refusal compaction model_context_window_exceeded
    guardrail_intervened content_filtered finish max_output_tokens
    safety recitation blocklist prohibited_content spii image_safety model_armor
    image_prohibited_content image_recitation language sensitive repetition
    normal finished end endoftext stop_criteria_met max_length token_limit
    continuation escalation jailbreak max_messages steered load unload
""")
# Some servers put these in each chunk.
_NOT_YET = words("null none not_finished finish_reason_unspecified blocked_reason_unspecified")
# These are no successes, since another try may well fare better. But they say nothing of the server's load.
_MODELS_SLIPS = words("""
    malformed_function_call malformed_model_output malformed_response malformed_tool_use missing_thought_signature
    no_image too_many_tool_calls unexpected_tool_call schema_enforcement_failed reasoning_deadline_exceeded
    other image_other pup_limited_disabled
""")
_OVERLOADS = words("abort insufficient_system_resource server_timeout")  # These also tell guesses to ease off.
_FINAL_STATUSES = words("completed incomplete requires_action")
_REASON_FIELDS = words("finish_reason finishReason stop_reason stopReason done_reason completionReason blockReason")
# These hold what the model or its caller wrote. Any other may be a proxy's wrapper, whose failure must not be missed.
_CONTENTS = words("""
    annotations args arguments content function_call input json logprobs metadata parsed parts text tool_calls tools
""")
_ANSWER_FIELDS = "candidates", "choices", "content", "data", "output"
_STATUS_FIELDS = "code", "status", "status_code", "statusCode"
_ERROR_STATUS = re.compile(r"(?i)429|50[0-4]|529|error|fail|over_\w*limit")
_ERROR_NAME = re.compile(r"(?i)(is_?|has_?)?err(or|no|code|$)")
_WRAPPERS = "meta", "response", "result"
_REMARKS = words("code detail details id message msg object reason request_id requestId status status_code type")
_LAST_EVENTS = words(
    "[DONE] message_stop response.completed response.incomplete interaction.complete interaction.completed"
)


class Ending:
    """Give `read` each event of one model answer."""

    def __init__(self, has_status: bool) -> None:
        """`has_status` says that this API states how an answer stands in a field named `status`."""
        self._has_status = has_status
        self._reasons: set[str] = set()
        self._status = ""  # The last that the answer has stated for itself.
        self._has_event = self._has_last_event = self._was_unfinished = False

    def read(self, event: dict[str, Any]) -> None:
        todo = [event]
        for fields in todo:
            # vLLM gives a `finish_reason`, and beside it the stop word that matched under the name `stop_reason`.
            for name in ["finish_reason"] if "finish_reason" in fields else _REASON_FIELDS & fields.keys():
                self._note(fields[name])
            self._was_unfinished |= fields.get("finish_reason", "") is None
            for name, value in fields.items():
                if isinstance(value, (dict, list)) and name not in _CONTENTS:
                    todo += objects(listed(value))
        if self._has_status:  # The answer's items, its metadata and a tool's arguments may each have one too.
            for answer in objects([event, event.get("interaction"), event.get("response")]):
                self._status = answer["status"] if isinstance(answer.get("status"), str) else self._status
                for details in objects([answer.get("incomplete_details")]):
                    self._note(details.get("reason"))
        self._has_event = True
        self._was_unfinished |= event.get("done") is False
        self._has_last_event |= event.get("done") is True or "amazon-bedrock-invocationMetrics" in event
        self._has_last_event |= str(event.get("type", event.get("event_type"))) in _LAST_EVENTS

    def _note(self, reason: object) -> None:
        if isinstance(reason, str) and reason and reason.lower() not in _NOT_YET:
            self._reasons.add(reason.lower())

    @property
    def is_pending(self) -> bool:
        return self._status in ("queued", "in_progress")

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
            return bool(self._reasons or self._has_last_event)
        return self._has_event and bool(self._reasons or not self._was_unfinished)


def is_complaint(body: bytes, is_model: bool) -> bool:
    """Whether a document is an error that came with the status of a success, as from GraphQL, Slack or a proxy.

    `is_model` says that it came from a known route of a model, where an empty answer or a bare remark is an error too.
    """
    document = parsed(body)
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

"""Decides whether an answer's body says that it is a whole success.

Only the endings that are known to be successes are listed. One that is invented tomorrow therefore costs a second
request, and never passes half an answer off as a whole one. An ending counts as a success if the request alone brought
it about, as with a limit on tokens or a content filter, so that the server's load had no part in it.
"""

from __future__ import annotations

import json
import re

from lookahead.dialects.dialect import words

_SUCCESSES = words("""
    stop length tool_calls function_call content_filter eos eos_token stop_sequence model_length complete tool_call
    end_turn max_tokens tool_use pause_turn refusal compaction model_context_window_exceeded
    guardrail_intervened content_filtered finish max_output_tokens
    safety recitation blocklist prohibited_content spii image_safety model_armor
""")
_OVERLOADS = words("abort insufficient_system_resource server_timeout")  # These also tell guesses to ease off.
_FINAL_STATUSES = frozenset({b"completed", b"incomplete", b"requires_action"})
_REASON_FIELDS = b'"finish_r', b'"finishR', b'"stop_r', b'"stopR', b'"done_r', b'"completionR'
_REASON = re.compile(rb'eason"\s*:\s*"([^"]+)"')  # It begins with plain letters, which makes the search fast.
_WHY_INCOMPLETE = re.compile(rb'"incomplete_details"\s*:\s*\{\s*"reason"\s*:\s*"([^"]+)"')
_STATUS = re.compile(rb'"status"\s*:\s*"(\w+)"')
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
        self._statuses: set[bytes] = set()
        self._is_like_openai = False
        self._last = b""

    def read(self, text: bytes, is_stream: bool) -> None:
        # vLLM gives a `finish_reason`, and beside it the stop word that matched under the name `stop_reason`.
        self._is_like_openai = self._is_like_openai or b'"finish_reason"' in text
        for found in _REASON.finditer(text):
            name = text[max(0, found.start() - 16) : found.start()]
            if name.endswith(_REASON_FIELDS) and not (self._is_like_openai and name.endswith(b'"stop_r')):
                self._reasons.add(found[1].decode(errors="replace").lower())
        if self._has_status:
            self._reasons.update(reason.decode(errors="replace") for reason in _WHY_INCOMPLETE.findall(text))
            for event in text.splitlines() if is_stream else [text]:
                self._statuses = set(_STATUS.findall(event)) or self._statuses
        if text.strip():
            self._last = (self._last[-256:] if is_stream else b"") + text

    @property
    def tells_of_overload(self) -> bool:
        return not self._reasons.isdisjoint(_OVERLOADS)

    @property
    def is_clean(self) -> bool:
        """Whether each ending that it has stated is a success."""
        return self._reasons <= _SUCCESSES

    def is_complete(self, is_stream: bool) -> bool:
        """Whether an answer on a known route has come to its end. A server may close a body cleanly before that."""
        if not self._statuses <= _FINAL_STATUSES:
            return False
        if b"incomplete" in self._statuses and not self._reasons:
            return False
        if is_stream:
            # An item of a stream can be completed before its answer is, so a status alone is no end.
            return bool(self._reasons or _LAST_EVENT.search(self._last))
        return self._last.rstrip().endswith((b"}", b"]")) and bool(self._reasons or not _NO_REASON.search(self._last))


def is_complaint(body: bytes) -> bool:
    """Whether the answer to a lookup is an error that came with the status of a success, as from GraphQL or Slack."""
    try:
        fields = json.loads(body)
    except (ValueError, RecursionError):
        return False
    if not isinstance(fields, dict):
        return False
    has_failed = fields.get("ok") is False or fields.get("success") is False or fields.get("status") == "error"
    return has_failed or bool(fields.get("error") or fields.get("errors"))

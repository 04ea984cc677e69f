"""Each ending that a provider's SDK lists is understood, so none of them parks a run as a stream cut short."""

import json
from typing import get_args

import pytest

from lookahead.core.messages import Head, Part
from lookahead.dialects.reader import Reader

pytestmark = pytest.mark.quick

CHAT, RESPONSES, MESSAGES = "/v1/chat/completions", "/v1/responses", "/v1/messages"
GEMINI, CONVERSE = "/v1beta/models/m:streamGenerateContent", "/model/m/converse-stream"


def read(path, event):
    reader = Reader(True, "https://api.test" + path)
    head = Head(200, "OK", (("Content-Type", "text/event-stream"),))
    reader.read(Part("key", 0, b"data: %s\n\n" % json.dumps(event).encode(), True, head))
    return reader


def openai_endings():
    from openai.types.chat.chat_completion import Choice
    from openai.types.responses.response import IncompleteDetails

    for reason in get_args(Choice.model_fields["finish_reason"].annotation):
        yield CHAT, {"choices": [{"finish_reason": reason}]}
    for reason in get_args(get_args(IncompleteDetails.model_fields["reason"].annotation)[0]):
        response = {"status": "incomplete", "incomplete_details": {"reason": reason}}
        yield RESPONSES, {"type": "response.incomplete", "response": response}


def anthropic_endings():
    from anthropic.types import StopReason
    from anthropic.types.beta import BetaStopReason

    for reason in (*get_args(StopReason), *get_args(BetaStopReason)):
        yield MESSAGES, {"type": "message_delta", "delta": {"stop_reason": reason}}


def bedrock_endings():
    from botocore.loaders import Loader

    for reason in Loader().load_service_model("bedrock-runtime", "service-2")["shapes"]["StopReason"]["enum"]:
        yield CONVERSE, {"stopReason": reason}


def gemini_endings():
    types = pytest.importorskip("google.genai.types")
    for reason in set(types.FinishReason) - {types.FinishReason.FINISH_REASON_UNSPECIFIED}:
        yield GEMINI, {"candidates": [{"finishReason": reason.value}]}
    for reason in set(types.BlockedReason) - {types.BlockedReason.BLOCKED_REASON_UNSPECIFIED}:
        yield GEMINI, {"promptFeedback": {"blockReason": reason.value}}


@pytest.mark.parametrize("endings", [openai_endings, anthropic_endings, bedrock_endings, gemini_endings])
def test_no_ending_that_an_sdk_lists_is_odd(endings):
    listed = list(endings())
    assert len(listed) > 5
    assert [event for path, event in listed if read(path, event).has_odd_ending] == []


@pytest.mark.parametrize(
    ("path", "event", "is_success"),
    [
        (GEMINI, {"candidates": [{"finishReason": "CONTINUATION"}]}, True),
        (GEMINI, {"promptFeedback": {"blockReason": "SAFETY"}}, True),
        (GEMINI, {"candidates": [{"finishReason": "OTHER"}]}, False),
        (MESSAGES, {"delta": {"stop_reason": "schema_enforcement_failed"}}, False),
    ],
)
def test_only_an_ending_that_the_request_brings_about_is_kept_from_a_guess(path, event, is_success):
    reader = read(path, event)
    assert (reader.is_success, reader.has_odd_ending) == (is_success, False)


def test_an_ending_that_nobody_knows_is_odd():
    assert read(MESSAGES, {"delta": {"stop_reason": "tomorrow"}}).has_odd_ending

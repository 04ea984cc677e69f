"""Whether a request asks for a streamed answer."""

import pytest

from lookahead.core.messages import Request
from lookahead.dialects.streaming import asks_for_stream


@pytest.mark.parametrize(
    ("path", "body", "expected"),
    [
        ("/v1/messages", b'{"stream":true}', True),
        ("/v1/messages", b'{"stream": false}', False),
        ("/v1/chat/completions", rb'{"messages": "say \"stream\": true"}', False),
        ("/v1beta/models/m:streamGenerateContent?alt=sse", b"{}", True),
        ("/v1beta/models/m:generateContent", b"{}", False),
        ("/model/m/converse-stream", b"{}", True),
        ("/api/chat", b"{}", True),
        ("/api/chat", b'{"stream": false}', False),
        ("/api/embed", b"{}", False),
        ("/search", b"{}", None),
    ],
)
def test_a_request_tells_whether_it_asks_a_model_for_a_stream(path, body, expected):
    assert asks_for_stream(Request("POST", "http://server" + path, (), body)) is expected

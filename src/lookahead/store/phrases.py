"""What rows often say. Most are too small to repeat themselves, so they are deflated against this preset dictionary.

It is a part of the stored format, so **no byte of it may change**. Another dictionary needs another first byte in
`store.record`. The commonest phrases come last, where they are cheapest to refer to.
"""

_ANTHROPIC = (
    b'event: message_start\ndata: {"type":"message_start","message":{"id":"msg_","type":"message","role":"assistant",'
    b'"model":"claude-","content":[{"type":"text","text":""},{"type":"tool_use","id":"toolu_","name":"","input":{}}],'
    b'"stop_reason":"end_turn","stop_sequence":null,"usage":{"input_tokens":,"cache_creation_input_tokens":0,'
    b'"cache_read_input_tokens":0,"output_tokens":}}}\n\nevent: content_block_start\ndata: {"type":'
    b'"content_block_start","index":0,"content_block":{"type":"thinking","thinking":"","signature":""}}\n\n'
    b'event: content_block_delta\ndata: {"type":"content_block_delta","index":0,"delta":{"type":"text_delta","text":'
    b'""}}\n\nevent: content_block_stop\nevent: message_delta\nevent: message_stop\n'
)
_OPENAI = (
    b'data: {"id":"chatcmpl-","object":"chat.completion.chunk","created":,"model":"gpt-","system_fingerprint":"fp_",'
    b'"choices":[{"index":0,"delta":{"role":"assistant","content":"","reasoning_content":""},"logprobs":null,'
    b'"finish_reason":null}]}\n\ndata: [DONE]\n\n"tool_calls":[{"id":"call_","type":"function","function":{"name":"",'
    b'"arguments":"{}"}}]{"id": "chatcmpl-", "object": "chat.completion", "created": , "model": "", "choices": [{'
    b'"index": 0, "message": {"role": "assistant", "content": "", "refusal": null}, "finish_reason": "stop"}], '
    b'"usage": {"prompt_tokens": , "completion_tokens": , "total_tokens": , "prompt_tokens_details": {'
    b'"cached_tokens": 0}, "completion_tokens_details": {"reasoning_tokens": 0}}}'
)
# These three are as `core.wire` packs them.
_HEAD = (
    b"\x92\xaaConnection\xaakeep-alive\x92\xb0Content-Encoding\xa4gzip\x92\xadCache-Control\xa8no-cache"
    b"\x92\xacContent-Type\xb1text/event-stream\x92\xb1Transfer-Encoding\xa7chunked\x92\xa4Date\xbd"
    b"\xc3\x81\xc4\x00\x95\xa4Head\xcc\xc8\xa2OK\x95\x92\xacContent-Type\xb0application/json\x92\xacX-Request-Id"
    b"\x92\xaeContent-Length GMT\x92\xa6Server\xa8HTTP/1.1\xc0\x90\xc0\xc0\xc2"
)
_ZERO = b"\xcb" + bytes(8)
_SPAN = (
    b"\xa6before\xa6unused\xa5early\x81\xa4span\xdc\x00\x18.py:\xa5model\xc2\xcb?\xf0\x00\x00\x00\x00\x00\x00\xcbA"
    b"\xa6needed" + _ZERO + b"\xc2" + _ZERO + b"\xc2\x00\xc2\xa0\x00\xa0\x90" + _ZERO + b"\xc2" + _ZERO + b"\x90\x90"
)
_TRAIL = (
    b"\xa9workspacetargets of \xc3\xa4tool\xd9 (prompt='...', temperature=0)\xc3\xa4http\xa4POST\xd9 POST $"
    b"https:///v1/messages/v1/chat/completions ( bytes).0.0.0\x00\x90\x00\x00\x00\xa0\x00\x90\x00\x00\x00"
    b"\xd9&clock.wall.http.CookieJar.make_cookies\xcf\xd9+clock.monotonic.httpx.BoundSyncStream.close\xcf\x00\x00\x00"
    b"\xd91clock.monotonic.httpx.Client._send_single_request\xcf\x00\x00\x00\xc4>\x92\x06\x92\xa8next_key\x93\xd9 "
    b"\x93\xa0\xa0\xa0\x92\x01\x9e\x92\x0e\x9a\xa5rerun\x90\xa0\x00\xc2\xc2\xc4\x03\x92\x14\x90\xc4\x1d\x92\x05\x94\x00"
    b"\xff\xa8logged@0\x96\x00\xc4\x19\x92\x05\x94\x00\xaaclock.wall\xcf\x00\x01\x01\xcf\x00\x02\x01\xcf"
    b"\xc4\x15\x92\x13\x91\x91\x93\x18\x95\x00"
)
PHRASES = _ANTHROPIC + _OPENAI + _HEAD + _SPAN + _TRAIL

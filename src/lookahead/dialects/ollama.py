"""Ollama's own API. The fields follow the requests in the `ollama` package's `_types`."""

from __future__ import annotations

from lookahead.dialects.dialect import Dialect, listed, words

_HARMLESS = words("""
    context dimensions format images input keep_alive logprobs messages model options prompt raw stream suffix system
    template think tools top_logprobs truncate
""")

OLLAMA = Dialect(
    "Ollama",
    ("/api/chat", "/api/generate", "/api/embed"),
    _HARMLESS,
    frozenset(),
    lambda fields: iter(listed(fields.get("tools"))),
    lambda tool: tool.get("type") == "function" or tool.keys() == {"function"},
    usage={"prompt_eval_count": "input", "eval_count": "output"},
    most_output=("num_predict",),
    media=(b'"images"',),
    manages_models=True,
)
DIALECTS = (OLLAMA,)

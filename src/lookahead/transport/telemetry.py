"""Exports of traces, metrics and error reports. They are about the script, and no part of what it does.

An export is sent by the script's own transport and is not recorded, so it can neither park nor order a run. A replay
or a shadow drops it. A path alone could be the user's own API, so a known route also needs its exporter's signature.
"""

from __future__ import annotations

from lookahead.core.messages import Head, Part, Request

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Generator

# The endings of a path, and then a header, and what its value must hold in lower case.
_KNOWN = (
    (("/v1/traces", "/v1/metrics", "/v1/logs"), "content-type", "application/x-protobuf"),  # OpenTelemetry
    (("",), "user-agent", "otel-otlp-exporter"),
    (("/envelope/", "/store/"), "x-sentry-auth", "sentry"),
    (("/api/public/ingestion", "/api/public/otel/v1/traces"), "authorization", "basic "),  # Langfuse
    (("/runs/batch", "/runs/multipart"), "user-agent", "langsmith"),
    (("/v1/traces/ingest",), "openai-beta", "traces"),  # The OpenAI Agents SDK
    (("/v0.4/traces", "/v0.5/traces", "/v0.6/stats"), "datadog-meta-lang", "python"),
    (("/batch/", "/i/v1/analytics/events", "/i/v1/ai/events"), "user-agent", "posthog-python"),
)


def is_export(request: Request) -> bool:
    if request.method not in ("POST", "PUT"):
        return False
    path, headers = request.url.partition("?")[0], {name.lower(): value for name, value in request.headers}
    return any(name in headers and path.endswith(ends) and word in headers[name].lower() for ends, name, word in _KNOWN)


def dropped(request: Request) -> Generator[Part, None, None]:
    """The answer of a collector that has nothing to say."""
    is_protobuf = any("protobuf" in value for name, value in request.headers if name.lower() == "content-type")
    kind, body = ("application/x-protobuf", b"") if is_protobuf else ("application/json", b"{}")
    yield Part("", 0, body, True, Head(200, "OK", (("Content-Type", kind), ("Content-Length", str(len(body))))))

"""OpenTelemetry: one trace for each run, with a span for each try at a call. Spans hold no request or result."""

from __future__ import annotations

import hashlib
import os
from collections.abc import Callable

from lookahead.core.config import Node
from lookahead.core.errors import UsageError
from lookahead.store.record import Span

try:
    from opentelemetry import trace
    from opentelemetry.exporter.otlp.proto.http.trace_exporter import OTLPSpanExporter
    from opentelemetry.sdk.resources import Resource
    from opentelemetry.sdk.trace import TracerProvider
    from opentelemetry.sdk.trace.export import BatchSpanProcessor
except ModuleNotFoundError:
    raise UsageError(
        "OTEL_EXPORTER_OTLP_ENDPOINT is set, but OpenTelemetry is not installed: "
        "run `pip install '.[otel]'` in lookahead's source folder, or unset the variable"
    ) from None


def exporter(gateway: Node) -> Callable[[str, Span], None]:
    service = os.environ.get("OTEL_SERVICE_NAME", "lookahead")
    provider = TracerProvider(resource=Resource.create({"service.name": service, "service.instance.id": gateway.name}))
    provider.add_span_processor(BatchSpanProcessor(OTLPSpanExporter()))
    tracer = provider.get_tracer("lookahead")

    def export(run: str, span: Span) -> None:
        # Derived from the run's id, so that a run stays one trace when it moves to another gateway.
        digest = hashlib.sha256(run.encode(errors="replace")).digest()
        sampled = trace.TraceFlags(trace.TraceFlags.SAMPLED)
        parent = trace.SpanContext(int.from_bytes(digest[:16]), int.from_bytes(digest[16:24]), True, sampled)
        attributes: dict[str, str | float] = {
            "lookahead.run": run,
            "lookahead.line": span.line,
            "lookahead.fate": span.fate,
            "lookahead.quota": span.quota or "",
            "lookahead.side_effect": span.effect,
            "lookahead.odds": span.odds,
            "lookahead.quota_wait_seconds": span.waited,
        }
        context = trace.set_span_in_context(trace.NonRecordingSpan(parent))
        started = tracer.start_span(
            span.tool, context, trace.SpanKind.CLIENT, attributes, start_time=int(span.started * 1e9)
        )
        if span.fate == "failed":
            started.set_status(trace.StatusCode.ERROR)
        started.end(int(span.ended * 1e9))

    return export

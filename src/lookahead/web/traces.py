"""OpenTelemetry: a trace for each run, with a span for it and for each try at a call. None holds their data."""

from __future__ import annotations

import hashlib
import os

from lookahead.core.config import Node
from lookahead.core.errors import UsageError
from lookahead.store.base import Run
from lookahead.store.endings import exit_code
from lookahead.store.record import Span

try:
    from opentelemetry import trace
    from opentelemetry.exporter.otlp.proto.http.trace_exporter import OTLPSpanExporter
    from opentelemetry.sdk.resources import Resource
    from opentelemetry.sdk.trace import TracerProvider
    from opentelemetry.sdk.trace.export import BatchSpanProcessor
    from opentelemetry.sdk.trace.id_generator import IdGenerator
except ModuleNotFoundError:
    raise UsageError(
        "OTEL_EXPORTER_OTLP_ENDPOINT is set, but OpenTelemetry is not installed: "
        "run `pip install '.[otel]'` in lookahead's source folder, or unset the variable"
    ) from None


def _ids(run: str) -> tuple[int, int]:
    """Of a run's trace and its root span. They follow from its id, so it stays one trace when it changes gateway."""
    digest = hashlib.sha256(run.encode(errors="replace")).digest()
    return int.from_bytes(digest[:16]), int.from_bytes(digest[16:24])


class _RootIds(IdGenerator):
    ids = 0, 0

    def generate_trace_id(self) -> int:
        return self.ids[0]

    def generate_span_id(self) -> int:
        return self.ids[1]


class Traces:
    def __init__(self, gateway: Node) -> None:
        service = os.environ.get("OTEL_SERVICE_NAME", "lookahead")
        resource = Resource.create({"service.name": service, "service.instance.id": gateway.name})
        self._root_ids, self._batches = _RootIds(), BatchSpanProcessor(OTLPSpanExporter())

        def tracer(ids: IdGenerator | None) -> trace.Tracer:
            provider = TracerProvider(resource=resource, id_generator=ids, shutdown_on_exit=False)
            provider.add_span_processor(self._batches)
            return provider.get_tracer("lookahead")

        self._calls, self._runs = tracer(None), tracer(self._root_ids)

    def call(self, run: str, span: Span) -> None:
        parent = trace.SpanContext(*_ids(run), True, trace.TraceFlags(trace.TraceFlags.SAMPLED))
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
        started = self._calls.start_span(
            span.tool, context, trace.SpanKind.CLIENT, attributes, start_time=int(span.started * 1e9)
        )
        if span.fate == "failed":
            started.set_status(trace.StatusCode.ERROR)
        started.end(int(span.ended * 1e9))

    def finished(self, run: Run) -> None:
        """The root span, from the submit to the end."""
        self._root_ids.ids, code = _ids(run.id), exit_code(run) or 0
        attributes: dict[str, str | int] = {
            "lookahead.run": run.id,
            "lookahead.attempts": run.attempts,
            "process.exit.code": code,
        }
        started = self._runs.start_span(run.script, attributes=attributes, start_time=int(run.submitted * 1e9))
        if code:
            started.set_status(trace.StatusCode.ERROR)
        started.end(int((run.ended or run.submitted) * 1e9))

    def close(self) -> None:
        """Send what is left."""
        self._batches.shutdown()  # type: ignore[no-untyped-call]

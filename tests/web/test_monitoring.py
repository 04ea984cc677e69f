"""What Prometheus and an OpenTelemetry collector get from a gateway."""

import threading
import urllib.request
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from opentelemetry.proto.collector.trace.v1.trace_service_pb2 import ExportTraceServiceRequest
from prometheus_client.parser import text_string_to_metric_families
from support.waiting import wait_until

from lookahead.core.config import load


def test_a_run_shows_in_the_metrics_and_as_one_trace(start_cluster, scripts, monkeypatch):
    spans = []

    class Collector(BaseHTTPRequestHandler):
        def do_POST(self):
            export = ExportTraceServiceRequest.FromString(self.rfile.read(int(self.headers["Content-Length"])))
            spans.extend(span for part in export.resource_spans for scope in part.scope_spans for span in scope.spans)
            self.send_response(200)
            self.end_headers()

    with ThreadingHTTPServer(("127.0.0.1", 0), Collector) as collector:
        threading.Thread(target=collector.serve_forever, daemon=True).start()
        monkeypatch.setenv("OTEL_EXPORTER_OTLP_ENDPOINT", f"http://127.0.0.1:{collector.server_port}")
        monkeypatch.setenv("OTEL_BSP_SCHEDULE_DELAY", "100")
        cluster = start_cluster("--gateways=1", "--runners=1", "--quota=model=5")
        script = scripts.write("from agent_tools import ask, notify\nnotify('log', ask('a private question'))")
        assert scripts.submit(cluster, script).code == 0
        wait_until(lambda: len(spans) >= 3)
        collector.shutdown()
    assert [span.name.lstrip("_") for span in spans] == ["ask", "notify", "script.py"]
    assert [span.parent_span_id for span in spans] == [spans[2].span_id, spans[2].span_id, b""]
    assert len({span.trace_id for span in spans}) == 1
    assert "private" not in str(spans)

    config = load(cluster.dir)
    url = config.api_url(config.node("gateway1")) + "/metrics"
    with urllib.request.urlopen(urllib.request.Request(url, headers={"Authorization": f"Bearer {config.secret}"})) as r:
        samples = [sample for family in text_string_to_metric_families(r.read().decode()) for sample in family.samples]

    def total(name):
        return sum(sample.value for sample in samples if sample.name == name)

    assert total("lookahead_call_seconds_count") == 2
    assert total("lookahead_quota_limit") == 5
    assert total("lookahead_node_ready") == 10  # With the gateway's relay.
    assert total("lookahead_store_primary") == 1
    assert total("lookahead_runs_succeeded_total") == total("lookahead_runs_taken_total") == 1
    assert total("lookahead_used_calls_total") == 2 and total("lookahead_used_tokens_total") > 0
    assert total("lookahead_running_seconds_total") > total("lookahead_used_call_seconds_total") > 0
    assert [sample.value for sample in samples if sample.name == "lookahead_runs"] == [0, 0, 0, 0]

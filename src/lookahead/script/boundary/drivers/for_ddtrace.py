"""Datadog's tracer exports from Rust, where no HTTP hook sees it. Like other telemetry, that never parks a run."""

from __future__ import annotations

from typing import Any

from lookahead.script.boundary.drivers.port import Hook, Port


def adapt(port: Port, module: Any) -> None:
    if module.__name__.endswith("_agent"):  # Its threads talk to Datadog's agent from the start.
        port.fence.exempt(module.config.trace_agent_url)
        port.fence.exempt(module.config.dogstatsd_url)
        return

    if module.__name__.endswith("dogstatsd.base"):

        @port.around(module.DogStatsd, "_report")
        def _(real: Hook, *args: Any, **kwargs: Any) -> Any:
            """A replay drops its metrics."""
            return None if port.steps.drops_telemetry() else real(*args, **kwargs)

        return

    @port.around(module.NativeWriter, "_send_payload")
    def _(real: Hook, *args: Any, **kwargs: Any) -> Any:
        """A replay drops its traces."""
        if port.steps.drops_telemetry():
            return None
        with port.aside():
            return real(*args, **kwargs)

"""The HTTP client that sends scripts' requests for them. Runners, gateways and a local run's sidecar all use it.

`client.Upstream` takes one of the `connections` from the `pool`, if `freshness` allows, or has the `dialer` open one.
It writes the request exactly as the script's library would. `pacing` decides when the bytes of the response become a
part. `deadlines` keeps the script's timeouts, so that only the server's silence counts towards them.
"""

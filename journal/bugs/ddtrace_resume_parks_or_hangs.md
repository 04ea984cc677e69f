# A script with Datadog's tracer could not be resumed

- **Found by:** A model that tested the SDKs
- **How it showed:** The resume parked, or hung in a fork.
- **Cause:** Version 4 exports from Rust, so the fence stopped it. The hang went with the same fix, and was not traced
  further.
- **Fix:** The fence lets C code and datagrams reach the addresses of Datadog's agent, and replay drops traces before
  they reach Rust. Telling its threads by their names was rejected, since other Rust libraries use the same runtime.
- **Test:** `tests/transport/test_as_the_client_would.py`: Datadog's exports from C, with a stand-in for the package.
  The real one was run by hand, also with its own telemetry and runtime metrics on.
- **Cost:** Metrics are sent again by a replay.

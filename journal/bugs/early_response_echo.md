# An early response echoed the shadow's request id

- **Found by:** The project's own documents admitted it, and a model wrote its script.
- **How it showed:** The script's check of the echo failed.
- **Cause:** Request ids were left out of a request's identity.
- **Fix:** Such requests run in order. Tracing ids are still left out.
- **Test:** `tests/early/test_ids.py`.
- **Cost:** Clients that always send a request id need `--volatile-header`.

# No early lookup of an `async` tool was used

- **Found by:** A model that attacked the fixes to early calls.
- **How it showed:** A loop of 12 took 5.8 s and 32 requests, against 1.6 s and 12 under 0.2.0.
- **Cause:** The main thread's watch did not hear of the request, so its time counted as a wait inside the tool.
- **Fix:** As in [task_lookup_overtakes_wait.md](task_lookup_overtakes_wait.md). The loop takes 1.2 s and 12 requests.
- **Test:** `tests/early/test_stale_lookups.py`.
- **Cost:** None measured.

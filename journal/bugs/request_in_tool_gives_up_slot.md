# A tool had no slot after its first request

- **Found by:** A model that tested the quota.
- **How it showed:** Commands ran eight at once under a quota of 2.
- **Cause:** The slot was never asked for again.
- **Fix:** It is, before a command or any other send. An `async` tool is still open: see ../slots.md.
- **Test:** `tests/script/test_slots.py::test_the_server_never_has_more_than_the_quota`.
- **Cost:** Such a tool queues twice.

# Guesses ignored `max_workers` and semaphores

- **Found by:** The project's own documents admitted it, and a model wrote its script.
- **How it showed:** The service blocked the key.
- **Cause:** The shadow has one thread, and dropped both.
- **Fix:** A host that gets a lookup under either gets no early lookups. Counting guesses against the limit is unsound,
  since the script's own threads may start other requests at any moment.
- **Test:** `tests/early/test_stale_lookups.py`.
- **Cost:** Lookups to that host run as the script makes them.

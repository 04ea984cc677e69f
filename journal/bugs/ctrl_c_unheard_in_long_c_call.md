# A command that Ctrl-C cut short counted as whole, if the main thread was in C code

- **Found by:** A model that fixed the database clients
- **How it showed:** A worker's command printed a part of its result and exited with 0, and the resume sent that part.
- **Cause:** Python runs a handler only once the main thread returns, by when the outcome was on record.
- **Fix:** The worker reads the wake-up descriptor, which has a signal at once. That does not help while the script has set its own, as asyncio's `add_signal_handler` does.
- **Test:** `tests/script/test_stops.py`.
- **Cost:** Two descriptors in a local run.

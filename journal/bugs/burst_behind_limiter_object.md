# Lookups went as a burst behind a limiter's method in a side effect

- **Found by:** A model that compared ordinary scripts with plain Python.
- **How it showed:** A loop whose side effect called `limiter.wait()` broke a server's rate. So did one that rested by
  `wait_for` on an event.
- **Cause:** The shadow looked for sleeps only in helpers that were called by a bare name, and did not count asyncio's
  events.
- **Fix:** It follows a global's methods and a module's functions, and takes a method named like a limiter's for a wait.
- **Test:** `tests/early/test_stale_lookups.py`.
- **Cost:** None measured.

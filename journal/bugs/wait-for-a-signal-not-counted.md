# A lookup could be from before a short wait for a signal

- **Found by:** It was a known issue.
- **How it showed:** A lookup after `signal.sigtimedwait` had an answer from before it, if the wait took under 50 ms.
- **Cause:** Those functions were not among the waits that count however short they are.
- **Fix:** They are now.
- **Test:** `tests/early/test_stale_lookups.py`.
- **Cost:** None.

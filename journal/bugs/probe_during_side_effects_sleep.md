# A lookup was sent during the sleep of the side effect in which a snapshot was taken

- **Found by:** `tests/script/test_waits.py`, which failed once at a load of 60.
- **How it showed:** Two searches came 0.03 s apart, in a loop that rested 0.2 s in a tool between them.
- **Cause:** A pass that began inside the tool did not count its sleep, and so sent a copy of the next lookup from before the
  write.
- **Fix:** The side effect in progress counts as a wait if it may sleep, like any later one. Four such loops broke a server's
  rate in 11 of 12 runs before, and in 0 of 16 after.
- **Test:** `tests/early/test_stale_lookups.py`.
- **Cost:** None measured.

# A new attempt took the folder of one on another host

- **Found by:** The fault tests
- **How it showed:** `usurp` could not be staged, since the old script was killed across its simulated machines.
- **Cause:** A folder's label had a process id, and no host.
- **Fix:** It has the host too.
- **Test:** `tests/faults/test_chaos.py`, with `usurp`.
- **Cost:** None measured.

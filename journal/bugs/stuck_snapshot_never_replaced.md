# A snapshot that was stuck on another thread's lock was never replaced

- **Found by:** A test of LangChain's parallel steps, which failed in about one run in twenty on a loaded machine
- **How it showed:** The script ran in order, and the test's calls never overlapped.
- **Cause:** A worker held a lock as the snapshot was forked. A pass waited for it, in C for good, and the agent asked for no
  other snapshot.
- **Fix:** The agent replaces a snapshot whose pass is stuck, or silent for 15 s, up to three times.
- **Test:** `tests/early/test_unnoticed_forks.py`.
- **Cost:** Up to three more snapshots for a script whose shadow always gets stuck.

# A run that Ctrl-C stopped under 86da5a3f resumed with what the stop had broken

- **Found by:** A model that fixed the database clients
- **How it showed:** Eight of nine scripts on [stops](../a-stop-is-one-mark.md) were still wrong if that release ran their first attempt. One saved 0 of 6 rows.
- **Cause:** Its records do not mark the outcomes that came after a stop.
- **Fix:** In part. Such a local run parks once if a worker had finished a tool, a command or a statement, or if a command came last. That mends six of the eight.
  Looking for signs of the stop was tried first, but five of the eight records have none. Applying the rule to older formats too parked six harmless resumes in the tests, so they are left as they were.
  A clean-up that changed a file's mode or ended a daemon also stays unnoticed.
- **Test:** `tests/script/test_stops.py`. The part that is open has none, since it needs that release.
- **Cost:** Such a run parks even if it was only killed. `settle --not-done` goes on.

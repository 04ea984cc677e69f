# A statement that was settled as not done landed as well as its repeat

- **Found by:** A model that tested the connectors
- **How it showed:** An update waited for a lock at the crash. The operator found no change and settled it, and then both took
  effect.
- **Cause:** Earlier attempts' sessions were ended only by a connection that had replayed statements, and only after the park.
- **Fix:** If a side effect was cut short, they are ended at the first login to each server, so the operator sees its final outcome.
- **Test:** `tests/script/test_databases.py`: a statement that still waits is ended before the run parks.
- **Cost:** One query on a resume.

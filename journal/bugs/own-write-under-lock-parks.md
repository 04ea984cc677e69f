# A script that changed what it had read under an advisory lock parked

- **Found by:** The model that made the check of such reads
- **How it showed:** A job took a lock, read its rows, updated each and was killed. Its resume parked, where 0.2.0 went on.
- **Cause:** The reads were compared with what they had given before the script's own commits.
- **Fix:** After each commit under the lock they are made again, on a cursor of our own, and their digests are saved. Row
  versions were considered: they do not show a delete. It is left out under MySQL's autocommit, where it would change
  `ROW_COUNT()`, and while another connection has uncommitted writes, for whose locks it might wait.
- **Test:** `tests/script/test_databases.py`: a script that changed what it read under a lock, and another holder's change.
- **Cost:** Only under such a lock: one round of reads, and then at most 0.5 s and 4% of the time.

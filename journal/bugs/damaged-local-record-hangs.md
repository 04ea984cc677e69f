# A damaged `record.db` hung a local resume

- **Found by:** A model that tested the operator's tools.
- **How it showed:** After one flipped bit the resume printed nothing, and its sidecar kept the run's lock. A file that was cut short inside its last page repeated finished requests.
- **Cause:** The session reads its record again until that works, as it must with a cluster store.
- **Fix:** Before an attempt begins, SQLite checks the file and every row is decrypted and decoded. Any failure parks the attempt and says so.
- **Test:** `tests/script/test_operators_steps.py`.
- **Cost:** A local resume reads its `record.db` three times, where it read it once.

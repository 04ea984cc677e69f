# A team's resume queried an empty database

- **Found by:** A model that tested teams
- **How it showed:** A query found no rows in a database that a command had unpacked in `/tmp`.
- **Cause:** Replay ran the query afresh, and the file's later removal excused its absence.
- **Fix:** A team's `/tmp` and home are private places, which checkpoints save and rebuild.
- **Test:** `tests/cluster/test_team_scripts.py`: it resumes with a database in `/tmp`.
- **Cost:** Not measured.

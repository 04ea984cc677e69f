# Resume repeats insert through database in tmp

- **Found by:** A model that tested teams
- **How it showed:** A team's script stages rows in /tmp, and copies them into an attached shared database: a resume inserts them again. One connection has a database in /tmp or the home folder and another in a shared folder. Then the runner is lost. With the two the other way round, the rows of the one in /tmp are lost instead.
- **Cause:** script/files/databases/connections.py, `_check_attached`, asks only `Zones.is_own`, by which /tmp and the shared folder are alike. But `first_attempt_on` finds /tmp to be a new disk, so replay runs all the statements again.
- **Fix:** A team's `/tmp` is a private place, so that check tells the two apart, and the resume parks.
- **Test:** `tests/reproductions/teams/resume_repeats_insert_through_database_in_tmp.py`.
- **Cost:** None measured.

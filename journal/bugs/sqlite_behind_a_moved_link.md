# A resume wrote to another database after a link was pointed there

- **Found by:** A model that fixed files
- **How it showed:** A local script had opened `latest/runs.db`. The link was changed, and the resume's new rows went to
  the other file.
- **Cause:** A connection was known only by the path that the script gave.
- **Fix:** The note of a connection has where that path led. If it leads elsewhere on replay, the run parks before the
  connection does anything new.
- **Test:** `tests/script/test_sqlite_resume.py`:
  test_a_connection_does_not_go_on_with_another_file_to_which_its_link_now_leads.
- **Cost:** A `realpath` for each connection, and that park.

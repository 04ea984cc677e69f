# A redone reader saw the run's own later commit

- **Found by:** A model that tested the connectors
- **How it showed:** In WAL mode, a count was 1 where Python gave 0.
- **Cause:** The transaction was begun again, with a snapshot of the resume's time.
- **Fix:** If the script's other connections had written since it first read, its next statement parks, unless that ends
  it.
- **Test:** `tests/script/test_sqlite_resume.py`: test_a_reader_is_not_shown_what_the_run_committed_after_its_snapshot.
- **Cost:** None measured.

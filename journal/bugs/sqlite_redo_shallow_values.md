# A redone statement wrote its values as they were later

- **Found by:** A model that tested the connectors
- **How it showed:** Two rows had the same list, and a reused buffer gave equal blobs.
- **Cause:** Replay kept a shallow copy of the parameters.
- **Fix:** It applies the adapters and copies buffers at once.
- **Test:** `tests/script/test_sqlite_resume.py`: test_a_resume_has_the_output_and_rows_of_plain_python.
- **Cost:** None measured.

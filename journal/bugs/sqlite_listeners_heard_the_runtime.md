# SQLite's callbacks heard the runtime's queries, and missed the script's on replay

- **Found by:** A model that attacked the fixes
- **How it showed:** With no crash, an authorizer was asked about `explain` and `sqlite_master`, and a progress handler
  was called for rows that were read ahead. On a resume, a trace callback heard nothing of the statements that were left
  out, and heard those of an open transaction late.
- **Cause:** The runtime asks its questions on the script's connection. A statement's note had nothing of its callbacks.
- **Fix:** Each query of the runtime's goes through one function, and a callback whose caller is that function is not
  called. A statement's note has what the trace callback and the authorizer heard, and replay tells them. A statement
  that the authorizer had refused is not redone. Nothing is read ahead under a progress handler. A handler's own calls
  are not replayed: they are too many to store.
- **Test:** `tests/script/test_sqlite_resume.py`: test_a_resume_has_the_output_and_rows_of_plain_python, the cases with
  a trace callback, an authorizer or a progress handler.
- **Cost:** Up to 4 MiB of notes for a connection that has such a callback. Under a progress handler, a sorted loop that
  changes later rows parks.

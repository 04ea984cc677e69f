# A statement that was settled as not done landed as well as its repeat

- **Found by:** A model that tested the connectors
- **How it showed:** An update waited for a lock at the crash. The operator found no change and settled it, and then both took
  effect.
- **Cause:** Earlier attempts' sessions were ended only by a connection that had replayed statements, and only after the park.
- **Fix:** They are ended before any repeat. On PostgreSQL a plain write that still runs is ended at the resume's first login, so
  the operator sees its final outcome. A first version ended any statement there, and so cut procedures in half.
- **Test:** `tests/script/test_databases.py`: a statement that still waits, and a procedure that still runs.
- **Cost:** One query on a resume.

# A checkpoint by the clock parked a resume

- **Found by:** A model that tested the core
- **How it showed:** A script that saves every few seconds, or has a time budget, parked after a plain kill: "replay would make
  ck.json, which the run had not done at this point".
- **Cause:** The last clock readings before a read in flight are taken afresh, so that a token can expire. Another call could then
  take that read's place, but a change to a file could not, since the read made replay count as behind.
- **Fix:** Once the script has taken a new reading and only such reads are left, files count it as past the record, as if the
  crash had come just before that reading.
- **Test:** `tests/script/test_resume.py`: test_what_falls_due_while_the_run_is_down_is_saved_before_the_read_that_was_in_flight.
- **Cost:** Nothing on a first attempt: the check runs only with a record.

# A differing name passed if it had `temp` in it

- **Found by:** A model that reproduced the limits in the docs
- **How it showed:** Replay made a second file.
- **Cause:** Names that looked temporary were exempt.
- **Fix:** Only a name with this process's or thread's id is. On going live, a recorded change that replay has not come
  to parks the run, and so does an unrecorded one while it is behind.
- **Test:** `tests/script/test_files_proof.py`: test_a_replay_that_changes_files_in_another_way_parks.
- **Cost:** None measured by itself.

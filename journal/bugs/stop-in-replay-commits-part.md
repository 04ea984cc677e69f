# Ctrl-C during replay lost the rest of an open transaction

- **Found by:** A model that attacked the fixes
- **How it showed:** A clean-up committed the statements that replay had come to. The next resume lacked the later rows,
  and exited with 0.
- **Cause:** The whole transaction then counted as committed.
- **Fix:** The run parks before that commit. The next resume needs no settlement.
- **Test:** `tests/script/test_sqlite_resume.py`:
  test_ctrl_c_during_replay_does_not_commit_a_part_of_an_open_transaction.
- **Cost:** Nothing.

# On a cluster, another writer's equal line cost the run its own

- **Found by:** A model that reproduced the limits in the docs
- **How it showed:** Two runs appended `yes` to one file, one was resumed, and the file had one line too few.
- **Cause:** All bytes past the last mark were matched by text. Only a local run knew the file's length at the crash.
- **Fix:** A mark declares an open file quiet, and the next append first saves a note that ends this. With no such note
  nothing past the mark is the run's. Asking for the descriptor ends it for good, since any code may then write. Text is
  still matched if the run had begun to append.
- **Test:** `tests/script/test_files_proof.py`: test_an_equal_line_from_another_writer_costs_a_cluster_run_none,
  test_a_line_from_just_before_the_crash_is_the_runs_own_only_if_it_had_begun_to_append.
- **Cost:** On a cluster, one wait for the store after each call that is followed by an append to an open shared file.

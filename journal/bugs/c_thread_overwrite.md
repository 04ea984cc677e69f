# C code emptied a file again on a thread

- **Found by:** A model that reproduced the limits in the docs
- **How it showed:** Later changes were gone, with exit code 0.
- **Cause:** Off the main thread it counted as new work.
- **Fix:** Where no copy will be put back, C code that would destroy a later change parks the run.
- **Test:** `tests/script/test_files_proof.py`: test_c_code_that_would_repeat_or_misread_a_change_parks_the_run and
  test_a_cluster_run_parks_before_it_loses_or_repeats_a_shared_files_lines.
- **Cost:** None measured by itself.

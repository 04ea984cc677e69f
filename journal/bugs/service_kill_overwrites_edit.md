# An edit to an open file was overwritten if the sidecar had died too

- **Found by:** A model that tested resuming
- **How it showed:** The user's edit was gone, with exit code 0.
- **Cause:** With no known time of the crash, every difference was taken for the run's own.
- **Fix:** The real file is only made longer, unless it is known to be untouched.
- **Test:** `tests/script/test_files_proof.py`: test_an_edit_to_an_open_file_parks_the_run_though_nobody_saw_it_end and
  test_a_cluster_run_parks_before_it_loses_or_repeats_a_shared_files_lines.
- **Cost:** None measured by itself.

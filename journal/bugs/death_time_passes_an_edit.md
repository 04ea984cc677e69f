# A cluster resume overwrote an edit that came just before the kill

- **Found by:** Two existing tests, which began to fail
- **How it showed:** An open shared file lost another process's edit, with exit code 0.
- **Cause:** A regression of killed_script_parks_on_shared_files.md. Once a cluster knew when its script had died, every
  earlier change passed for the run's own.
- **Fix:** On a cluster that time counts only if the file begins as replay has written it, and not under a file lock.
  Ignoring it altogether parked 2 of 24 random scripts, whose files were only ahead of replay.
- **Test:** `tests/script/test_files_proof.py`:
  test_a_cluster_run_parks_before_it_loses_or_repeats_a_shared_files_lines,
  test_an_open_whose_note_was_lost_does_not_empty_the_file_again.
- **Cost:** None measured.

# Runs parked by chance when a folder above them changed

- **Found by:** CI
- **How it showed:** Tests failed now and then when others ran beside them.
- **Cause:** Times of shared folders were taken as evidence, steps under 2 ms apart had no time, and a fine clock was
  compared with files' coarse one.
- **Fix:** Folders above the run count only if it has changed them. Commands' removals are noted, every step has a time,
  and bounds come from the clock that stamps files.
- **Test:** `tests/script/test_files_proof.py`: test_c_code_may_list_folders_above_the_run_whoever_changes_them and
  test_a_file_that_a_command_removed_has_not_vanished_whoever_changes_its_folder.
- **Cost:** Two small notes a step, and a look at the script's files after each command.

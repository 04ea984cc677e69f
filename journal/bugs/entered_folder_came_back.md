# A resume brought back folders that the script had entered and later moved

- **Found by:** A model that tested the core
- **How it showed:** After one kill, a `glob` found the folders of a batch that had been archived, and their results
  were posted again.
- **Cause:** Replay makes a missing folder for `os.chdir`. It was removed only if the script removed that very path, or
  at the first new call, so a new look before that saw it.
- **Fix:** It also goes with the folder above it, and before any look or change that the record lacks.
- **Test:** `tests/script/test_files_proof.py`:
  test_a_folder_that_replay_has_made_only_to_enter_it_is_not_seen_afterwards.
- **Cost:** Nothing: the same folders are removed, sooner.

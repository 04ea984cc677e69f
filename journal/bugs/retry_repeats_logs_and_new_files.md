# A retry added to a log again, and made a second file under a new name

- **Found by:** A model that tested retries
- **How it showed:** Both held the line twice.
- **Cause:** `logging` was exempt, and a new name was taken for new work.
- **Fix:** A log is a file like any other. A new name parks while a file of the earlier run in that folder has not been come to.
- **Test:** `tests/client/test_retry.py`: test_a_retry_does_not_add_again_to_a_log_or_a_folder.
- **Cost:** A retry of a script that keeps a log needs a settlement.

# A repeated submit with other data gave the first run's result

- **Found by:** A model that read what the docs admit
- **How it showed:** `submit --run-id` exited with 0 and printed the old answer, after a data file or an `--env` value had changed.
- **Cause:** Only Python files were compared, since a folder may hold a growing log.
- **Fix:** `gateway/resubmits.py` compares the two folders and environments, and refuses before anything changes. It passes over the run's own fetched files, declared credentials, and new or longer files that the code does not speak of.
- **Test:** `tests/client/test_resubmits.py`.
- **Cost:** A repeat with a changed folder reads both folders.

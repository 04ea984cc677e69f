# `verify` failed a cluster run that printed its folder

- **Found by:** A model that tested the operator's tools.
- **How it showed:** It exited with 1 for a correct run.
- **Cause:** The replay has another folder.
- **Fix:** Its path is replaced with the run's before the output is compared.
- **Test:** `tests/client/test_kept_files.py`.
- **Cost:** None.

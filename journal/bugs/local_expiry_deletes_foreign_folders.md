# Local expiry deleted other programs' folders

- **Found by:** A model that tested the operator's tools.
- **How it showed:** With `LOOKAHEAD_STATE` set to a project, any run deleted the old folders in its `runs`, and all in its `deleted`.
- **Cause:** A folder with no record counted as a run that had exited, and `deleted` was emptied whole.
- **Fix:** [Only what lookahead made is removed](../removing-only-our-own.md).
- **Test:** `tests/client/test_foreign_folders.py`.
- **Cost:** A run that was killed before it wrote `launch` leaves a folder with one small file.

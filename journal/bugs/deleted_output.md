# Nothing said that a run's earlier output was gone

- **Found by:** A model that reproduced the limits in the docs
- **How it showed:** It reported four files, and two were there.
- **Cause:** A missing file is taken for consumed.
- **Fix:** A local resume names such files on stderr. They are not made again, since that would repeat a consumed one.
- **Test:** `tests/script/test_files_proof.py`: test_the_user_is_told_of_files_that_are_gone.
- **Cost:** None measured by itself.

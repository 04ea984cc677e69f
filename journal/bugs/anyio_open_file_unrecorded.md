# `anyio.open_file` was not recorded

- **Found by:** A model that tested ordinary use
- **How it showed:** Replay read a later balance, and emptied a file.
- **Cause:** It passes `opener=None` by position.
- **Fix:** That is taken as no opener.
- **Test:** `tests/script/test_files_proof.py`: test_changes_by_another_way_are_made_once.
- **Cost:** None measured by itself.

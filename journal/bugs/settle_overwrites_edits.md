# A settlement overwrote edited files

- **Found by:** A model that tested resuming
- **How it showed:** Two edited files were overwritten, and the park had named one.
- **Cause:** The overwrite went ahead once the refusal had been settled.
- **Fix:** The file stays as it is, and what it lacks is appended.
- **Test:** `tests/script/test_files_proof.py`: test_a_settlement_overwrites_no_edit.
- **Cost:** None measured by itself.

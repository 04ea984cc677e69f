# A power cut left renamed files empty

- **Found by:** A model that tested disks and power cuts
- **How it showed:** The resume exited with 0 without the data.
- **Cause:** The loss was looked for at the path that had been opened.
- **Fix:** Each file is followed through its handles and renames, and mended at every mark and close.
- **Test:** `tests/script/test_files_proof.py`: test_data_that_a_power_cut_has_taken_is_written_again.
- **Cost:** None measured by itself.

# A power cut cost a file its header

- **Found by:** A model that tested disks and power cuts
- **How it showed:** The resume exited with 0 without the data.
- **Cause:** Only appends and the last write were mended.
- **Fix:** Each file is followed through its handles and renames, and mended at every mark and close.
- **Test:** `tests/script/test_files_proof.py`: test_data_that_a_power_cut_has_taken_is_written_again.
- **Cost:** None measured by itself.

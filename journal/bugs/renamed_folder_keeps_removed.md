# A cluster resume brought back files that pool jobs had removed from their renamed folders

- **Found by:** A model that attacked the fixes
- **How it showed:** Of 30 runs, 3 had the files back and 26 parked.
- **Cause:** Another thread had applied a later snapshot first. The merge then moved in all that the target lacked, and
  a rename whose source was gone parked.
- **Fix:** A file that an applied snapshot knows is not moved in, and a rename that one holds whole is left out. The
  tester's 24 runs were then all right.
- **Test:** `tests/script/test_files_proof.py`:
  test_a_renamed_folder_does_not_bring_back_what_an_applied_snapshot_has_removed.
- **Cost:** None measured.

# A write outside the sandbox succeeded, and vanished

- **Found by:** A model that tested teams
- **How it showed:** A script saved `/srv/reports`, and exited with 0.
- **Cause:** The new root belonged to the script's user, and was writable.
- **Fix:** Its folders lose their write permission, but for the home and the temporary ones. Separate mounts were rejected, since a rename between `/tmp` and the home would then fail.
- **Test:** `tests/runner/test_enclosures.py`: test_a_write_to_a_place_that_is_not_kept_fails.
- **Cost:** None measured.

# Clean up chmod is not taken back

- **Found by:** A model that tested the connectors
- **How it showed:** After Ctrl-C, a resume does not take back a `chmod` that the script's `finally` made, so its next command fails, with no park. The script makes a file executable, and a `finally` puts its mode back. Ctrl-C comes in a model call in between.
- **Cause:** script/files/operations.py, `_before_change` calls `keep_undo` only for creations, removals and `truncate`. The resume still forgets the notes of all the clean-up's changes (trimming.py), and leaves out the first `chmod` as done.
- **Fix:** See [the rule](../a-stop-is-one-mark.md).
- **Test:** `tests/script/test_stops.py`.
- **Cost:** Such a resume may park.

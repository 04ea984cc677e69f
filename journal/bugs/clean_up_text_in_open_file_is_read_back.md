# Clean up text in open file is read back

- **Found by:** A model that tested the connectors
- **How it showed:** After Ctrl-C, the resumed script reads back what its `finally` had written to an open file, and sends it, with no park. A file is open with "w", a `finally` writes a last line to it, and Ctrl-C comes in a model call. After the resume the script writes and flushes a line, and reads the file by its path. It gets the clean-up's line in place of its own.
- **Cause:** script/files/handles.py. Writes through a handle that was open before the stop are not undone, only noted (`note_stop`). The resumed handle then stays on its scratch file while that is shorter than the real one, so new reads see the real file as the clean-up left it. A file that is open with "a" is dealt with in time.
- **Fix:** See [the rule](../a-stop-is-one-mark.md).
- **Test:** `tests/script/test_stops.py`.
- **Cost:** Such a resume may park.

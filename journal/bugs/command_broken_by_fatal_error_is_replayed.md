# Command broken by fatal error is replayed

- **Found by:** A model that tested the core and the connectors
- **How it showed:** A loop over `Popen.stdout` or `os.popen` died of a missing file. Once that was mended, the resume handled 2 of 6 rows, and exited with 0.
- **Cause:** `with` had closed the pipe, and the relay noted that as the end of the output.
- **Fix:** See [the rule](../a-stop-is-one-mark.md#ends-that-are-no-failures).
- **Test:** `tests/script/test_broken_off.py`.
- **Cost:** Such a resume parks, also if nothing was mended. `settle --not-done` runs the command again.

# Input ended by Ctrl-C is replayed

- **Found by:** A model that tested the core and the connectors
- **How it showed:** Ctrl-C killed the producer in `producer | lookahead run`, and the script, whose handler set a flag, exited with 130. The same command then handled 1 of 3 rows.
- **Cause:** The producer's death was saved as the end of the input.
- **Fix:** See [the rule](../a-stop-is-one-mark.md#ends-that-are-no-failures).
- **Test:** `tests/script/test_broken_off.py`.
- **Cost:** `lookahead resume` parks such a run until the first command is repeated, also if the input was whole.

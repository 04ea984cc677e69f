# Stamp skips rest of branch

- **Found by:** A model that tried the docs' limits
- **How it showed:** A script writes a stamp as it begins its first-time set-up, and is killed. The resume sees that stamp, leaves the set-up's side effect out, and exits with 0. A crash between a stamp of up to 32 bytes and the next call, where the rest of the `if` has any call named `kill`, such as that of a child. The control has the same crash, and calls `terminate`.
- **Cause:** script/files/trimming.py, `_leads_to_death`, matches `_KILLS` by the last name alone, whatever work comes first. `Trimmer._without_marker` then forgets that the stamp was missing.
- **Fix:** See [the rule](../a-stop-is-one-mark.md).
- **Test:** `tests/script/test_stops.py`.
- **Cost:** Such a resume may park.

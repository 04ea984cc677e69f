# A line that a command had read came back on a resume

- **Found by:** The docs and the journal admitted it.
- **How it showed:** The script got the header for a row.
- **Cause:** What a command took was inferred from how much was ready.
- **Fix:** A pipe's start is compared before and after, with tee(2). If that proves nothing, and no later read does, the
  resume parks.
- **Test:** `tests/script/test_standard_streams.py`.
- **Cost:** A script with commands and a slow pipe may park.

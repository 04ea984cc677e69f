# A resume repeated lines that hold a process id

- **Found by:** A model that attacked this release's fixes.
- **How it showed:** A log with `%(process)d` came again at each resume on a cluster.
- **Cause:** Every line of standard error that was not saved byte for byte counted as new.
- **Fix:** The script's own process id matches any number in a saved line. Masking all digits would drop new lines.
- **Test:** `tests/runner/test_output.py`.
- **Cost:** None. A line with a real duration still repeats.

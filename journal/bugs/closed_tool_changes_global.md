# A tool that changed a global by `Counter.subtract` passed as closed

- **Found by:** A model that read the fixes to early calls.
- **How it showed:** From reading: a replay skips a closed tool, and so its change.
- **Cause:** The list of changing functions lacked it, and missed any that was imported under another name.
- **Fix:** Both are covered.
- **Test:** `tests/early/test_same_work.py`.
- **Cost:** None measured.

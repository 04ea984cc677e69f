# A quoted field with a line break and a tab became two rows

- **Found by:** A model that tested these fixes, before any release
- **How it showed:** Both ran, with exit code 0.
- **Cause:** Where both readings fitted, the one with no quotes was taken.
- **Fix:** Such a file is refused.
- **Test:** `tests/client/test_rows.py`.
- **Cost:** None measured.

# `cancel --state queued --force` vouched for unrelated runs

- **Found by:** A model that tested these fixes, before any release
- **How it showed:** A live script counted as ended.
- **Cause:** All cancelled runs were looked at, whatever state was named.
- **Fix:** `--force` does not go with `--state`, and a cancel of the queue looks only at its own runs.
- **Test:** `tests/client/test_unheard_scripts.py`.
- **Cost:** None measured.

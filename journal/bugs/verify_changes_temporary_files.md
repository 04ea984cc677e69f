# `verify` changed files through temporary folders, links and finalizers

- **Found by:** A model that tested the operator's tools.
- **How it showed:** A kept mkdtemp folder was emptied, a link's target was overwritten, and a `__del__` wrote again.
- **Cause:** These paths counted as the run's own, or came after the hooks had gone.
- **Fix:** The kernel sends a verify's writes to private copies: see [verify-in-the-kernel](../verify-in-the-kernel.md).
- **Test:** `tests/script/test_verify.py`.
- **Cost:** None.

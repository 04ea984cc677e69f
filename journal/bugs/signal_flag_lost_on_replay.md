# A signal that only set a flag was lost on replay

- **Found by:** A model that tested the core
- **How it showed:** The resume went another way, with exit code 0.
- **Cause:** Only handlers that raised were recorded.
- **Fix:** Handled signals are counted, and replay raises the missing ones at the end of the same wait. Signals that stop a
  script are left out.
- **Test:** `tests/script/test_order.py`: a signal whose handler only notes it.
- **Cost:** None measured by itself.

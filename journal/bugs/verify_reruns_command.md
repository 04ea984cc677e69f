# `verify` ran a command, and redid a transaction

- **Found by:** A model that tested the operator's tools.
- **How it showed:** An old deployment replaced a newer one.
- **Cause:** A crossing that was cut short and may repeat went live.
- **Fix:** No crossing goes live in a trial, and the kernel refuses connections. No open transaction is
  redone.
- **Test:** `tests/script/test_verify.py`.
- **Cost:** None.

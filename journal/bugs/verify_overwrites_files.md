# `verify` overwrote a file through C code

- **Found by:** A model that tested the operator's tools.
- **How it showed:** An old result replaced a newer one.
- **Cause:** Only Python's own writes knew of a trial.
- **Fix:** The kernel sends a verify's writes to private copies: see [verify-in-the-kernel](../verify-in-the-kernel.md).
- **Test:** `tests/script/test_verify.py`.
- **Cost:** It needs Linux 5.9.

# `verify` committed to SQLite

- **Found by:** A model that tested the operator's tools.
- **How it showed:** Rows were deleted, also by any run of 0.1.0.
- **Cause:** Statements past the record ran for real.
- **Fix:** The kernel sends a verify's writes to private copies: see [verify-in-the-kernel](../verify-in-the-kernel.md).
- **Test:** `tests/script/test_verify.py`.
- **Cost:** A database that it opens for writing is copied.

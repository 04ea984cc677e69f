# A warm interpreter trusted the wrong roots

- **Found by:** The project's own documents admitted it, and a model wrote its script.
- **How it showed:** `SSL_CERT_FILE` was ignored by aiohttp.
- **Cause:** OpenSSL read it at import, where no hook sees it.
- **Fix:** `SSL*` variables choose the interpreter.
- **Test:** `tests/runner/test_warm.py`.
- **Cost:** None measured by itself.

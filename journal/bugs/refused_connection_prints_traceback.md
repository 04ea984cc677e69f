# A refused connection printed a traceback on Python 3.13

- **Found by:** A model that tested the SDKs
- **How it showed:** Standard error had an ignored `AttributeError` from a finalizer.
- **Cause:** The error was raised while `HTTPResponse` was half made.
- **Fix:** Its first read raises it.
- **Test:** `tests/transport/test_as_the_client_would.py`: a refused connection leaves no response half made.
- **Cost:** None measured.

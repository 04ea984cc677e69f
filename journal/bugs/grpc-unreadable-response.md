# A streamed gRPC response that could not be read did not end its call

- **Found by:** A model that tested the connectors
- **How it showed:** `code()` then hung, with no crash.
- **Cause:** The response was read outside the library, which never learnt of the failure.
- **Fix:** The call is cancelled, and ends with the library's own status.
- **Test:** `tests/script/test_clients.py`: a gRPC stream ends at a response that cannot be read.
- **Cost:** None measured.

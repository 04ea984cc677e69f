# A gRPC stream that failed to begin parked the resume

- **Found by:** A model that compared each driver with plain Python
- **How it showed:** After an error from a closed channel or a serializer, the call counted as cut short.
- **Cause:** Its step was never ended.
- **Fix:** The error is saved.
- **Test:** `tests/script/test_clients.py`: a gRPC stream that fails to begin.
- **Cost:** None measured.

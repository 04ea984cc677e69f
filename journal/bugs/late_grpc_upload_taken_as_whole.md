# A gRPC upload that had passed its deadline could succeed

- **Found by:** The project's own tests, once, under load
- **How it showed:** The call returned a response where Python raises DEADLINE_EXCEEDED.
- **Cause:** Our regression. What had been drawn was sent as a whole upload with no time left, and the server sometimes
  answered first.
- **Fix:** Such an upload is never ended, so only the deadline can end the call.
- **Test:** `tests/script/test_clients.py`: test_a_grpc_stream_can_be_cancelled_and_a_deadline_covers_an_upload, by chance.
- **Cost:** None measured by itself.

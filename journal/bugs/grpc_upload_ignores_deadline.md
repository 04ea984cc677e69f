# Grpc upload ignores deadline

- **Found by:** A model that tested the drivers
- **How it showed:** An upload's deadline did not cover its generator.
- **Cause:** That ran before the call.
- **Fix:** Drawing stops at the deadline, and the call gets what is left of it.
- **Test:** `tests/script/test_clients.py`: test_a_grpc_stream_can_be_cancelled_and_a_deadline_covers_an_upload.
- **Cost:** None.

# Grpc cancel hangs

- **Found by:** A model that tested the drivers
- **How it showed:** Cancelling an open stream hung.
- **Cause:** We waited for a text that grpcio never sets then.
- **Fix:** The text is read if it is there.
- **Test:** `tests/script/test_clients.py`: test_a_grpc_stream_can_be_cancelled_and_a_deadline_covers_an_upload.
- **Cost:** None.

# Grpc replayed stream lacks methods

- **Found by:** A model that tested the connectors
- **How it showed:** A replayed stream had no `done`.
- **Cause:** It was a class of our own.
- **Fix:** It is a subclass of grpcio's.
- **Test:** `tests/script/test_clients.py`:
  test_a_grpc_upload_may_fill_one_message_again_and_a_replayed_stream_is_a_future.
- **Cost:** None.

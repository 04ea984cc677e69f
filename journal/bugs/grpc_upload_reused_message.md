# Grpc upload reused message

- **Found by:** A model that tested the connectors
- **How it showed:** A gRPC upload sent its last chunk every time.
- **Cause:** The messages were listed before they were serialized.
- **Fix:** Each is copied as it is drawn.
- **Test:** `tests/script/test_clients.py`:
  test_a_grpc_upload_may_fill_one_message_again_and_a_replayed_stream_is_a_future.
- **Cost:** A copy of each message.

# gRPC stream cancelled by Ctrl-C is replayed

- **Found by:** A model that tested the core and the connectors
- **How it showed:** After `finally: stream.cancel()` and Ctrl-C, the resume got 1 of 3 messages, and then `CANCELLED`.
- **Cause:** The cancellation was saved as the stream's outcome.
- **Fix:** See [the rule](../a-stop-is-one-mark.md#ends-that-are-no-failures).
- **Test:** `tests/script/test_broken_off.py`.
- **Cost:** The resume parks where it reads past the saved messages, as after a kill.

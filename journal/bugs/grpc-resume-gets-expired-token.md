# A resumed gRPC client was given an expired token

- **Found by:** A model that tested the connectors
- **How it showed:** With google-auth, the first new call failed as `UNAUTHENTICATED`.
- **Cause:** gRPC runs a sign-in plugin on its own thread, so its request for a token was recorded. Replay runs no plugin, and the
  first new call took that answer.
- **Fix:** A plugin is part of its call, and nothing in it is recorded. Runs that began under 0.2.0 go on as before.
- **Test:** `tests/script/test_clients.py`: a gRPC plugin fetches a new token after a crash.
- **Cost:** A resume fetches a token again.

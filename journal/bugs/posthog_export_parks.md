# PostHog's exports parked every resume

- **Found by:** A model that tested the SDKs
- **How it showed:** They were recorded as side effects.
- **Cause:** Version 8 posts to a new path.
- **Fix:** That path is known too.
- **Test:** `tests/transport/test_as_the_client_would.py`: PostHog's exports are not recorded.
- **Cost:** None measured.

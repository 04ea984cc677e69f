# A retry parks if its token is new

- **Found by:** A model that tried to break the fixes to retries
- **How it showed:** A script that signs a token in each attempt parked at every earlier side effect.
- **Cause:** A retry compares accounts by their tokens, so that it gives no customer another's result.
- **Fix:** None yet. Nothing shows that two opaque tokens are one account's. A JSON web token could be compared by its claims.
- **Test:** `tests/reproductions/local/retry_parks_with_a_new_token.py`.
- **Cost:** It is open.

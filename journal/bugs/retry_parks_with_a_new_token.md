# A retry parks if its token is new

- **Found by:** A model that tried to break the fixes to retries
- **How it showed:** A script that signs a token in each attempt parked at every earlier side effect.
- **Cause:** A retry compares accounts by their tokens, so that it gives no customer another's result.
- **Fix:** A JSON web token is compared by its claims, less its times. An opaque token cannot be fixed: a new token of the same account and another customer's token make the same two records, and only a park is right for both.
- **Test:** `tests/client/test_retry.py`, and for opaque tokens `tests/reproductions/local/retry_parks_with_a_new_token.py`.
- **Cost:** None.

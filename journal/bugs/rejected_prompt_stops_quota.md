# One rejected prompt stopped its quota for half an hour

- **Found by:** A model that tested the quota
- **How it showed:** After a 400 for a prompt of 3 MB, no call left under `30000itpm`.
- **Cause:** The estimate of an unanswered call became a debt with no cap.
- **Fix:** A request that is turned away counts for no tokens. Any other debt that no server has stated is capped at the
  limit.
- **Test:** `tests/session/test_blame.py`, `test_a_prompt_that_fails_does_not_stop_its_quota`.
- **Cost:** A provider that counts the tokens of refused requests can see more than the limit.

# A limit on tokens hid every 429 for ten minutes

- **Found by:** A model that tested the quota
- **How it showed:** Under any `tpm`, a script that falls back on a 429 never saw it.
- **Cause:** Any call with no `max_tokens`, the refused one included, counted as a possible overdraft.
- **Fix:** It takes another such call that is being answered, one that ended with unknown usage, or one that went past the
  limit. Gateways tell each other.
- **Test:** `tests/session/test_blame.py`, `test_a_limit_on_tokens_hides_no_refusal_that_nothing_of_ours_caused`.
- **Cost:** None.

# Streams with no usage passed a limit on tokens

- **Found by:** A model that tested the quota
- **How it showed:** 48,000 tokens went in 35 s under `10000tpm`.
- **Cause:** Each counted for 256 tokens.
- **Fix:** An answer with no usage counts for the text in it, under rates and the limits on waste. Now 9,000 go.
- **Test:** `tests/session/test_finding_quotas.py`, `test_a_stream_that_states_no_usage_counts_for_its_length`.
- **Cost:** One more scan of each model's answer. Hidden reasoning is not counted.

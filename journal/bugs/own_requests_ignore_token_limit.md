# Requests behind a proxy counted for 256 tokens

- **Found by:** A model that tested the quota.
- **How it showed:** The server had six times its limit.
- **Cause:** The gateway never saw them.
- **Fix:** `Need.own` carries the request, and its usage is read.
- **Test:** `tests/quota/test_slots.py::test_a_request_that_the_script_sends_counts_for_its_tokens`.
- **Cost:** The request's bytes go to the gateway too.

# Requests lost their model's slots when a gateway drained

- **Found by:** A model that tested the quota
- **How it showed:** Eight calls ran under `model[gpt-4o]=4`.
- **Cause:** The runner asked the next gateway for a slot without the request.
- **Fix:** It sends the request, from which the gateway takes only the quota.
- **Test:** `tests/session/test_finding_quotas.py`,
  `test_a_request_that_has_changed_gateways_keeps_its_models_slot_until_it_ends`, for the gateway's side.
- **Cost:** The request crosses the network once more.

# Prompts that named files passed a budget 21 times

- **Found by:** A model that tested teams
- **How it showed:** A pool of 32 small requests each had the model read 20,000 tokens.
- **Cause:** What was set aside went by the request's bytes.
- **Fix:** A request that names a file or stored state, or has a hosted tool, sets aside 200,000 more tokens, or the team's largest prompt if that is larger. Going by the first such answer would fail if the first file were small.
- **Test:** `tests/session/test_charges.py`: test_prompts_that_are_larger_than_their_requests_pass_a_budget_by_one_call.
- **Cost:** Under a budget, only one such call is in flight for each 200,000 tokens that are left, and a lost gateway takes that much with each.

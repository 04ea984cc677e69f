# One run's 429 held back everyone's side effects

- **Found by:** A model that tested the quota.
- **How it showed:** Another key's POST waited for 10 minutes.
- **Cause:** A pause was the whole host's.
- **Fix:** A pause has a key and a route (`gateway/scopes.py`), and the longer it is, the fewer calls it concerns.
- **Test:** `tests/quota/test_slots.py::test_a_refusal_holds_back_only_the_side_effects_that_it_concerns`.
- **Cost:** A limit that two keys share, with no declared quota, can refuse the second's side effect.

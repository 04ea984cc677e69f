# Guesses used up an undeclared limit, and an idempotent side effect was refused

- **Found by:** A model that tested the quota
- **How it showed:** A POST got 429 where plain Python got 200 every time.
- **Cause:** A refusal that guesses may have caused was hidden only for prefetchable calls.
- **Fix:** A side effect that is marked idempotent goes again after `Retry-After` too, under the same rule. Any other still shows its
  refusal: [slots.md](../slots.md#what-cannot-be-had) says why.
- **Test:** `tests/quota/test_slots.py`: test_an_idempotent_side_effect_sees_only_refusals_that_no_guess_can_have_caused.
- **Cost:** The server may see such a request more than once with no crash, and the script waits out the pause.

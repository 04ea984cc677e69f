# Side effects that a provider's pause held back left in any order

- **Found by:** A model that attacked the cluster's fixes
- **How it showed:** Tasks sent three statuses a second apart, and the first was refused. The server was left with an early one.
- **Cause:** Each held side effect woke by itself at the end of the pause. Sending a refused idempotent one again made that worse, which
  was a regression.
- **Fix:** A side effect waits for each earlier one of its run that was held back at the same provider, until that has its answer or the head
  start that the script gave it. A refused one is not sent again once a later one has gone.
- **Test:** `tests/quota/test_slots.py`: test_side_effects_that_a_pause_holds_back_keep_their_order_and_their_spacing.
- **Cost:** A side effect can wait out a pause that concerns only an earlier one's route. Of idempotent ones that overlap, only the last is
  spared a refusal.

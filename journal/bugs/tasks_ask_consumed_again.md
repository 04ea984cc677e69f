# A resumed pool's shadow asked consumed prompts again

- **Found by:** A model that checked clients' records
- **How it showed:** 44 unused requests in 14 of 206 restarted runs. The output was right.
- **Cause:** A shadow was forked as work went to a pool, while that pool's recorded calls were yet to be replayed. It counted
  them as new occurrences.
- **Fix:** None is forked there until those calls have been replayed. The finder's script showed the bug in 4 of 9 tries
  before, and 0 of 12 after.
- **Test:** `tests/script/test_order.py`: test_no_shadow_is_forked_at_a_pool_whose_calls_are_yet_to_be_replayed.
- **Cost:** A resumed pool's first new calls may not start early.

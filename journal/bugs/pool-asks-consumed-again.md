# A shadow sent a pool's finished prompts again

- **Found by:** A model that checked a record of clients' requests
- **How it showed:** 46 requests were made for 24 calls.
- **Cause:** A pass redid the pool's jobs, and counted their calls as second occurrences.
- **Fix:** A snapshot that another thread has summoned guesses at no call that has been made.
- **Test:** `tests/faults/test_late_nodes.py`: test_a_resumed_pool_asks_for_no_consumed_answer_again.
- **Cost:** Such a snapshot starts no true repeat early.

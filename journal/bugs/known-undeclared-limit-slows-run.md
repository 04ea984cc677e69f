# Wrong guesses slow a run at a server with an undeclared limit

- **Found by:** A model that tested the quota
- **How it showed:** A run took 23 s in place of 8 at a server that queues requests.
- **Cause:** A limit is learnt only from the harm done.
- **Fix:** None. It is open.
- **Test:** An expected failure in `tests/quota/test_slots.py`.
- **Cost:** None.

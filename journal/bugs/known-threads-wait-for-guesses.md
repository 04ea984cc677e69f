# A new thread pool's calls wait behind guesses

- **Found by:** A model that tested the quota
- **How it showed:** Eight calls of 3 s waited for another run's guesses of 20 s, which had filled the quota.
- **Cause:** A run's seat widens only once its calls are needed, and guesses are stopped only under a cancellable quota.
- **Fix:** None. It is open.
- **Test:** An expected failure in `tests/quota/test_slots.py`.
- **Cost:** None.

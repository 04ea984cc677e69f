# A lock that replay did not take again lost the order

- **Found by:** A model that attacked the fixes
- **How it showed:** After a double-checked login, results came in another order.
- **Cause:** Our regression. Giving up on the lock dropped all of its thread's later waits.
- **Fix:** A thread's locks are skipped once it comes to a later wait. A condition's own takings are not ordered.
- **Test:** `tests/script/test_order.py`: threads that need their lock in only one attempt.
- **Cost:** None measured by itself.

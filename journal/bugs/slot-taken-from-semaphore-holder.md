# A thread that held a semaphore never got its slot back

- **Found by:** a model that attacked the fixes to slots
- **How it showed:** Sixteen threads hung, with a command behind a semaphore beside an HTTP tool. It was a regression of
  semaphore-in-tool-deadlocks.md, and never released.
- **Cause:** A tool that had given way asked again with the lowest rank, behind holders that were waiting for its semaphore.
- **Fix:** A tool that is about to send ranks as a request does.
- **Test:** tests/script/test_slots.py, the two cases of a command "behind" a semaphore or a lock.
- **Cost:** None measured by itself.

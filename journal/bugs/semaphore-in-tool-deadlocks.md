# A semaphore or lock inside a tool deadlocked its quota

- **Found by:** a model that tested the core
- **How it showed:** Forty tasks behind `Semaphore(5)` under a quota of 16 sent nothing. On a cluster, other runs hung too.
- **Cause:** A tool held its slot from its start, and gave it up for each request, which then queued behind the tools that
  had yet to begin. Those took all the slots, and waited for the semaphore.
- **Fix:** No call waits behind one of the same script that has sent nothing and is of lower rank: see journal/slots.md.
- **Test:** tests/script/test_slots.py, "behind a semaphore" and "in tools behind a semaphore".
- **Cost:** None measured by itself.

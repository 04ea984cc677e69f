# Pool jobs began in another order on a resume, and parked for good

- **Found by:** a model that tested the core
- **How it showed:** Jobs that drew from a shared counter or a seeded generator before their first call diverged on 5 resumes
  of 18.
- **Cause:** A job had a place in the order only from its first call.
- **Fix:** The start of each job that the script submits takes the baton, for 10 ms at most. The same scripts then resumed 30
  times of 30.
- **Test:** tests/script/test_order.py, "jobs that count as they begin".
- **Cost:** Up to 32 starts between two calls go one at a time, for up to 10 ms each. Later ones are not ordered, so that a
  pool that only computes keeps its speed.

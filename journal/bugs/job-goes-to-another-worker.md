# A job went to another worker on a resume

- **Found by:** a model that compared threads' resumes with their first attempts
- **How it showed:** Workers that put their own number, or a session kept in a `threading.local`, into their requests parked
  on every resume, with no way on.
- **Cause:** A job kept its name whichever worker took it, but which worker that was, was left to chance.
- **Fix:** The worker is recorded with each job of a queue, an executor or a `ThreadPool`, and replay keeps the job for it.
  If it does not come in 10 s, any worker may take it, as before.
- **Test:** tests/script/test_order.py, the three "workers of" cases.
- **Cost:** One trail entry for each job, and at most 200 between two calls.

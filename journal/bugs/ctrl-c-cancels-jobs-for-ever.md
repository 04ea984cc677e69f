# A resume waited a minute for jobs that Ctrl-C had cancelled

- **Found by:** a model that stopped threaded scripts at random moments
- **How it showed:** After Ctrl-C in `asyncio.run` with `to_thread` jobs still queued, 5 resumes of 12 stood still, each job
  for 60 s before a park.
- **Cause:** A cancel was left out of the record only if a signal's handler had raised. asyncio's handler cancels its task
  and returns.
- **Fix:** A cancel is not recorded if any Ctrl-C or SIGTERM has come since the job was made.
- **Test:** tests/script/test_ctrl_c.py, `test_jobs_that_it_cancelled_are_done_by_the_resume`.
- **Cost:** None measured by itself.

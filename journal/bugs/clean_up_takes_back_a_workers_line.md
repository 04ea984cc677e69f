# Taking back a clean-up cut off a worker's line

- **Found by:** A model that tested local runs, batches and retries
- **How it showed:** Futures' callbacks appended to one file at Ctrl-C, and 7 of 63 resumes lost a result.
- **Cause:** Any thread's appends counted as those of the main thread's clean-up.
- **Fix:** Only the main thread's count, so the resume sees another writer and parks.
- **Test:** `tests/reproductions/local/clean_up_takes_back_a_workers_line.py`.
- **Cost:** None measured.

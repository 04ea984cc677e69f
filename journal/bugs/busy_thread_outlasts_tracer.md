# Busy thread outlasts tracer

- **Found by:** A model that tried the docs' limits
- **How it showed:** A thread computes for 8 s and then pays through C code, while the main thread waits for a call. After a crash it pays again, with exit code 0. At the resume's first new call, another thread is more than 1 to 5 s of computing behind, and its next act is in C. The control has no crash.
- **Cause:** script/boundary/fence/guard.py, `Guard.await_quiet`, gives up after 500 looks or 5 s, and `Fence._catch_up` in fence.py then lifts the tracer all the same.
- **Fix:** None yet. There was no time for an attempt.
- **Test:** `tests/reproductions/exemptions/busy_thread_outlasts_tracer.py`, expected to fail.
- **Cost:** None measured.

# A resume parked by chance after a `ThreadPool`'s jobs had written to a file

- **Found by:** A failure in CI, which then repeated in 20 of 32 runs of that test alone
- **How it showed:** Two jobs each printed a line to one file. The resume parked, and said that it wrote something else there.
- **Cause:** A pool's writes were heard only after one of them had left the process. So a race decided whether the second job's were, and a replay that lost it waited for them in vain.
- **Fix:** Writes are heard from the moment that a job is taken. A class of file counts as hooked only once it is, which alone changed nothing (21 failures in 42).
- **Test:** `tests/script/test_sums_ordinary.py::test_it_resumes_unaided`, whose case of a `ThreadPool` then passed 42 times in 42.
- **Cost:** A script with a `ThreadPool` has its writes heard from its first job, as one with threads of its own has.

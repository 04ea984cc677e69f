# A resume prints other text after a library's first thread or task

- **Found by:** The tests, run on Python 3.12
- **How it showed:** A resumed script printed another order of trio's tasks, and exited with 0.
- **Cause:** Any thread's start ended the check of output in order, by an event that only 3.12 and later raise. The main thread's own account began only at its next call.
- **Fix:** A library's thread leaves the output in order until it writes, as on 3.11. For a library's asyncio task or pool job, see [the later fix](text_at_first_thread_not_compared.md).
- **Test:** `tests/script/test_sums.py` on 3.12, and `test_sums_first_thread.py`.
- **Cost:** None measured.

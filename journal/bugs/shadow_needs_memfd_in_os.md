# The shadow stopped on conda's Python

- **Found by:** A model that ran the shadow's tests on conda's build of Python 3.13.
- **How it showed:** Calls behind heavy local work, or behind a library's log or cache, ran in order.
- **Cause:** That build has no `os.memfd_create`. Only the runner allowed for it.
- **Fix:** All three users go through `core/memory_files.py`.
- **Test:** `tests/early/test_same_work.py`.
- **Cost:** Nothing: other builds make the same call as before.

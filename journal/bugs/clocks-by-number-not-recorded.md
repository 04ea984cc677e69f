# `thread_time` and `clock_gettime` were not recorded

- **Found by:** a model that compared threads' resumes with their first attempts
- **How it showed:** They gave other values on a resume.
- **Cause:** They were missing from the clocks that are replaced.
- **Fix:** They read the same clocks as `time.time` and the rest. Other clock numbers are recorded as they are.
- **Test:** tests/script/test_order.py, "clocks by their numbers".
- **Cost:** None measured by itself.

# `run_in_executor` refused keywords

- **Found by:** A model that attacked the fixes
- **How it showed:** A TypeError, with no crash.
- **Cause:** Our regression. The stand-in took none.
- **Fix:** It passes them on.
- **Test:** `tests/script/test_order.py`: a job that is given by keywords.
- **Cost:** None measured by itself.

# A cluster run could not go on with a higher limit

- **Found by:** A model that tested the operator's tools
- **How it showed:** The same id was refused as having other settings.
- **Cause:** Limits counted among what must be equal, and a finished run was never reopened.
- **Fix:** The ending names the limit that was passed, and a submit that raises it reopens the run.
- **Test:** `tests/protocol/test_late.py`: test_a_run_that_passed_a_limit_goes_on_with_a_higher_one.
- **Cost:** None.

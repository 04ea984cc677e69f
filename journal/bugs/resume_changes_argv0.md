# `resume` made `sys.argv[0]` absolute

- **Found by:** A model that tested the operator's tools.
- **How it showed:** A resumed script sent another path than under Python, and `verify` failed on healthy runs.
- **Cause:** The launch file had only the absolute path.
- **Fix:** It has the name as it was typed.
- **Test:** `tests/script/test_operators_steps.py`.
- **Cost:** None.

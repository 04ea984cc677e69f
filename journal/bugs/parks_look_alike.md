# The parks of requests to one address could not be told apart

- **Found by:** A model that tested the operator's tools.
- **How it showed:** Two payments in flight parked with the same words, so an operator had to guess which one `settle`
  decided.
- **Cause:** A request was shown by its address and its length.
- **Fix:** A park adds the first fields of the query and the body. Those named like secrets are left out, and long
  values are shortened.
- **Test:** `tests/script/test_operators_steps.py`.
- **Cost:** None outside a resume.

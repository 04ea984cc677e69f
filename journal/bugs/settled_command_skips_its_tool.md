# Settling a command with its exit code skipped the rest of its tool

- **Found by:** A model that tested the operator's tools.
- **How it showed:** After `settle --done --value 0`, the tool's later side effect was never made, and the run exited
  with 0.
- **Cause:** Any value for a step inside a tool was taken for the tool's result.
- **Fix:** `0` and the form with `returncode` are the command's. Giving it every number and text was tried first, but
  0.2.0 documented those as the tool's result, and whoever has finished the tool's work by hand would get it twice. The
  park now says which is which. A new settlement's JSON ends with a newline, so that old ones replay as they ran, and
  old nodes can read new ones.
- **Test:** `tests/script/test_operators_steps.py`.
- **Cost:** None.

# A repeated `submit --batch` was refused after `retry --batch --env`

- **Found by:** A model that tested the operator's tools, as a lead
- **How it showed:** The very command that had made the batch got "submitted before with another $MODE".
- **Cause:** A retry replaces the batch's variables, and a repeat was compared only with those.
- **Fix:** The batch keeps its first variables, in a field that earlier releases ignore. A repeat may give each as it was or as it is.
- **Test:** `tests/client/test_crossing_commands.py`.
- **Cost:** None. After `retry --batch --script`, a repeat still needs the new code.

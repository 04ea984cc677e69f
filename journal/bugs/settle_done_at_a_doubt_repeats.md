# `settle --done` at a doubt acted as `--not-done`

- **Found by:** A model that tested the operator's tools
- **How it showed:** A retried run was resumed, and parked. Its operator found the retry's payment and answered `--done`. The run paid again.
- **Cause:** Any settlement cleared a doubt. `--done` was refused only [after a restore](settle_done_after_restore_repeats.md).
- **Fix:** It is refused at every doubt, and at a deadline, which also names no call. That holds locally and at a gateway.
- **Test:** `tests/client/test_retry_lines.py`.
- **Cost:** A program that answers such parks with `--done` has to say `--not-done`.

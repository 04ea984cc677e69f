# A pipe was ready too soon on replay

- **Found by:** A model that tested resuming
- **How it showed:** `select` found a command's output at once, where it had timed out.
- **Cause:** Nothing recorded `select`.
- **Fix:** Timed waits on pipes are recorded, for `select.select` and the default selector.
- **Test:** `tests/script/test_order.py`: a pipe that select found empty.
- **Cost:** None measured by itself.

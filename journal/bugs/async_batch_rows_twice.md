# Tasks saved their batches twice

- **Found by:** A model that tested resuming
- **How it showed:** Whole batches were in the file twice after a resume.
- **Cause:** Another task filled each batch on replay, and notes of files go by the task.
- **Fix:** Tasks go on in the recorded order. See [the order of threads and tasks](../order-of-threads.md).
- **Test:** `tests/script/test_order.py`: tasks whose answers come together.
- **Cost:** None measured by itself.

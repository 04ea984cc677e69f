# Tasks drew the same `uuid4`

- **Found by:** A model that tested resuming
- **How it showed:** Tasks inside a tool on a worker thread drew equal ids and tokens, with no crash.
- **Cause:** The stream was named after the tool's strand, but counted by each task's.
- **Fix:** A task draws from its own stream, and a call counts its own draws.
- **Test:** `tests/script/test_order.py`: test_tasks_in_a_tool_on_a_thread_draw_different_numbers.
- **Cost:** None measured by itself.

# A writer thread that drains its queue wrote lines and rows twice

- **Found by:** A model that tested the core
- **How it showed:** A thread took `get()` and then `get_nowait()` until `Empty`, and appended each batch. After one SIGKILL, 18
  results became 19 to 21 lines or rows, with exit code 0.
- **Cause:** Only a queue's timed waits were recorded. So replay cut the batches elsewhere, left out as many appends as were on
  record, and wrote the rest again.
- **Fix:** `get_nowait`, `get(False)`, `empty`, `full` and `qsize` are recorded when the script calls them and has used threads.
  Replay waits for an item that was there. One run-length note for each batch was considered, but a note that Ctrl-C's clean-up
  left would then have applied to a later loop.
- **Test:** `tests/script/test_order.py`, "a writer's batches". The tester's script was right in 12 of 12 resumes, where 10 of 12
  had been wrong.
- **Cost:** One entry for each look, up to 200,000 in an attempt. Later looks, and those that may follow from a signal, are still not recorded.

# After Ctrl-C, a writer's last batch was doubled and its next line lost

- **Found by:** A model that attacked the fix for batches
- **How it showed:** With `finally: q.put(None)`, the writer appended what it had left. The resume appended that again, left the
  next line out, and exited with 0.
- **Cause:** A worker's notes go by the number of the item that it has. A real item took the sentinel's number, and with it the
  sentinel's append.
- **Fix:** The record names an item that a clean-up has put. Before a resume does anything new, it forgets what the worker did
  with that item. If that added lines or rows, it parks first, so that they can be taken out. Taking them back unaided was not
  tried.
- **Test:** `tests/script/test_last_words.py`: the two tests of the clean-up's sentinel.
- **Cost:** That park. A writer that had nothing left no longer parks.

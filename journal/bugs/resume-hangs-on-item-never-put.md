# Workers waited for an item that the resume never put

- **Found by:** a model that attacked the fixes to threads
- **How it showed:** A resume hung after Ctrl-C, whose clean-up had queued one more item. It was a regression, and never
  released.
- **Cause:** A timed `get` waited for another worker to take its recorded item, with no limit while the queue was empty.
- **Fix:** Once the recorded order is over, it waits only for an item that is there.
- **Test:** tests/script/test_ctrl_c.py, `test_workers_do_not_wait_for_an_item_that_only_its_clean_up_had_put`.
- **Cost:** None measured by itself.

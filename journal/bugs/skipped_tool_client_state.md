# A client's cache was lost with a skipped tool

- **Found by:** A model that tested resuming
- **How it showed:** A name was resolved again, to another address.
- **Cause:** A client was assumed to keep nothing.
- **Fix:** A tool is not skipped if a client in its reach holds a text of its result. Comparing all of a client's state would
  park every tool with a connection pool.
- **Test:** `tests/script/test_tool_replay.py`: test_a_tool_whose_client_kept_the_answer_is_not_skipped.
- **Cost:** None measured by itself.

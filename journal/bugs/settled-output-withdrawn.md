# Settling a stream took shown output back

- **Found by:** A model that wrote scripts for the known issues; a model that checked a record of clients' requests
- **How it showed:** Lines vanished, and a follower got two answers joined.
- **Cause:** The saved output was cut back to the stream's start.
- **Fix:** It stays, and replay goes on after it. See [replayed output](../replayed-output.md).
- **Test:** `tests/faults/test_cut_short.py`:
  test_a_printed_stream_that_is_settled_keeps_what_was_shown_and_prints_its_second_answer.
- **Cost:** The output holds the first answer's start.

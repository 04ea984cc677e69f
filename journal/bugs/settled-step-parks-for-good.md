# A command or stream that had printed could never be finished

- **Found by:** A model that checked a record of clients' requests
- **How it showed:** Each settlement parked again on other text.
- **Cause:** Its second try was held against the output of its first.
- **Fix:** The script says when it makes a step again, and from there the saved output need not recur. See [replayed
  output](../replayed-output.md).
- **Test:** `tests/runner/test_output.py`: test_what_a_step_printed_before_it_was_made_again_stays.
- **Cost:** None.

# A time limit did not run out on replay

- **Found by:** A model that tested resuming
- **How it showed:** An item that was late was published as passed.
- **Cause:** Replayed calls take no time, so the timer had all of it left.
- **Fix:** After each wait replay leaves the timer what it had left. When the script clears or sets it, a different outcome
  parks.
- **Test:** `tests/script/test_order.py`: test_a_time_limit_that_runs_out_in_only_one_attempt_parks.
- **Cost:** None measured by itself.

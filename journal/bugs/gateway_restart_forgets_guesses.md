# A gateway's guesses were forgotten when it stopped

- **Found by:** A model that tested the quota
- **How it showed:** After a SIGTERM, a run's write got a 429 that its guesses at the old gateway had earned.
- **Cause:** A dead gateway's row, with its signals, is removed within a beat.
- **Fix:** Each gateway enters the guesses of one that has vanished in its own accounts, and so passes them on. The run
  parks.
- **Test:** `tests/session/test_blame.py`, `test_the_guesses_of_a_gateway_that_is_gone_count_for_a_minute`.
- **Cost:** For a minute they count under every key.

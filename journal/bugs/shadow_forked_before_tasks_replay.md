# A resumed script's shadow asked its tasks' consumed prompts again

- **Found by:** A fault campaign.
- **How it showed:** Three prompts of a `gather` were guessed as second occurrences. The output was right.
- **Cause:** From reading: the guard in [tasks_ask_consumed_again.md](tasks_ask_consumed_again.md) covered only the forks at
  a pool or a loop. A wait for the last replayed call before them could fork too.
- **Fix:** No fork is made while threads or tasks have calls to replay, until the first new step.
- **Test:** `tests/script/test_order.py`.
- **Cost:** None measured.

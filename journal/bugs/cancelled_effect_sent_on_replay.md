# Replay sent a side effect that the run had given up on

- **Found by:** A model that tested resuming
- **How it showed:** An order was sent after its withdrawal.
- **Cause:** The task had been cancelled as it waited for a slot or a lock. That left no record, and on replay the wait
  was short.
- **Fix:** A tool's cancelled wait for its slot is noted and held. A new request that is a side effect waits for the
  timers that the record still has. See [giving up](../giving-up.md).
- **Test:** `tests/transport/test_giving_up.py`: a tool that was cancelled as it waited for its slot; a side effect that
  a timeout had kept the task from.
- **Cost:** None measured.

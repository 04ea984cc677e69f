# A resume on a machine whose clock is ahead moves the monotonic clock on (open)

- **Found by:** A model that tested the operator's tools.
- **How it showed:** A loop with a deadline of 300 s stopped early, with exit code 0, on a runner whose wall clock was 10 minutes ahead.
- **Cause:** The time for which a run was down is the difference of two machines' wall clocks.
- **Fix:** None. Leaving that time out would keep tokens alive after they have expired. The store's clock changes at a failover, and a runner that is paused while it asks for it would be misled by the pause, even where all clocks agree.
- **Test:** `tests/transport/test_inputs.py`, expected to fail.
- **Cost:** Nothing: no code changed.

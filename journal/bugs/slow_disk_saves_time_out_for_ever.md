# Large saves on a slow disk timed out for ever

- **Found by:** A model that overloaded the cluster
- **How it showed:** 1 of 24 runs finished in 190 s.
- **Cause:** Each save was cut at 20 s and sent again at once, which kept the disk full.
- **Fix:** A statement that has run out of time waits for a while, and then gets four times as long.
- **Test:** `tests/protocol/test_overload.py`: test_a_statement_that_outlasts_its_deadline_gets_a_longer_one.
- **Cost:** Its first try is still wasted: all 24 finished in 186 s, with 2.5 GB written, in one run on a busy machine.

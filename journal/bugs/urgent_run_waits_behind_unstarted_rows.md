# An urgent run waited behind rows that had never begun

- **Found by:** A model that overloaded the cluster
- **How it showed:** Dozens of rows of priority 0 started before a run of priority 100.
- **Cause:** A run that a runner had refused was queued as one that had lost its gateway.
- **Fix:** Only a run that has a trail keeps that place.
- **Test:** `tests/protocol/test_overload.py`: test_only_a_run_that_has_begun_keeps_its_place_at_the_front.
- **Cost:** None measured.

# The limits on waste began afresh with each attempt

- **Found by:** A model that tested the cluster, as a suspicion.
- **How it showed:** By reading.
- **Cause:** A session knew nothing of earlier ones.
- **Fix:** It reads their spans from the timeline.
- **Test:** `tests/quota/test_slots.py::test_the_limit_on_waste_holds_over_a_runs_attempts`.
- **Cost:** A resume reads the timeline. Spans that a dead gateway had not saved are missed.

# One long call was remembered for ever

- **Found by:** A model that tested the cluster, as a suspicion.
- **How it showed:** By reading: every lost gateway's share was then locked for that long.
- **Cause:** A running maximum.
- **Fix:** It is the maximum of the last hour (`quota/peak.py`).
- **Test:** `tests/quota/test_slots.py::test_one_long_call_is_forgotten_in_time`.
- **Cost:** None.

# A stall of the store exceeded a rate

- **Found by:** A model that tested the cluster.
- **How it showed:** Nine requests came in a minute, of five.
- **Cause:** A side effect was charged before its intent was saved.
- **Fix:** Its charge does not age until it has left.
- **Test:** `tests/quota/test_slots.py::test_a_side_effect_counts_against_a_rate_from_when_it_leaves`.
- **Cost:** None.

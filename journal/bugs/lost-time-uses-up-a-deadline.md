# A wait of ours used up a deadline by the clock

- **Found by:** The models that wrote the quota
- **How it showed:** A script printed "late" after a read that had only waited for its slot.
- **Cause:** Only side effects were guarded, and mostly against stalls.
- **Fix:** See [Timers and waits for a slot](../timers-and-slot-waits.md), which also has what stays open.
- **Test:** `tests/script/test_slot_waits.py`, `tests/script/test_deadline_shapes.py` and `tests/faults/test_stalled.py`.
- **Cost:** A park, once for each line. Under a quota or on a cluster, a reading also notes its place.

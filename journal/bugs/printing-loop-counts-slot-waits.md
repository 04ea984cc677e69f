# A loop that printed on `queue.Empty` printed extra lines under a quota

- **Found by:** A model that compared the build with 86da5a3f
- **How it showed:** It printed `waiting` while its job waited for a slot, and never under Python.
- **Cause:** Every loop that only waits again was taken for a heartbeat, and went by the true time.
- **Fix:** A loop whose only work is to print is held like a deadline (`boundary/periods.py`). A call's wait is left out only once for each thread or task, so the later lines still come.
- **Test:** `tests/script/test_slot_waits.py`, `test_neither_a_sleep_before_a_look_nor_a_loop_that_prints_counts_it[prints]`.
- **Cost:** Such a loop prints nothing while its job waits for a slot.

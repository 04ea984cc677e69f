# Scripts behind a proxy deadlocked on their own streams

- **Found by:** A model that tested the quota.
- **How it showed:** Runs that called the model for each line of its stream never ended.
- **Cause:** The script's own transport read only on demand, and the slot was freed by the last part.
- **Fix:** Once another call waits, a thread reads the rest (`script/boundary/own_responses.py`). An endless stream
  gives its slot up in time.
- **Test:** `tests/script/test_slots.py::test_a_script_does_not_wait_for_ever_on_a_slot_of_its_own`.
- **Cost:** The rest of the response is held in memory.

# A dropped response kept its slot

- **Found by:** A model that tested the SDKs.
- **How it showed:** The third `urlopen` of a stream under a quota of 2 never started.
- **Cause:** As in open_stream_deadlocks_quota.md.
- **Fix:** The same.
- **Test:** `tests/script/test_slots.py::test_a_script_does_not_wait_for_ever_on_a_slot_of_its_own`.
- **Cost:** The same.

# A closed stream kept its slot for ever

- **Found by:** A model that tested the quota.
- **How it showed:** After as many runs as slots, every call hung.
- **Cause:** An unwanted call was drained with no limit.
- **Fix:** A stream is drained until it is as old as the longest call. A GET's is hung up on at once.
- **Test:** `tests/quota/test_slots.py::test_an_endless_stream_that_the_script_has_closed_gives_its_slot_back`.
- **Cost:** A server that works on after a failed write may have one call too many.

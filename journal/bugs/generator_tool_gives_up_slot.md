# A generator gave up its slot at the first line

- **Found by:** A model that tested the quota.
- **How it showed:** Jobs ran eight at once under a quota of 2.
- **Cause:** Each `yield` released the slot.
- **Fix:** It is kept, unless the generator is left alone for 2 s while another call waits.
- **Test:** `tests/script/test_slots.py::test_the_server_never_has_more_than_the_quota`.
- **Cost:** 2 s, once, if the loop's body needs the last slot.

# A timeout behind a proxy freed its slot

- **Found by:** A model that tested the quota.
- **How it showed:** A quota of 2 put 8 calls at its server.
- **Cause:** The gateway did not know the request or its timeout.
- **Fix:** `Need.own` carries the request, and the slot rests for ten timeouts.
- **Test:** `tests/quota/test_slots.py::test_a_call_whose_end_nobody_sees_keeps_its_slot`.
- **Cost:** That rest.

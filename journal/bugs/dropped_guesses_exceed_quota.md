# Dropped functions put several times the quota at the server

- **Found by:** A model that recorded the cluster under load.
- **How it showed:** Wrong guesses of a tool on a socket freed their slots when killed.
- **Cause:** Only the gateway's own requests were drained.
- **Fix:** A slot whose call nobody can watch rests until that is as old as the longest call.
- **Test:** `tests/quota/test_slots.py::test_a_call_whose_end_nobody_sees_keeps_its_slot`.
- **Cost:** Up to 30 s of a slot for each such guess.

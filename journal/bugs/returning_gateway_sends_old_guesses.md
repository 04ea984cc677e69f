# A gateway that regained the store sent guesses for a run that had moved

- **Found by:** The fault campaign
- **How it showed:** Three prompts reached the server 7 s after the script had consumed their answers elsewhere.
- **Cause:** The beat that told it of the takeover also gave it slots, and its lease still held while it looked up which runs it had lost.
- **Fix:** That news ends the lease until it has let go of them.
- **Test:** `tests/protocol/test_gateways.py`: test_a_gateway_that_hears_of_a_takeover_sends_nothing_until_it_has_let_go.
- **Cost:** None.

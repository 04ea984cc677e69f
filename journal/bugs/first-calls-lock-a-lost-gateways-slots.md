# A lost gateway kept slots for calls that it no longer sent

- **Found by:** An older reproduction, which passed at 86da5a3f
- **How it showed:** A gateway died 2 s after four chains had begun. No call started for 32 s, and half of the quota stayed locked.
- **Cause:** A gateway sends a script's first calls, and its ledger kept their number for up to 10 s after runners had taken over.
- **Fix:** That bound goes as soon as a runner sends a call while the gateway has none. Calls that it does send [keep their slots](../limits-of-quotas.md), and so do a dead run's first guesses, to their end. At 86da5a3f a runner sent those, and they were freed after 30 s.
- **Test:** `tests/protocol/test_ledger.py`, `test_a_gateways_own_bound_goes_once_runners_send_its_calls`.
- **Cost:** Its next own call waits for one commit.

# A very long `keep_runs_hours` ended every gateway

- **Found by:** A model that tested the operator's tools
- **How it showed:** Each leader in turn died of "timestamp out of range".
- **Cause:** The interval had no bound, and expiry's failure was fatal.
- **Fix:** It is bounded, and a failed expiry is logged.
- **Test:** `tests/protocol/test_late.py`: test_runs_can_be_kept_for_ever.
- **Cost:** None.

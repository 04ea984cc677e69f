# Priority was ignored between gateways

- **Found by:** A model that tested the quota.
- **How it showed:** An urgent run waited behind low ones elsewhere.
- **Cause:** Reports held no priorities.
- **Fix:** They count needed calls by priority, and shares meet the highest first.
- **Test:** `tests/quota/test_slots.py::test_priority_holds_between_gateways`.
- **Cost:** None.

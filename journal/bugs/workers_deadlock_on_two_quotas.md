# Worker processes deadlocked on two quotas

- **Found by:** A model that tested the quota
- **How it showed:** A pool of eight stopped with idle servers.
- **Cause:** A worker's tool held its slot from start to end.
- **Fix:** After half a second's wait for a slot, the tools around give theirs back, and take one again afterwards.
- **Test:** `tests/script/test_slots.py`, `test_workers_whose_tools_of_two_quotas_call_each_other_go_on`.
- **Cost:** None measured.

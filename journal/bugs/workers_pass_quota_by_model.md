# Workers passed quotas by model, key and tokens

- **Found by:** A model that tested the quota
- **How it showed:** A pool of eight had eight calls at once under `model[gpt-4o]=2`.
- **Cause:** A worker asked for one slot for a whole tool, with no request.
- **Fix:** A worker's request takes a slot of its own and reports its answer, unless its tool holds a slot of a plain quota.
- **Test:** `tests/script/test_slots.py`, `test_each_kind_of_tool_in_a_worker_keeps_to_the_quota_of_its_request`.
- **Cost:** Such requests and answers pass to the gateway. A gateway of the last release rests each such slot for 30 s.

# A worker's generators and coroutines passed their quota

- **Found by:** A model that tested the quota
- **How it showed:** A pool of eight had eight calls at once under `model=2`.
- **Cause:** The slot was held only while the generator or coroutine was made.
- **Fix:** A worker's request takes a slot of its own and reports its answer, unless its tool holds a slot of a plain quota.
- **Test:** `tests/script/test_slots.py`, `test_each_kind_of_tool_in_a_worker_keeps_to_the_quota_of_its_request`.
- **Cost:** Such requests and answers pass to the gateway. A gateway of the last release rests each such slot for 30 s.

# Runs deadlocked on two quotas

- **Found by:** A model that tested the quota
- **How it showed:** Sixteen runs whose tools of two quotas called each other stopped for good, and so did unrelated runs.
- **Cause:** A tool gave its slot only to calls of the same quota.
- **Fix:** It gives it up before any call inside it waits for another quota, and takes one again for a socket or command. An
  idle task does so after 10 s for any call of its script.
- **Test:** `tests/script/test_slots.py`, `test_a_tool_gives_its_slot_to_others_while_it_waits_for_another_quota`.
- **Cost:** An `async` tool that then uses a socket cannot wait for its slot. A tool that has used a socket or a command gives way only
  after 10 minutes.

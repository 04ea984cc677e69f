# Draining a gateway exceeded the quota

- **Found by:** A model that tested the cluster.
- **How it showed:** Waiting calls started beside the commands of scripts that had moved.
- **Cause:** The slot was freed at once, and asked for again at the back of the queue.
- **Fix:** It rests for 3 s, and the next gateway's request for it goes before all others.
- **Test:** `tests/quota/test_slots.py::test_a_call_that_has_moved_with_its_script_is_first_in_line_for_its_slot`.
- **Cost:** Such a drain takes 3 s longer.

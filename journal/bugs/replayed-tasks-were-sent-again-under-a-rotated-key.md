# Replayed tasks were sent again as guesses, under a rotated key

- **Found by:** CI, where `test_async_clients_overlap_under_the_quota_and_replay[aiohttp]` failed once. Its second run has another API key.
- **How it showed:** The rerun of a finished `gather` sent two of its requests again. The output was right, but the provider billed them.
  It took the last replayed task to be the only one in flight just as the agent asked for a snapshot. With a task that sleeps
  first, 6 of 20 reruns showed it.
- **Cause:** Only new calls counted towards the group that keeps the main thread from being summoned in the middle of a `gather`.
  The shadow then redid the `gather`. Replay ignores the key, but a guess's identity has it, so the shadow took each call
  for one that its task had yet to send. A first guess, that the shadow counted them as second occurrences, was wrong.
- **Fix:** No replayed call summons a snapshot, nor does the first group of new calls after one.
- **Test:** `tests/shadow/test_handoffs.py`: test_a_resume_with_a_rotated_key_sends_no_replayed_task_again_and_overlaps_later_calls.
- **Cost:** A resumed script whose calls are all made by tasks or threads overlaps from its second new call, and not its first.

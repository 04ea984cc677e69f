# A resume repeated a POST that a prefetch tool had left to a helper

- **Found by:** A model that attacked the fix for background tasks
- **How it showed:** The server got the POST twice, if the kill came while it was in flight.
- **Cause:** The mark was taken to cover a thread with a copy of the tool's context, and a task that the tool seemed about to await.
- **Fix:** Such a request's step is saved before it goes. If the record has no answer to it, a resume holds it until the tool is seen to wait for that task, thread or job. The run parks if the tool ends first, or does nothing for 10 s. To make them all side effects had parked tools that await their tasks in turn.
- **Test:** `tests/transport/test_feeds_and_tasks.py`: `..._leaves_to_a_helper_is_not_repeated`, and `..._comes_to_wait_for_is_its_own`.
- **Cost:** One more save for each such POST. A tool that waits for its thread through a queue or an event parks after a kill during the POST.

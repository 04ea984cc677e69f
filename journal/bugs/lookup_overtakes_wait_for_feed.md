# A lookup overtook a wait for a feed

- **Found by:** A model that ran streams, MCP and agent frameworks under faults
- **How it showed:** A script subscribed to a marked feed, started a job, read until the job's last event, and then got the state from before that event. There was no fault.
- **Cause:** The time spent on any part of an answer was no wait of the script's.
- **Fix:** Taking a part of a lookup's `text/event-stream` is a wait. So is taking a later part of any other lookup's answer with no length, if that blocks for 50 ms or follows a write. A model's stream is no wait, nor is an answer that is read to its end with no call or write in between. Without that exception, 16 slow pages took 10.8 s for 2.3 s.
- **Test:** `tests/transport/test_feeds_and_tasks.py`: `test_a_lookup_is_no_older_than_the_event_that_the_script_waited_for`.
- **Cost:** Early lookups are asked again after the script has left a slow, chunked page half read.

# A replay of tasks or threads went astray, and acted before it parked

- **Found by:** A model that ran streams, MCP and agent frameworks under faults
- **How it showed:** A script that had sent two mails from a pool was resumed with no pool, and sent both again. An `async` script that had called `approve` was resumed with another threshold, and called `reject` too. Both parked only at their end.
- **Cause:** A new step was compared only with those recorded steps of threads and tasks that had the same tool or HTTP method, and a step of the main thread with none.
- **Fix:** No recorded side effect can depend on a new one. So a new side effect waits for all recorded ones in its scope and those around it. The run parks if they do not come in 10 s in which their strands do not sleep and the process does not compute. `settle --not-done` goes on.
- **Test:** `tests/transport/test_feeds_and_tasks.py`: `..._parks_before_a_new_one` and `..._waits_for_a_recorded_one_that_is_late`.
- **Cost:** A resume now parks if a side effect that was in flight lies behind a library's `async` sleep of over 10 s, and another task comes to a new one first. New reads and changes to files are not held back.

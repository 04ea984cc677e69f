# Log lines with `%(thread)d` or `%(relativeCreated)d` showed again at each resume

- **Found by:** A model that wrote scripts for the known issues
- **How it showed:** Each line came twice, the second time with a negative time.
- **Cause:** A runner imports `logging` in advance, and reset its starting time outside the record. A thread's id is an address.
- **Fix:** The starting time is recorded. Aligned numbers in the range of a process's memory are not compared on standard error.
- **Test:** `tests/faults/test_late_nodes.py`: test_a_log_line_shows_once_though_it_names_its_thread_and_the_time_since_the_start.
- **Cost:** One more entry in the trail.

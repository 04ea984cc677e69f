# A cancel and a resume leave a write to standard error in the logs twice

- **Found by:** A model that checked the cluster's record against its promises
- **How it showed:** In 5 of 72 cancelled runs that logged every 3 ms, in none of 36 with no cancel, and once in 367 runs under load.
- **Cause:** `script/output/logged.py` writes, and then notes its count. A cancel can keep a save that came between the two: by the gateway's timer, or because the runner asks for one after every 256 messages.
- **Fix:** The script announces each write to its runner, which holds those bytes until the count comes and sends both at once. A killed script's uncounted write is dropped. With that alone, 5 of 64 cancelled runs still had a line twice, each at a multiple of 128. So neither runner nor gateway now begins a save at such a write. After that, 0 of 96 did. A write of over 64 KiB is not held, and the network can still part the two.
- **Test:** `tests/runner/test_node.py`: test_a_write_to_standard_error_is_not_passed_on_without_its_count. `tests/client/test_cancelled_output.py`.
- **Cost:** One more message to the runner for each write to standard error on a cluster. Not timed.

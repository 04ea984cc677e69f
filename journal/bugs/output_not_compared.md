# Output was not compared beside a heartbeat thread

- **Found by:** A model that reproduced the limits in the docs
- **How it showed:** The resume registered another code than it had shown.
- **Cause:** Any live thread stopped the sampling.
- **Fix:** A daemon thread that sleeps or waits for an event does not.
- **Test:** `tests/script/test_files_proof.py`: test_output_is_compared_beside_a_thread_that_rests.
- **Cost:** None measured by itself.

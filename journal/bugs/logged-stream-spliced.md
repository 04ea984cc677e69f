# A stream that was logged as it came was asked again

- **Found by:** A model that checked a record of clients' requests
- **How it showed:** The client got half of each answer.
- **Cause:** Only standard output counted as having shown it.
- **Fix:** Standard error counts too, so the run parks.
- **Test:** `tests/faults/test_late_nodes.py`: test_a_cut_stream_that_has_been_used_is_not_asked_again.
- **Cost:** A script that logs anything during a stream parks if its gateway dies then.

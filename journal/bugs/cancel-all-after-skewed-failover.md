# `cancel --all` cancelled nothing after a failover to a store whose clock was behind

- **Found by:** A model that tested the operator's tools.
- **How it showed:** It exited with 0 and the runs went on, for as long as the clocks differed.
- **Cause:** A run counted as newer than the request, by the old primary's clock.
- **Fix:** Only a time between the request and the present counts as newer. `delete` treats a run's end in the same way. A run is still passed over if the new clock reaches its time during the request itself.
- **Test:** `tests/protocol/test_late.py`.
- **Cost:** Nothing: it is another comparison.

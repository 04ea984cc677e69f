# A late gateway's connect failure replaced a side effect's outcome

- **Found by:** A model that checked a record of clients' requests; a model that tested the cluster
- **How it showed:** The record held a timeout for a request that another gateway had sent, so a resume sent it again.
- **Cause:** An outcome was accepted at any epoch, and named no intent.
- **Fix:** A failure of an unsent request is saved with the row that takes its intent back, and the store takes a late
  outcome only while its intent stands. See [late writes](../late-writes.md).
- **Test:** `tests/protocol/test_late.py`: test_a_late_outcome_counts_only_for_its_own_intent.
- **Cost:** One more row for each failure to connect.

# A store that shared a prefix lost its unfinished runs' files while it was stopped

- **Found by:** A model that read the journal's admitted faults
- **How it showed:** With the first store's hold run out, the second deleted the pack of a run that the first could still resume.
- **Cause:** A hold ran out when all sealed runs would have expired. Unfinished runs and batches never do.
- **Fix:** A hold lasts for their volumes. It is renewed each minute, so a store that stops within a minute of a volume's first such use can still lack it.
- **Test:** `tests/cluster/test_bucket_restores.py`.
- **Cost:** A lost store's hold keeps those volumes until the operator deletes it. The gateway's log names it.

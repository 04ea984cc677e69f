# A second failover followed the first

- **Found by:** A test that failed once.
- **How it showed:** A replica that had rewound was copied too.
- **Cause:** From reading, not reproduced: a replica could take the leader key from one that had just taken it, on old
  news.
- **Fix:** A claim shows as `promoting`, and peers are asked afresh first. A replica may rewind once for each timeline.
- **Test:** `tests/cluster/test_start_gate.py`.
- **Cost:** One round trip before a claim.

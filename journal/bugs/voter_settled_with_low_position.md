# A replica could vote with less log than it had

- **Found by:** A model that read the store's election
- **How it showed:** By reading only. No lost commit was seen.
- **Cause:** Its position was read before the sign that its replay had ended, and the replay could go on between the two.
- **Fix:** The position is read after that sign.
- **Test:** `tests/cluster/test_positions.py`, with a stand-in for the server.
- **Cost:** One more statement in each look at a replica.

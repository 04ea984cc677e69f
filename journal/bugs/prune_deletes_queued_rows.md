# `prune` and `delete` removed a batch's queued rows

- **Found by:** A model that tested the operator's tools
- **How it showed:** A cluster lost a half-done row of a resumed batch. A local batch started it afresh, and paid twice.
- **Cause:** Such a row waits in its batch while its run is still cancelled. A local driver also could not tell a deleted run from one that had not begun.
- **Fix:** Neither command takes a run whose row waits in a running batch. A local row names its run once it has begun, and is then never started afresh. A row that an earlier release left waiting lacks that name.
- **Test:** `tests/client/test_crossing_commands.py`.
- **Cost:** One index lookup for each run that is deleted.

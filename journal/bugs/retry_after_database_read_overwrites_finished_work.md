# A retry that took its items from a database overwrote the finished ones

- **Found by:** A model that tested the connectors
- **How it showed:** A script skipped the items that Redis had as done. Under `retry --repeat-effects`, the remaining items got the finished ones' `uuid4`s and replayed tickets, and overwrote them. It exited with 0.
- **Cause:** A client's calls are made afresh in a retry, but only files and SQLite ended the runs' agreement.
- **Fix:** A retry inherits a digest of each outcome of a database, Redis or gRPC call. If one differs while side effects of the earlier run are still to come, it replays no more and draws ids of its own. Ending the agreement at any such call was rejected, since a read of settings would then repeat every side effect under `--repeat-effects`.
- **Test:** `tests/client/test_retry_sends.py`.
- **Cost:** A query whose answer always differs, such as `select now()`, ends the agreement. What a command or a client with no adapter reads is not compared: see [the ids that stay](retry_that_skips_items_reuses_their_ids.md).

# A thread's readings past 1,000 were new on replay

- **Found by:** A model that tested resuming
- **How it showed:** The run went on with other stamps than its file had.
- **Cause:** Only the main thread saved readings in blocks.
- **Fix:** Other threads do too.
- **Test:** `tests/script/test_order.py`: a thread that reads the clock often.
- **Cost:** None measured by itself.

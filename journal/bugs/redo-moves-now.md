# A watermark skipped rows after its transaction was made again

- **Found by:** A model that tested the connectors
- **How it showed:** The script read rows up to `now()`, was killed, and then saved a later `now()` as its watermark.
- **Cause:** A read under no lock was allowed to differ, though it shared the transaction's time with a write.
- **Fix:** Such a read may differ only while no write of that transaction names its time.
- **Test:** `tests/script/test_databases.py`: a read by the transaction's time.
- **Cost:** None measured.

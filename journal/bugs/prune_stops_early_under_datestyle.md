# prune stopped after 200 runs on an existing PostgreSQL

- **Found by:** A model that tested the operator's tools
- **How it showed:** With `DateStyle` SQL in Asia/Kolkata, it deleted 200 of 260 runs.
- **Cause:** It pages by a time as text, and the server read its own IST back as Israel's.
- **Fix:** Every session sets `DateStyle` to ISO.
- **Test:** `tests/protocol/test_postgres.py`
- **Cost:** None.

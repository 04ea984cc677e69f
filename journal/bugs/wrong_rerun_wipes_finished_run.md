# Other arguments parked a finished local run

- **Found by:** A model that tested the operator's tools.
- **How it showed:** Its logs were empty.
- **Cause:** The replay began before anything was compared.
- **Fix:** It is refused.
- **Test:** `tests/script/test_standard_streams.py`.
- **Cost:** None.

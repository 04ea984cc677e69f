# A project's pin of msgpack broke the runtime

- **Found by:** A model that tested batches and projects
- **How it showed:** Every run failed with 70.
- **Cause:** The runtime imported msgpack from the project's packages.
- **Fix:** It takes its own copy, and the script gets the project's.
- **Test:** `tests/early/test_other_versions.py`.
- **Cost:** None.

# A retry parked at ordinary new files

- **Found by:** A model that tested these fixes, before any release
- **How it showed:** A temporary folder was enough.
- **Cause:** Any new name counted.
- **Fix:** See [the rule](../retry-proves-or-parks.md).
- **Test:** `tests/client/test_retry.py`: test_scratch_files_and_the_next_items_file_park_nothing.
- **Cost:** None measured.

# A folder whose name ends in `-packages` is taken for Python's

- **Found by:** A model that tested the core
- **How it showed:** In a folder `update-packages`, lxml and pyarrow read on a resume what the script had written later, with no park.
- **Cause:** Libraries' files were told by `-packages/` in their paths.
- **Fix:** The tracer, the stand-ins and the walk of a pure function's inputs ask for `site-packages` or `dist-packages`.
- **Test:** `tests/script/test_replayed_children.py`
- **Cost:** None.

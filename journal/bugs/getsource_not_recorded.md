# `inspect.getsource` gave the run's own later text

- **Found by:** A model that tested the core
- **How it showed:** The script restored the bad version of a module, and the original was lost.
- **Cause:** All reads by `linecache` were taken for those of tracebacks.
- **Fix:** They are recorded when the user's code asks, directly or through `inspect`.
- **Test:** `tests/script/test_files_proof.py`: test_a_module_that_a_command_went_on_to_edit_is_imported_as_it_was.
- **Cost:** None measured.

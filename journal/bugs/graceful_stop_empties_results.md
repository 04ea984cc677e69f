# A graceful stop and then a kill emptied the result file

- **Found by:** A model that tested resuming
- **How it showed:** The third attempt exited with 0 and an empty file.
- **Cause:** The first attempt's close stayed in the record, though the second had gone on writing.
- **Fix:** The note that a handle is resumed now names it.
- **Test:** `tests/script/test_files_proof.py`: test_a_script_that_has_stopped_gracefully_ends_as_one_plain_run.
- **Cost:** None measured by itself.

# A command that Ctrl-C had ended on a worker counted as finished

- **Found by:** A model that tested resuming
- **How it showed:** The resume went on with half its output.
- **Cause:** Only the main thread gets the exception.
- **Fix:** A command that fails as the run is being stopped gets no end in the record, and nor does its tool.
- **Test:** `tests/script/test_files_proof.py`: test_a_command_that_ctrl_c_has_ended_on_another_thread_was_cut_short.
- **Cost:** None measured by itself.

# `io.FileIO` appended again where `ptrace` is forbidden

- **Found by:** A model that reproduced the limits in the docs
- **How it showed:** The line came twice.
- **Cause:** Only the tracer saw such opens.
- **Fix:** Without a tracer, Python's audit event is put to the same test.
- **Test:** `tests/script/test_files_proof.py`: test_without_a_tracer_a_raw_file_is_not_appended_to_again.
- **Cost:** None measured by itself.

# numpy's text files were not recorded on a cluster

- **Found by:** A model that tested ordinary use
- **How it showed:** A resume emptied a shared file.
- **Cause:** numpy keeps the `open` that it finds, and a runner imports it in advance.
- **Fix:** The runner finds such copies in the libraries that it has imported, and each run replaces them.
- **Test:** `tests/script/test_files_proof.py`: test_a_library_that_a_runner_imports_in_advance_has_its_files_recorded.
- **Cost:** One search of the heap as a warm interpreter starts.

# A writer thread's commit at Ctrl-C parked the resume at its end

- **Found by:** A model that attacked the fixes
- **How it showed:** A thread took rows from a queue and committed at the sentinel. The resume parked since it never
  came to that commit. `COMMIT;` and `END` parked it at once.
- **Cause:** The commit's note stayed, though a real item had taken the sentinel's place. Only two spellings counted as
  a commit.
- **Fix:** The note of a commit from after the signal is forgotten once the thread does new work. The transaction still
  counts as committed.
- **Test:** `tests/script/test_last_words.py`:
  test_a_writer_that_only_committed_at_the_clean_ups_sentinel_goes_on_unaided.
- **Cost:** Nothing.

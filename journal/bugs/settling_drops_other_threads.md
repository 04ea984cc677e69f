# Settling a stream asked other threads' calls again

- **Found by:** A model that checked clients' records
- **How it showed:** Results that other threads had used were asked for anew.
- **Cause:** All entries after the stream's start were dropped, whoever had made them.
- **Fix:** Only those of the stream's own thread are dropped.
- **Test:** `tests/script/test_journal.py`: test_asking_a_cut_stream_again_keeps_what_other_threads_have_had.
- **Cost:** None measured by itself.

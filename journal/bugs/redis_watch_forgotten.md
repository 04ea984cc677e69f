# Redis watch forgotten

- **Found by:** A model that tested the connectors
- **How it showed:** A watched key that had changed was overwritten.
- **Cause:** Only the pipeline's own reads were made again.
- **Fix:** Every read since the WATCH is.
- **Test:** `tests/script/test_clients.py`: test_a_watch_guards_what_the_client_reads.
- **Cost:** A park, which can be settled.
